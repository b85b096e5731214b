package judge

import (
	"slices"

	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// Porcupine tries operations in order of call. A write that waits for seconds
// is therefore tried, with every subset of what may follow it, before each of
// the thousands of reads that still saw the old value, and the search does not
// end. But versions say that those reads came first. So we move each call up to
// just after those of the operations that must precede it.
//
// An order that fits the narrower spans fits the true ones, so a mistake here
// could raise a false alarm, but could never hide a violation.

// listing stands for the room's listing, where an index in record.Files is expected.
const listing = len(record.Files)

// versions are the changes to each file and to the listing, in order.
type versions [listing + 1][]*move

func newVersions(drawn []*move) (v versions) {
	var exists [len(record.Files)]bool
	for _, m := range drawn {
		relists := false
		for _, step := range m.Steps {
			v[step.File] = append(v[step.File], m)
			relists = relists || step.Verb != record.Write || !exists[step.File]
			exists[step.File] = step.Verb != record.Delete
		}
		if relists {
			v[listing] = append(v[listing], m)
		}
	}
	return v
}

// around returns the change that a read saw, or the last before, and the first
// that it did not. Either may be nil.
func (v versions) around(read *move) (seen, unseen *move) {
	var changes []*move
	switch read.Kind {
	case record.Read, record.Stat, record.Fetch, record.FileEvent:
		changes = v[read.File]
	case record.List, record.ListEvent:
		changes = v[listing]
	}
	if read.Revision == 0 {
		return nil, nil // any of the times that it was absent
	}
	i, _ := slices.BinarySearchFunc(changes, read.Revision+1, func(m *move, revision uint64) int { return int(m.Revision) - int(revision) })
	if i > 0 {
		seen = changes[i-1]
	}
	if i < len(changes) {
		unseen = changes[i]
	}
	return seen, unseen
}

// follow notes that m comes after another move. Either may be nil.
func (m *move) follow(other *move, gap history.Time) {
	if m != nil && other != nil {
		m.earliest = min(max(m.earliest, other.earliest+gap), m.Return)
	}
}

func (r *room) narrow() {
	v := newVersions(r.drawn)
	ends := map[uint64]*move{} // by the revision of the grant or the ephemeral file
	for _, m := range r.moves {
		if m.earliest = m.Call; m.Kind == record.Release || m.Kind == record.Lapse || m.Kind == record.Vanish {
			ends[m.Revision] = m
		}
	}
	for _, m := range r.moves {
		_, unseen := v.around(m)
		unseen.follow(m, 1)
	}
	for i := 1; i < len(r.drawn); i++ {
		r.drawn[i].follow(r.drawn[i-1], 2) // leaving room for the reads between
	}
	told := map[watcher]*move{}
	for _, m := range r.moves {
		seen, _ := v.around(m)
		m.follow(seen, 1)
		if isEvent(m.Op) {
			m.follow(told[watcherOf(m.Op)], 0)
			told[watcherOf(m.Op)] = m
		}
		if held := reliesOn(m.Op); !r.grantedAnew(held, m.earliest) {
			ends[held].follow(m, 1)
		}
	}
}

// grantedAnew reports whether a grant had surely given way to another by a time.
// What relies on it after that is left to take the blame.
func (r *room) grantedAnew(number uint64, by history.Time) bool {
	return r.ends[number] != nil && slices.ContainsFunc(r.claims, func(c *record.Op) bool { return c.Revision > number && !c.Shared && c.Return < by })
}

// reliesOn returns the grant or ephemeral file that op shows to have stood, or 0.
func reliesOn(op *record.Op) uint64 {
	switch {
	case op.Outcome != record.OK:
		return 0
	case op.Kind == record.Check || op.Kind == record.Hold:
		return op.Revision
	case op.Kind == record.Change:
		return op.Steps[0].IfHeld
	case op.File == record.Ephemeral:
		return op.Instance
	}
	return 0
}
