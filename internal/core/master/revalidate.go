package master

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// entryCost is the cost of one entry of a revalidation.
const entryCost = 4

// revalidate says which of a session's entries are still good (C8). It never
// waits and changes nothing: the client reads the others in the ordinary way.
func (rd *reader) revalidate(now clock.Instant, from caller, sess *state.Session, entries []*pb.Revalidate_Entry) {
	if !rd.admission.cpu.allows(now, sess.Principal(), 1) {
		from.fail(errOverloaded)
		return
	}
	rd.admission.cpu.charge(now, sess.Principal(), entryCost*len(entries))
	good := make([]bool, len(entries))
	for i, e := range entries {
		good[i] = rd.stillGood(sess, e)
	}
	from.reply(&pb.Reply{Revalidated: &pb.Revalidated{Good: good}})
}

// stillGood reports whether a read of the entry would be answered, at this
// moment, "unchanged and cacheable".
func (rd *reader) stillGood(sess *state.Session, e *pb.Revalidate_Entry) bool {
	found := rd.state.Lookup(e.Name)
	pending, err := rd.permitRead(sess, e.Name, found)
	return err == nil && mayCache(sess, e.Interest, found, pending) && found.Version() == e.Version // mutant:C8-stillGood
}
