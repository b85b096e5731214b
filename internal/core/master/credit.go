package master

// The master withholds proxies' credit while work waits for the log. Their windows then close (relay/window.go),
// so the backlog stands at the proxies, where it takes turns and can be refused.

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/pb"
)

// So many entries' worth of reads, or of other calls, may wait for the log. More than one may wait only for pb.QueueTarget.
const (
	readsBacklog = 2
	callsBacklog = 4
)

// A creditGate decides when proxies get credit.
type creditGate struct {
	reads, calls backlogClock
	roomAt       clock.Instant // when there was last room for calls
	isFull       bool          // there has been none since

	logRate int // see LimitLog
	logged  share.Bucket
}

// A backlogClock has the last time at which no more than one entry's worth was waiting.
type backlogClock struct{ shortAt clock.Instant }

func (c *backlogClock) hasRoom(now clock.Instant, bytes, mostEntries int) bool {
	if bytes <= proposalBytes {
		c.shortAt = now
	}
	return bytes <= mostEntries*proposalBytes && now.Sub(c.shortAt) <= pb.QueueTarget
}

// hasRoom says what proxies may send more of. Each kind is held back only by its own part of the backlog, or a flood of one would starve the other.
func (b *batcher) hasRoom(now clock.Instant) (reads, calls bool) {
	ofReads, ofCalls := 0, 0
	for _, p := range b.unproposed {
		ofReads += p.ofReads
		ofCalls += p.size - p.ofReads
	}
	g := &b.credit
	calls = g.calls.hasRoom(now, ofCalls, callsBacklog) && g.logged.Debt(now) <= pb.QueueTarget
	if calls || g.roomAt == 0 {
		g.roomAt = now
	}
	g.isFull = !calls
	return g.reads.hasRoom(now, ofReads, readsBacklog), calls
}

func (g *creditGate) noteLogged(now clock.Instant, bytes int) {
	if g.logRate > 0 {
		g.logged.Charge(now, share.Cost(bytes, g.logRate))
	}
}

// LimitLog withholds credit for changes while the log grows by more than so many bytes a second. Zero is no limit.
// Renewals and reads go on, and locks have their own turns at the proxies.
func (m *Master) LimitLog(bytesPerSecond int) {
	g := &m.batcher.credit
	g.logRate = bytesPerSecond
	if bytesPerSecond == 0 {
		g.logged = share.Bucket{}
	}
}

// FullFor returns how long the log's backlog has kept the master from giving any proxy credit for calls.
func (m *Master) FullFor() time.Duration {
	if g := &m.batcher.credit; g.isFull {
		return m.now.Sub(g.roomAt)
	}
	return 0
}
