package state

// A container goes some time after its last child, and a childless node with a TTL goes once it has not been written for that long.
// The master names those that are due, and each replica judges them again by the time that the entry carries.

import (
	"cmp"
	"strings"
	"time"

	"github.com/google/btree"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// One command names at most so many nodes, and about so many bytes of paths.
const (
	maxReaped      = 256
	maxReapedBytes = maxReaped * name.MaxPath
)

// A reapIndex has the nodes that will be reaped unless they change, in order of time. It follows from the tree. The zero reapIndex is empty.
type reapIndex struct{ byTime *btree.BTreeG[reapable] }

type reapable struct {
	after stamp
	path  string
}

func (a reapable) isBefore(b reapable) bool {
	return cmp.Or(cmp.Compare(a.after, b.after), strings.Compare(a.path, b.path)) < 0
}

// reapedAfter returns when a node, which may be nil, is due. It returns zero for never.
func (n *node) reapedAfter() stamp {
	switch {
	case !n.isZK() || n.zk.children > 0:
		return 0
	case n.zk.ttl != 0:
		return n.modified + n.zk.ttl
	case n.zk.container && n.zk.created != 0:
		return n.zk.emptied + emptyContainerLife
	}
	return 0
}

// replace takes a change to the tree. Either node may be nil.
func (x *reapIndex) replace(path string, old, n *node) {
	if after := old.reapedAfter(); after != 0 && x.byTime != nil {
		x.byTime.Delete(reapable{after, path})
	}
	if after := n.reapedAfter(); after != 0 {
		if x.byTime == nil {
			x.byTime = btree.NewG(32, reapable.isBefore)
		}
		x.byTime.ReplaceOrInsert(reapable{after, strings.Clone(path)})
	}
}

// Reap returns the command that reaps the next nodes that are due at a time of day, or nil if there are none.
func (s *State) Reap(now time.Time) *pb.Command {
	if s.reapable.byTime == nil || s.meta.writesBlocked {
		return nil
	}
	var paths []string
	bytes := 0
	s.reapable.byTime.AscendLessThan(reapable{after: stamp(StampOf(now))}, func(r reapable) bool {
		paths = append(paths, r.path)
		bytes += len(r.path)
		return len(paths) < maxReaped && bytes < maxReapedBytes
	})
	if len(paths) == 0 {
		return nil
	}
	return &pb.Command{Reap: paths}
}

func (s *State) reap(c *pb.Command, out *Outcome) {
	d := s.newDraft(&Session{})
	for _, path := range c.Reap {
		if after := d.at(path).reapedAfter(); after != 0 && after < s.time { // mutant:reaping-reap
			d.unlinkZnode(path)
		}
	}
	d.verify(false)
	out.Redo = !s.commitZK(d, c, out)
}

// loadReapable fills the index from the items that have been loaded.
func (s *State) loadReapable() {
	for p := range s.tree.nodes.all() {
		if p.extras().zkLen > 0 {
			s.reapable.replace(p.path(), nil, &node{stamps: p.stamps(), zk: unpackZnode(p.znode())})
		}
	}
}
