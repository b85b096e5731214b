package master

import (
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/state"
)

const (
	// proposalBytes is the size at which a batch is full.
	proposalBytes = 512 << 10
	// itemOverhead also fills a batch by the work in it, so that no entry keeps
	// the replicas from their heartbeats for more than some milliseconds.
	itemOverhead = 512
	// An interest is less work. Were it charged as much, the entries in flight
	// would hold too few to keep the loop busy over a slow network.
	interestOverhead = 128
	// maxProposed is how many entries may be in flight. While that many are,
	// the next one grows: batches follow the load, with no timer.
	maxProposed = 2
	// maxFull is the same for entries that can grow no more.
	maxFull = 6
	// maxBulky is for those that are mostly files' contents. They are little work to
	// apply but slow to sync, and with fewer the disks would stand idle between syncs.
	maxBulky = 16
	// In a large cell entries also keep this far apart, unless they are full.
	// Each costs every replica a sync and several wakings, whatever it carries.
	gapPerSession = 200 * time.Nanosecond
	minGap        = 200 * time.Microsecond
	maxGap        = 2 * time.Millisecond
	// With this many changes waiting, half the gap will do.
	worthAnEntry = 5
	// maxBacklog is the number of full batches past which the Forgets that
	// came in frames, not in requests, are dropped.
	maxBacklog = 1024
)

// A proposal is one log entry, with those who wait for it.
type proposal struct {
	batch    pb.Batch
	changes  []*change // one for each of batch.Commands
	reads    []read    // whose interests become batch.Gained
	removals []removal // answered, or looked at again, once it is applied
	size     int
	contents int // of that size
	encoded  int // bytes, once it is proposed
}

// filling returns the proposal that takes the next item, of the given size.
func (m *Master) filling(size int) *proposal {
	if n := len(m.unproposed); n == 0 || m.unproposed[n-1].size >= proposalBytes {
		m.unproposed = append(m.unproposed, &proposal{batch: pb.Batch{Epoch: m.epoch}})
	}
	p := m.unproposed[len(m.unproposed)-1]
	p.size += size
	return p
}

func (m *Master) include(ch *change) {
	work := 1 + m.state.Work(ch.command)
	p := m.filling(ch.command.SizeVT() + itemOverhead*work)
	if ch.paced {
		ch.work = work
		m.steps.logged += work
		p.batch.Lost = append(p.batch.Lost, m.state.InterestsToLose(ch.command.Session)...)
	}
	p.batch.Commands = append(p.batch.Commands, ch.command)
	p.changes = append(p.changes, ch)
	for _, op := range ch.command.Change.GetTxn().GetOps() {
		p.contents += len(op.Contents)
	}
}

// depth returns how many entries may be in flight, with this full one among them.
func (p *proposal) depth() int {
	if p.contents > p.size/2 {
		return maxBulky
	}
	return maxFull
}

func (m *Master) includeInterest(r read) {
	p := m.filling(len(r.Name) + interestOverhead)
	if p.reads == nil {
		p.reads, m.spareReads = m.spareReads, nil
	}
	p.reads = append(p.reads, r)
}

// gained returns the interests of reads, all in two allocations.
func gained(reads []read) []*pb.Interest {
	room, all := make([]pb.Interest, len(reads)), make([]*pb.Interest, len(reads))
	for i, r := range reads {
		room[i] = pb.Interest{Session: r.session, Name: r.Name, Number: r.Interest}
		all[i] = &room[i]
	}
	return all
}

func (m *Master) forget(interests []*pb.Interest) {
	if len(m.unproposed) >= maxBacklog {
		return
	}
	for _, in := range interests {
		if sess := m.state.Session(in.Session); sess != nil {
			m.includeLoss(sess, in.Name, in.Number)
		}
	}
}

// includeLoss logs the removal of an interest, unless there is no such interest to remove.
func (m *Master) includeLoss(sess *state.Session, name string, number uint64) {
	if m.state.Lookup(name).WouldForget(sess, number) {
		p := m.filling(len(name) + interestOverhead)
		p.batch.Lost = append(p.batch.Lost, &pb.Interest{Session: sess.Token, Name: name, Number: number})
	}
}

// ProposeAt returns when Propose will next have something to offer, unless
// something happens first.
func (m *Master) ProposeAt() clock.Instant {
	gap := min(time.Duration(m.state.SessionCount())*gapPerSession, maxGap)
	switch {
	case len(m.unproposed) > 1 && len(m.proposed) < m.unproposed[0].depth():
		return 0
	case len(m.unproposed) == 0 || len(m.proposed) >= maxProposed:
		return clock.Never
	case gap < minGap:
		return 0
	}
	if len(m.unproposed[0].changes) >= worthAnEntry {
		gap /= 2
	}
	return m.proposedAt.Add(gap)
}

// Propose offers the log what is ready, in order, until the log refuses. The log must not keep the data.
func (m *Master) Propose(now clock.Instant, appendToLog func(data []byte) bool) {
	m.now = now
	for _, sh := range m.shares.endRests(now) {
		m.includeWaiting(sh)
	}
	m.throttle.release(now, m.include)
	for now >= m.ProposeAt() && m.offer(m.unproposed[0], appendToLog) {
		m.unproposed[0], m.proposedAt = nil, now
		m.unproposed = m.unproposed[1:]
	}
}

// offer encodes a proposal, and reports whether the log took it.
func (m *Master) offer(p *proposal, appendToLog func(data []byte) bool) bool {
	p.batch.Version, p.batch.Gained = m.version, gained(p.reads)
	p.batch.Cap = m.space.capFor(&p.batch)
	p.batch.DropUnknown() // or every follower would halt (V2)
	p.encoded = p.batch.SizeVT()
	m.encoding = slices.Grow(m.encoding[:0], p.encoded)[:p.encoded]
	pb.EncodeInto(m.encoding, &p.batch)
	if !appendToLog(m.encoding) {
		return false
	}
	m.proposed = append(m.proposed, p)
	return true
}

// Committed returns the oldest batch that this master has proposed and not yet
// heard of, given its entry, which then need not be decoded.
func (m *Master) Committed(data []byte) *pb.Batch {
	p := m.proposed[0]
	if len(data) != p.encoded {
		panic("master: the entry that was committed is not the one that was proposed")
	}
	return &p.batch
}

// Applied takes the outcomes of that batch.
func (m *Master) Applied(now clock.Instant, outcomes []state.Outcome) {
	m.now = now
	p := m.proposed[0]
	m.proposed[0] = nil
	m.proposed = m.proposed[1:]
	if len(outcomes) != len(p.changes) {
		panic("master: the entry that was applied is not the one that was proposed")
	}
	for i, ch := range p.changes {
		m.finish(ch, outcomes[i])
	}
	for _, r := range p.removals {
		r.charge.Release()
		m.removeInterests(r)
	}
	if m.resume(p.reads); cap(p.reads) > cap(m.spareReads) {
		clear(p.reads)
		m.spareReads = p.reads[:0]
	}
}
