package master

// An answer may be cached only once the interest in its name is committed (C1). A reader gathers the reads
// that need a new one into groups, and the coordinator admits and logs each group whole. So it does little for each read.

import (
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/shard"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// maxGroupSize bounds what a group fills of an entry, and so how far it can take a principal past its share of session memory.
const maxGroupSize = 32 * interestOverhead

// An interestGroup has reads of one shard and one principal, which wait for their interests.
type interestGroup struct {
	principal string
	used      state.Memory // by the cell and the principal
	reads     []shard.Read
	interests []*pb.Interest // one for each

	size      int // in an entry: see interestSize
	nameBytes int
	growth    int          // what the interests will weigh
	charge    share.Charge // for that, while they are on their way
}

// awaitInterest parks a read until its interest is committed, and reports whether there was room.
func (rd *reader) awaitInterest(sess *state.Session, r shard.Read) bool {
	if !rd.park(rd.admission.pools.reads, sess, &r) {
		return false
	}
	r.Proposed = true
	g := rd.groupFor(sess)
	g.reads = append(g.reads, r)
	g.interests = append(g.interests, &pb.Interest{Session: r.Session, Name: r.Name, Number: r.Interest})
	rd.lastGroupLen = len(g.reads)
	g.size += interestSize(r.Name)
	g.nameBytes += len(r.Name)
	g.growth += state.InterestGrowth(r.Name)
	return true
}

func (rd *reader) groupFor(sess *state.Session) *interestGroup {
	if n := len(rd.results.interests); n > 0 {
		if last := rd.results.interests[n-1]; last.principal == sess.Principal() && last.size < maxGroupSize {
			return last
		}
	}
	g := &interestGroup{principal: sess.Principal(), used: rd.state.MemoryOf(sess)}
	g.reads = make([]shard.Read, 0, rd.lastGroupLen)
	g.interests = make([]*pb.Interest, 0, rd.lastGroupLen)
	rd.results.interests = append(rd.results.interests, g)
	return g
}

// logInterests takes a group to the log, or else gives its reads back with the reason.
func (m *Master) logInterests(g *interestGroup) {
	if noRoom := m.admission.admitInterests(m.now, g); noRoom != nil {
		for i := range g.reads {
			g.reads[i].NoRoom = noRoom
		}
		m.resume(g.reads)
		return
	}
	m.batcher.addInterests(g)
}

// admitInterests charges for a group, or returns why there is no room for it.
func (a *admission) admitInterests(now clock.Instant, g *interestGroup) *pb.Error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if noRoom := a.memory.refuse(g.principal, g.used, toCache); noRoom != nil {
		return noRoom
	}
	if !a.space.admitsInterests(now, g.principal, len(g.reads), g.nameBytes) {
		return errDisksBehind
	}
	g.charge = a.memory.coming.Force(g.principal, g.growth)
	return nil
}

// resumeInterests gives back the reads of an entry that has been applied.
func (m *Master) resumeInterests(groups []*interestGroup) {
	m.admission.mu.Lock()
	for _, g := range groups {
		g.charge.Release()
	}
	m.admission.mu.Unlock()
	for _, g := range groups {
		m.resume(g.reads)
	}
	m.runShardsIfLight()
}
