package master

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/core/master/shard"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// entryCost is the cost of one entry of a revalidation.
const entryCost = 4

// absenceCost is what it costs besides to check that an entry's name is absent (S5).
const absenceCost = 16

// revalidate deals a revalidation to its shard, once its principal has the time.
func (m *Master) revalidate(from link.Caller, sess *state.Session, r *pb.Request) {
	cpu, entries := &m.admission.cpu, len(r.Revalidate.Entries)
	if !cpu.allowsRead(m.now, sess.Principal()) {
		size := r.Revalidate.SizeVT() + entryOverhead*entries
		m.reader.deferCall(from, sess, size, func(_ clock.Instant, sess *state.Session) { m.revalidate(from, sess, r) })
		return
	}
	cpu.charge(m.now, sess.Principal(), entryCost*entries)
	m.shards.AddQuery(shard.Sender{Token: sess.Token}, r, shard.Read{Caller: from})
	if !m.IsLarge() {
		m.runPhase(false) // which charges for the rest of its cost
	}
}

func (rd *reader) answerRevalidation(now clock.Instant, from link.Caller, sess *state.Session, r shard.Revalidation) {
	rd.admission.cpu.charge(now, sess.Principal(), absenceCost*r.Absent)
	from.Reply(r.Reply)
}
