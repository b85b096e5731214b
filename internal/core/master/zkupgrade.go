package master

// Below cell version 7 an entry cannot tell that a close has been fenced, or that a node was written after it was named for reaping.
// So until the rise the master keeps such entries out of the log.

import (
	"math"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// zkTurns has, by session, the request of the one attach or close that may be on its way. The next is judged once that has been applied (Z2).
type zkTurns map[uint64]uint64

func (m *Master) mayRaceWithClose(sess *state.Session, c *pb.Change) bool {
	return m.state.Version() < state.FencedCloseVersion && (c.Zk.GetAttach() || sess.IsZKClose(c))
}

func (t *zkTurns) isTaken(session uint64) bool {
	_, ok := (*t)[session]
	return ok
}

func (t *zkTurns) take(c *pb.Command) {
	if *t == nil {
		*t = zkTurns{}
	}
	(*t)[c.Session] = c.Request
}

// release takes any command that is finished.
func (t *zkTurns) release(c *pb.Command) {
	if request, ok := (*t)[c.Session]; ok && request == c.Request {
		delete(*t, c.Session)
	}
}

// A reapClock keeps a reaping's entry from being stamped later, by more than the time that has
// really passed, than any entry that was unapplied when its nodes were named. One of those may have written them.
type reapClock struct{ leastOffset int64 }

// clockOffset returns by how many milliseconds a time of day is ahead of the lease clock.
func clockOffset(stamp uint64, now clock.Instant) int64 {
	return int64(stamp) - time.Duration(now).Milliseconds()
}

func (b *batcher) beginReap() {
	b.reapClock = &reapClock{math.MaxInt64}
	for _, p := range b.proposed {
		b.reapClock.note(p)
	}
}

func (r *reapClock) note(p *proposal) {
	if p.batch.Time != 0 {
		r.leastOffset = min(r.leastOffset, p.clockOffset)
	}
}

// restamp takes a proposal that has just been given the time of day. The clock may be nil.
func (r *reapClock) restamp(now clock.Instant, p *proposal) {
	p.clockOffset = clockOffset(p.batch.Time, now)
	if r == nil {
		return
	}
	r.note(p)
	if slices.ContainsFunc(p.batch.Commands, func(c *pb.Command) bool { return len(c.Reap) > 0 }) {
		p.batch.Time -= uint64(p.clockOffset - r.leastOffset)
	}
}
