package state

// A container goes some time after its last child, and a childless node with a TTL goes once it has not been written for that long.
// Wall clocks may be wrong, so that time is counted by the cell's age (age.go). A change from before AgeVersion has none. It is
// taken to be as old as that version, and each replica also counts on its lease clock, from when it applied the change or loaded the node.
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

// A reapIndex has the nodes that have a life, and when each ends. No entry's result depends on it. The zero reapIndex is empty.
type reapIndex struct {
	byAge *btree.BTreeG[reapable] // those without children; it follows from the tree

	// These have the lives that began at no age, and go by this replica's lease clock.
	byPath *btree.BTreeG[reapable]
	byTime *btree.BTreeG[reapable] // less some that are due but have children
}

type reapable struct {
	due  int64 // in milliseconds, or uncounted
	path string
}

// uncounted stands for the end of a life that CountLives has yet to see.
const uncounted = math.MinInt64

func (a reapable) isBefore(b reapable) bool {
	return cmp.Or(cmp.Compare(a.due, b.due), strings.Compare(a.path, b.path)) < 0
}

// A life is how long a node must be kept after some change to it. The zero life has no end.
type life struct {
	length   stamp
	revision uint64 // of that change
	stamped  stamp  // the time of day in that change's entry
	from     age    // and the cell's age
}

func (l life) end() int64 { return int64(l.from) + int64(l.length) }

func (l life) isAgeless() bool { return l.length != 0 && l.from == 0 }

// life is for a node that may be nil.
func (n *node) life() life {
	switch {
	case !n.isZK():
	case n.zk.ttl != 0:
		return life{n.zk.ttl, n.generation, n.modified, n.zk.idleFrom}
	case n.zk.container && n.zk.created != 0 && n.zk.children == 0:
		return life{emptyContainerLife, n.zk.pzxid, n.zk.emptied, n.zk.idleFrom}
	}
	return life{}
}

func (n *node) isReapable() bool { return n.life().length != 0 && n.zk.children == 0 }

// replace takes a change to the tree. Either node may be nil.
func (x *reapIndex) replace(path string, old, n *node) {
	if x.byAge == nil {
		x.byAge = btree.NewG(32, reapable.isBefore)
		x.byPath = btree.NewG(32, func(a, b reapable) bool { return a.path < b.path })
		x.byTime = btree.NewG(32, reapable.isBefore)
	}
	if old.isReapable() {
		x.byAge.Delete(reapable{old.life().end(), path})
	}
	due := int64(uncounted)
	if old.life().isAgeless() {
		r, found := x.byPath.Delete(reapable{path: path})
		x.byTime.Delete(r)
		if found && old.life() == n.life() {
			due = r.due
		}
	}
	if n.life().length == 0 {
		return
	}
	path = strings.Clone(path)
	if n.isReapable() {
		x.byAge.ReplaceOrInsert(reapable{n.life().end(), path})
	}
	if n.life().isAgeless() {
		x.addAgeless(reapable{due, path})
	}
}

func (x *reapIndex) addAgeless(r reapable) {
	x.byPath.ReplaceOrInsert(r)
	x.byTime.ReplaceOrInsert(r)
}

func (x *reapIndex) postpone(r reapable, due clock.Instant) {
	x.byTime.Delete(r)
	x.addAgeless(reapable{time.Duration(due).Milliseconds(), r.path})
}

// dueBetween returns one command's worth at most, of those from one time until before another. The tree may be nil.
func dueBetween(tree *btree.BTreeG[reapable], from, limit int64) []reapable {
	if tree == nil {
		return nil
	}
	var due []reapable
	bytes := 0
	tree.AscendRange(reapable{due: from}, reapable{due: limit}, func(r reapable) bool {
		due = append(due, r)
		bytes += len(r.path)
		return len(due) < maxReaped && bytes < maxReapedBytes
	})
	return due
}

// CountLives reads the cell's age, and begins to count some of the lives that have none. Call it every few
// milliseconds, at followers too, so that the time of a failover counts.
func (s *State) CountLives(now clock.Instant) {
	s.Age(now)
	for _, r := range dueBetween(s.reapable.byTime, uncounted, uncounted+1) {
		length := time.Duration(s.tree.get(r.path).life().length) * time.Millisecond
		s.reapable.postpone(r, now.Add(length))
	}
}

// Reap returns the command that reaps the next nodes that are due, or nil if there are none. The time of day can only delay that.
func (s *State) Reap(now clock.Instant, timeOfDay time.Time) *pb.Command {
	s.CountLives(now)
	due := dueBetween(s.reapable.byAge, 0, s.Age(now).Milliseconds())
	if len(due) == 0 {
		due = dueBetween(s.reapable.byTime, uncounted+1, time.Duration(now).Milliseconds())
	}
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
		return l.revision <= c.ReapAsOf // mutant:reaping-revision
	}
	return l.stamped+l.length < at
}

func (s *State) reap(c *pb.Command, out *Outcome) {
	d := s.planner.newDraft(&Session{})
	for _, path := range c.Reap {
		if n := d.at(path); n.isReapable() && reaps(c, n, s.planner.time) { // mutant:reaping-reap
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
