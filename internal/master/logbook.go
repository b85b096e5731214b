package master

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/tally"
)

// history is how many seconds a Pulse looks back.
const history = 180

// A Tally counts what masters have done. No decision depends on it.
type Tally struct {
	Reads, Renewals      uint64
	Opened, Expired      uint64 // sessions
	Invalidations        uint64 // one for each cacher of each round
	HeldWrites           uint64 // times that one had to ask again, because the disks were behind
	Rounds, LapsedRounds uint64 // that have ended; that ended with a cacher still silent

	// Clients' changes: from acceptance to the end of their invalidation, from
	// there until they were applied, and both together.
	Cachers, Commit, Change tally.Histogram
}

// A Backlog is the work that a master has in hand.
type Backlog struct {
	Rounds, Changes, Reads int

	ChangeBytes, ReserveBytes, ReadBytes, FetchBytes int // taken from each pool
}

// A logbook is what the master notes for operators alone.
type logbook struct {
	*Tally
	last     Tally         // as it was a second ago
	longest  time.Duration // wait for cachers since then
	secondAt clock.Instant
	seconds  []*pb.Pulse_Second

	blocked     int // changes that wait for cachers
	busiest     busiest
	holdups     []pastHoldup       // oldest first
	whereabouts paged[whereabouts] // by slot
}

func newLogbook(now clock.Instant) logbook {
	return logbook{Tally: &Tally{}, secondAt: now.Add(time.Second), busiest: busiest{fadedAt: now}}
}

// CountIn makes the master add to a tally that outlives it.
func (m *Master) CountIn(t *Tally) { m.logbook.Tally, m.logbook.last = t, *t }

// Backlog takes constant time.
func (m *Master) Backlog() Backlog {
	p := m.pools
	return Backlog{len(m.rounds), len(m.changes), m.parked, p.changes.Used(), p.reserve.Used(), p.reads.Used(), p.fetches.Used()}
}

// countChange takes a change that has been applied.
func (m *Master) countChange(ch *change) {
	switch c := ch.command; {
	case c.Change != nil:
		m.logbook.longest = max(m.logbook.longest, ch.enqueued.Sub(ch.accepted))
		m.logbook.Cachers.Observe(ch.enqueued.Sub(ch.accepted))
		m.logbook.Commit.Observe(m.now.Sub(ch.enqueued))
		m.logbook.Change.Observe(m.now.Sub(ch.accepted))
	case c.Open != nil:
		m.logbook.Opened++
	case c.Expire:
		m.logbook.Expired++
	}
}

// keepLogbook closes each second as it ends. Those that a stall skips are empty.
func (m *Master) keepLogbook() {
	l := &m.logbook
	l.busiest.age(m.now)
	for l.secondAt = max(l.secondAt, m.now.Add(-history*time.Second)); m.now >= l.secondAt; l.secondAt = l.secondAt.Add(time.Second) {
		commit := l.Commit.Since(&l.last.Commit)
		l.seconds = append(l.seconds[max(len(l.seconds)-history+1, 0):], &pb.Pulse_Second{
			Changes: uint32(commit.Count()), Reads: uint32(l.Reads - l.last.Reads), Sessions: uint32(m.state.SessionCount()),
			CachersLongestSeconds: l.longest.Seconds(),
			CommitP99Seconds:      commit.Quantile(0.99).Seconds(),
		})
		l.last, l.longest = *l.Tally, 0
	}
}

func (m *Master) pulse() *pb.Pulse {
	size := m.state.Size()
	return &pb.Pulse{
		Epoch: m.epoch, Nodes: uint64(size.Nodes), Bytes: uint64(size.Bytes), Interests: uint64(size.Interests),
		Seconds: m.logbook.seconds, // only ever appended to
	}
}
