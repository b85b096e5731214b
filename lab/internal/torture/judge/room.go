package judge

import (
	"cmp"
	"slices"

	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// A room is the part of a history that one search covers.
type room struct {
	name   string
	moves  []*move               // in order of call
	claims []*record.Op          // every Acquire, whatever came of it
	ends   map[uint64]*record.Op // the Release or Lapse of each grant
	// letGo is when each grant's holder first asked to release it or to close.
	letGo map[uint64]history.Time
}

// A move is an operation that the model must explain.
type move struct {
	*record.Op
	// after is the revision that the room drew last before this one. The
	// revisions fix the order of changes, so the search need not guess it.
	// For a file's event it is the latest that the watcher had been told of, so
	// that an absence, which has no version, cannot take it back.
	after uint64
}

func (t *checker) newRoom(name string, ops []*record.Op) *room {
	r := &room{name: name, ends: map[uint64]*record.Op{}, letGo: map[uint64]history.Time{}}
	releases := map[uint64]*record.Op{}
	told := map[watcher]uint64{}
	for _, op := range ops {
		if op.Kind == record.Acquire {
			r.claims = append(r.claims, op)
		}
		switch {
		case op.Kind == record.FeedEvent: // its revision says where it belongs
		case op.Kind == record.Release:
			releases[op.Revision] = op
		case op.Kind == record.FileEvent && tellsOfState(op.Outcome):
			w := watcherOf(op)
			r.moves = append(r.moves, &move{Op: op, after: told[w]})
			told[w] = max(told[w], op.Revision)
		case op.Kind != record.CatchUp && !drawsRevision(op) && tellsOfState(op.Outcome):
			r.moves = append(r.moves, &move{Op: op})
		}
	}
	var after uint64
	var ephemeral *record.Op // the change that made the one that is there
	for _, op := range inOrderOfRevision(ops) {
		r.moves = append(r.moves, &move{Op: op, after: after})
		after = op.Revision
		if op.Kind == record.Acquire {
			r.endGrant(op, releases[op.Revision], t.sessions[op.Session])
		} else if step := op.Steps[0]; step.File == record.Ephemeral {
			if step.Verb == record.Create {
				t.vanish(r, ephemeral)
				ephemeral = op
			} else {
				ephemeral = nil
			}
		}
	}
	t.vanish(r, ephemeral)
	slices.SortStableFunc(r.moves, func(a, b *move) int { return cmp.Compare(a.Call, b.Call) })
	return r
}

// tellsOfState leaves out Busy, which may be due to a claim that nobody saw.
func tellsOfState(o record.Outcome) bool {
	return !slices.Contains([]record.Outcome{record.NoEffect, record.Unknown, record.Strange, record.Busy}, o)
}

// endGrant adds the end of a grant: its release if that was confirmed, and
// otherwise an open operation that begins when the holder's right to it ended.
func (r *room) endGrant(grant, release *record.Op, holder *sessionEnd) {
	letGo := holder.closing
	if release != nil {
		letGo = min(letGo, release.Call)
	}
	end := release
	if release == nil || release.Outcome != record.OK {
		end = withSession(record.Lapse, grant, min(letGo, holder.notBefore), holder.over)
	}
	r.ends[grant.Revision], r.letGo[grant.Revision] = end, letGo
	r.moves = append(r.moves, &move{Op: end})
}

// vanish adds the end of an ephemeral file that its owner did not delete.
func (t *checker) vanish(r *room, created *record.Op) {
	if created != nil {
		owner := t.sessions[created.Session]
		r.moves = append(r.moves, &move{Op: withSession(record.Vanish, created, min(owner.closing, owner.notBefore), owner.over)})
	}
}

// withSession makes the operation by which what op made goes with its session.
// If op was called only after the session had ended, this comes before op, and no order explains it.
func withSession(kind record.Kind, op *record.Op, from, to history.Time) *record.Op {
	return &record.Op{
		Kind: kind, Room: op.Room, Session: op.Session, Call: min(max(from, op.Call), to), Return: to,
		Outcome: record.OK, File: record.Ephemeral, Revision: op.Revision,
	}
}

func rivals(a, b *record.Op) bool { return a != b && (!a.Shared || !b.Shared) }

// checkLockDelays sees that a holder that expired kept others out for its lock-delay.
func (t *checker) checkLockDelays(r *room) {
	for _, held := range r.claims {
		if held.Outcome != record.OK || held.Delay == 0 {
			continue
		}
		free := min(r.letGo[held.Revision], t.sessions[held.Session].notBefore.Add(held.Delay))
		for _, next := range r.claims {
			if next.Outcome == record.OK && next.Revision > held.Revision && rivals(held, next) && precedes(next.Return, free) {
				t.violate("P6", "%s, though a lock-delay ran until %v after %s", next.Describe(), free, held.Describe())
			}
		}
	}
}

// checkRefusals sees that whoever found the lock busy may have had a rival.
func (t *checker) checkRefusals(r *room) {
	for _, refused := range r.claims {
		if refused.Outcome != record.Busy || refused.Call < t.LocksBarredUntil {
			continue
		}
		t.Checked[record.Acquire]++
		inTheWay := func(c *record.Op) bool {
			gone := t.sessions[c.Session].over // a claim that was given up is withdrawn in the background
			if c.Outcome == record.OK {
				gone = r.ends[c.Revision].Return
			}
			return c.Outcome != record.Busy && rivals(c, refused) && !precedes(refused.Return, c.Call) && !precedes(gone, refused.Call)
		}
		if !slices.ContainsFunc(r.claims, inTheWay) {
			t.violate("P4", "a lock was busy that nobody held or waited for: %s", refused.Describe())
		}
	}
}
