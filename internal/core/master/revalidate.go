package master

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// entryCost is the cost of one entry of a revalidation.
const entryCost = 4

// absenceCost is what it costs besides to check that an entry's name is absent (S5).
const absenceCost = 16

// revalidate says which of a session's entries are still good (C8). It waits for
// nothing but its turn, and changes nothing: the client reads the others in the ordinary way.
func (rd *reader) revalidate(now clock.Instant, from caller, sess *state.Session, entries []*pb.Revalidate_Entry) {
	if !rd.admission.cpu.allowsRead(now, sess.Principal()) {
		size := (&pb.Revalidate{Entries: entries}).SizeVT() + entryOverhead*len(entries)
		rd.deferCall(from, sess, size, func(now clock.Instant, sess *state.Session) { rd.revalidate(now, from, sess, entries) })
		return
	}
	rd.admission.cpu.charge(now, sess.Principal(), entryCost*len(entries))
	good := make([]bool, len(entries))
	for i, e := range entries {
		found := rd.state.Lookup(e.Name)
		if found.Version() == 0 {
			rd.admission.cpu.charge(now, sess.Principal(), absenceCost)
		}
		good[i] = rd.stillGood(sess, e, found)
	}
	from.reply(&pb.Reply{Revalidated: &pb.Revalidated{Good: good}})
}

// stillGood reports whether a read of the entry would be answered, at this
// moment, "unchanged and cacheable".
func (rd *reader) stillGood(sess *state.Session, e *pb.Revalidate_Entry, found state.Lookup) bool {
	pending, err := rd.permitRead(sess, e.Name, found)
	return err == nil && mayCache(sess, e.Interest, found, pending) && found.Version() == e.Version // mutant:C8-stillGood
}
