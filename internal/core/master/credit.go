package master

// A batch of calls earns its proxy credit once it has been through the log, and the credit says how long that took.
// The proxies' windows follow that (relay/window.go), so a backlog stands there, where it takes turns and can be refused.
// A change that is parked, for a cacher or by the scheduler, is in no entry, and so holds no credit.
//
// A log with slow disks or far replicas is not waited for. Credit is then withheld only once too much has yet to be proposed.

import (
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
	// If even a small entry takes longer than slowLog, a proxy's whole window in each commit would not keep the log busy.
	slowLog = pb.QueueTarget / 2
	// maxCreditDelay is the longest that credit waits for an entry. It is less than a proxy's stalledAfter.
	maxCreditDelay = 4 * pb.QueueTarget
	// So much is no queue. Credit does not wait for it, and its commit shows how slow the disks and the network are.
	smallEntry = proposalBytes / 8
)

// An owedCredit is for one batch of calls.
type owedCredit struct {
	to                 *link.Link
	arrivedAt, takenAt clock.Instant
	applied            uint64 // it is due when so many entries have been
}

// oweCredit follows the last call of a batch.
func (b *batcher) oweCredit(now clock.Instant, to *link.Link, arrivedAt clock.Instant) {
	logged := 0
	for _, proposals := range [...][]*proposal{b.unproposed, b.proposed} {
		for _, p := range proposals {
			logged += p.size - p.ofReads
		}
	}
	if logged <= smallEntry || b.credit.isLogSlow {
		to.NoteTaken(arrivedAt)
		return
	}
	g := &b.credit
	g.owed = append(g.owed, owedCredit{to, arrivedAt, now, g.applied + uint64(len(b.proposed)+len(b.unproposed))})
}

// noteApplied takes an entry's commit. With no queue a change would still wait for part of one commit and all of the next.
// That is not reported as a wait, or a slow disk would close the windows. A large entry's own commit is a queue too, but
// an efficient one. So it counts only if the queue must be short, and then by how much it is slower than a small one's.
func (g *creditGate) noteApplied(now clock.Instant, commit time.Duration, terms share.Terms) {
	g.applied++
	g.isLogSlow = terms.SmallCommit > slowLog
	if terms.ShortQueue {
		commit = min(commit, terms.SmallCommit)
	}
	g.payDue(now, 2*commit)
}

// payForEntry takes an entry that has been applied.
func (m *Master) payForEntry(p *proposal) {
	commit, g, cpu := m.now.Sub(p.proposedAt), &m.batcher.credit, &m.admission.cpu
	if g.lastSize+p.size <= smallEntry { // it may have waited behind the last
		cpu.noteSmallCommit(commit)
	}
	g.lastSize = p.size
	g.noteApplied(m.now, commit, cpu.terms(m.now))
}

// payDue passes on the credit that has waited enough. Up to so much of its time in the log is excused.
func (g *creditGate) payDue(now clock.Instant, excused time.Duration) {
	paid := 0
	for _, c := range g.owed {
		inLog := now.Sub(c.takenAt)
		if c.applied > g.applied && inLog < maxCreditDelay {
			break
		}
		c.to.NoteTaken(c.arrivedAt.Add(min(excused, inLog)))
		paid++
	}
	g.owed = slices.Delete(g.owed, 0, paid)
}

// A creditGate decides when proxies get credit.
type creditGate struct {
	owed      []owedCredit // oldest first
	applied   uint64       // entries
	lastSize  int          // of the last of those
	isLogSlow bool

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
