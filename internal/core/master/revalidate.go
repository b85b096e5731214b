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

// A revalidation says which of a session's entries are still good (C8). It waits for
// nothing but its turn, and changes nothing: the client reads the others in the ordinary way.
type revalidation struct {
	reply  *pb.Reply
	absent int // how many of the names were
}

// revalidate deals a revalidation to its shard, once its principal has the time.
func (m *Master) revalidate(from caller, sess *state.Session, r *pb.Request) {
	cpu, entries := &m.admission.cpu, len(r.Revalidate.Entries)
	if !cpu.allowsRead(m.now, sess.Principal()) {
		size := r.Revalidate.SizeVT() + entryOverhead*entries
		m.reader.deferCall(from, sess, size, func(_ clock.Instant, sess *state.Session) { m.revalidate(from, sess, r) })
		return
	}
	cpu.charge(m.now, sess.Principal(), entryCost*entries)
	m.shards.addQuery(sender{token: sess.Token}, r, read{caller: from})
	if !m.IsLarge() {
		m.runPhase(false) // which charges for the rest of its cost
	}
}

func (fd *finder) revalidate(sess *state.Session, entries []*pb.Revalidate_Entry) (r revalidation) {
	good := make([]bool, len(entries))
	for i, e := range entries {
		found := fd.state.Lookup(e.Name)
		if found.Version() == 0 {
			r.absent++
		}
		good[i] = fd.stillGood(sess, e, found)
	}
	r.reply = &pb.Reply{Revalidated: &pb.Revalidated{Good: good}}
	return r
}

func (rd *reader) answerRevalidation(now clock.Instant, from caller, sess *state.Session, r revalidation) {
	rd.admission.cpu.charge(now, sess.Principal(), absenceCost*r.absent)
	from.reply(r.reply)
}

// stillGood reports whether a read of the entry would be answered, at this
// moment, "unchanged and cacheable".
func (fd *finder) stillGood(sess *state.Session, e *pb.Revalidate_Entry, found state.Lookup) bool {
	pending, err := fd.permitRead(sess, e.Name, found)
	return err == nil && mayCache(sess, e.Interest, found, pending) && found.Version() == e.Version // mutant:C8-stillGood
}
