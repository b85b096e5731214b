package state

// A container goes some time after its last child, and a childless node with a TTL goes once it has not been written for that long.
// Wall clocks may be wrong, so each replica counts that time on its lease clock, from when it applied the change or loaded the node.
// The master names those that are due, and the entry spares any that has changed meanwhile.

import (
	"cmp"
	"math"
	"strings"
	"time"

	"github.com/google/btree"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// One command names at most so many nodes, and about so many bytes of paths.
const (
	maxReaped      = 256
	maxReapedBytes = maxReaped * name.MaxPath
)

// ReapByRevisionVersion is the cell version from which an entry spares the nodes that have changed since they were named,
// and no others. Before it, an entry judges them by the time of day that it carries.
const ReapByRevisionVersion = 7

// A reapIndex has the nodes that have a life, and when each ends by this replica's lease clock. No entry's result depends on it.
// The zero reapIndex is empty.
type reapIndex struct {
	byPath *btree.BTreeG[reapable]
	byTime *btree.BTreeG[reapable] // the same, less some that are due but have children
}

type reapable struct {
	due  clock.Instant // or uncounted
	path string
}

// uncounted stands for the end of a life that CountLives has yet to see.
const uncounted clock.Instant = math.MinInt64

func (a reapable) isBefore(b reapable) bool {
	return cmp.Or(cmp.Compare(a.due, b.due), strings.Compare(a.path, b.path)) < 0
}

// A life is how long a node must be kept after some change to it. The zero life has no end.
type life struct {
	length   stamp
	revision uint64 // of that change
	stamped  stamp  // the time of day in that change's entry
}

// life is for a node that may be nil.
func (n *node) life() life {
	switch {
	case !n.isZK():
	case n.zk.ttl != 0:
		return life{n.zk.ttl, n.generation, n.modified}
	case n.zk.container && n.zk.created != 0 && n.zk.children == 0:
		return life{emptyContainerLife, n.zk.pzxid, n.zk.emptied}
	}
	return life{}
}

func (n *node) isReapable() bool { return n.life().length != 0 && n.zk.children == 0 }

// replace takes a change to the tree. Either node may be nil.
func (x *reapIndex) replace(path string, old, n *node) {
	due := uncounted
	if before := old.life(); before.length != 0 && x.byPath != nil {
		r, found := x.byPath.Delete(reapable{path: path})
		x.byTime.Delete(r)
		if found && before == n.life() {
			due = r.due
		}
	}
	if n.life().length != 0 {
		x.add(reapable{due, strings.Clone(path)})
	}
}

func (x *reapIndex) add(r reapable) {
	if x.byPath == nil {
		x.byPath = btree.NewG(32, func(a, b reapable) bool { return a.path < b.path })
		x.byTime = btree.NewG(32, reapable.isBefore)
	}
	x.byPath.ReplaceOrInsert(r)
	x.byTime.ReplaceOrInsert(r)
}

func (x *reapIndex) postpone(r reapable, due clock.Instant) {
	x.byTime.Delete(r)
	x.add(reapable{due, r.path})
}

// dueBefore returns one command's worth at most.
func (x *reapIndex) dueBefore(limit clock.Instant) []reapable {
	if x.byTime == nil {
		return nil
	}
	var due []reapable
	bytes := 0
	x.byTime.AscendLessThan(reapable{due: limit}, func(r reapable) bool {
		due = append(due, r)
		bytes += len(r.path)
		return len(due) < maxReaped && bytes < maxReapedBytes
	})
	return due
}

// CountLives begins to count the lives of some nodes that have been changed or loaded. Call it every few
// milliseconds, at followers too, so that a new master need not start again.
func (s *State) CountLives(now clock.Instant) {
	for _, r := range s.reapable.dueBefore(uncounted + 1) {
		length := time.Duration(s.tree.get(r.path).life().length) * time.Millisecond
		s.reapable.postpone(r, now.Add(length))
	}
}

// Reap returns the command that reaps the next nodes that are due, or nil if there are none. The time of day can only delay that.
func (s *State) Reap(now clock.Instant, timeOfDay time.Time) *pb.Command {
	s.CountLives(now)
	due := s.reapable.dueBefore(now)
	if len(due) == 0 || s.meta.writesBlocked {
		return nil
	}
	c := &pb.Command{}
	if s.Version() >= ReapByRevisionVersion {
		c.ReapAsOf = s.Revision()
	}
	for _, r := range due {
		switch n := s.tree.get(r.path); {
		case !n.isReapable():
			s.reapable.byTime.Delete(r) // until it loses a child
		case reaps(c, n, stamp(StampOf(timeOfDay))):
			c.Reap = append(c.Reap, r.path)
		default:
			s.reapable.postpone(r, now.Add(time.Second))
		}
	}
	if len(c.Reap) == 0 {
		return nil
	}
	return c
}

// reaps reports whether a command, in an entry with that time, removes a reapable node that it names.
func reaps(c *pb.Command, n *node, at stamp) bool {
	l := n.life()
	if c.ReapAsOf != 0 {
		return l.revision <= c.ReapAsOf
	}
	return l.stamped+l.length < at
}

func (s *State) reap(c *pb.Command, out *Outcome) {
	d := s.newDraft(&Session{})
	for _, path := range c.Reap {
		if n := d.at(path); n.isReapable() && reaps(c, n, s.time) { // mutant:reaping-reap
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
