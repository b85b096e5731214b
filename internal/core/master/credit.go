package master

// A batch of calls earns its proxy credit once it has been through the log, and the credit says how long that took.
// The proxies' windows follow that (relay/window.go), so a backlog stands there, where it takes turns and can be refused.
// A change that is parked, for a cacher or by the scheduler, is in no entry, and so holds no credit.
//
// Credit that is very late would look like a stalled master, so a slow log is not waited for. All credit is withheld
// instead, once too much has yet to be proposed.

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master/link"
	"github.com/tallowmere/bastion/internal/core/share"
	"github.com/tallowmere/bastion/internal/pb"
)

// So many entries' worth of reads, or of other calls, may wait for the log. More than one may wait only for pb.QueueTarget.
const (
	readsBacklog = 2
	callsBacklog = 4
)

const (
	// No more than fewLogged changes are no queue, so credit does not wait for them.
	fewLogged = 64
	// maxCreditDelay is the longest that credit waits for an entry. It is less than a proxy's stalledAfter.
	maxCreditDelay = 4 * pb.QueueTarget
	// The quickest commit is remembered for at least commitMemory, and at most twice as long.
	commitMemory = 2 * time.Second
)

// An owedCredit is for one batch of calls.
type owedCredit struct {
	to        *link.Link
	arrivedAt clock.Instant

	// It is due when so many entries have been applied, or else at that time.
	applied uint64
	dueAt   clock.Instant
}

// oweCredit follows the last call of a batch.
func (b *batcher) oweCredit(now clock.Instant, to *link.Link, arrivedAt clock.Instant) {
	if b.changeCount() <= fewLogged {
		to.NoteTaken(arrivedAt)
		return
	}
	g := &b.credit
	entries := uint64(len(b.proposed) + len(b.unproposed))
	g.owed = append(g.owed, owedCredit{to, arrivedAt, g.applied + entries, now.Add(maxCreditDelay)})
}

// noteApplied takes an entry, and the time since it was proposed.
func (g *creditGate) noteApplied(now clock.Instant, took time.Duration) {
	g.applied++
	g.commits.note(now, took)
}

// payDue passes on the credit that has waited enough. With no queue a change would still
// wait for part of one commit and all of the next, so that time is not reported as a wait.
func (g *creditGate) payDue(now clock.Instant) {
	unavoidable := 2 * g.commits.least()
	paid := 0
	for _, c := range g.owed {
		if c.applied > g.applied && now < c.dueAt {
			break
		}
		c.to.NoteTaken(c.arrivedAt.Add(unavoidable))
		paid++
	}
	g.owed = slices.Delete(g.owed, 0, paid)
}

// A recentMinimum is the least of some times, in this period of commitMemory and the one before.
type recentMinimum struct {
	current, last time.Duration // zero if there was none
	until         clock.Instant
}

func (r *recentMinimum) note(now clock.Instant, d time.Duration) {
	d = max(d, 1)
	if now >= r.until {
		*r = recentMinimum{current: d, last: cmp.Or(r.current, d), until: now.Add(commitMemory)}
	}
	r.current = min(r.current, d)
}

func (r *recentMinimum) least() time.Duration { return min(r.current, r.last) }

// A creditGate decides when proxies get credit.
type creditGate struct {
	owed    []owedCredit // oldest first
	applied uint64       // entries
	commits recentMinimum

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
