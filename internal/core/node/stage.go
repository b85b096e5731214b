package node

// The consensus stage has all that the other replicas can see of this one's health. Its steps are short, and
// never wait for the coordinator's, so a replica that has much to apply or to serve does not look sick (P11).
//
// It cannot reach the state or the master. What it learns that concerns them, it leaves as news for the next Process.
// The coordinator comes to it for the rest: it takes the Lock to propose, to take committed entries, and to hand over
// sums and answers. So a caller with one goroutine takes the same path, and needs no Lock.

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/master/slow"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/version"
)

// A Lock guards a ConsensusStage, and the Effects.
type Lock interface {
	Lock()
	Unlock()
}

// A ConsensusStage is the part of a Node that any holder of the Lock may use. Follow its inputs by Step.
type ConsensusStage struct {
	out             Effects
	electionTimeout time.Duration
	now             clock.Instant // the latest that it has been given
	halted          error         // why the node has stopped for good, if it has

	consensus    *consensus.Node
	hasCommitted bool          // entries wait to be applied
	committedAt  clock.Instant // since when, for operators
	planner      Planner
	looked       uint64 // where the log ended when the next entry was last considered for a plan
	lists        addressLists
	heartbeat    lastHeartbeat
	sums         sumHistory
	audits       auditor

	office office // zero unless the node has a master
	polls  poller // likewise
	outbox outbox // likewise

	slow    *slow.Log
	replies slow.Replies // in the outbox

	unseen stageNews
}

// An office is what the stage knows of the node's master.
type office struct {
	term        uint64
	electedWith uint64 // the index of the sum that its state had then
	isAnnounced bool   // to the proxies
	wasRefused  bool   // the log had no room for its last entry

	gap          time.Duration // see master.Gap
	hasLightLoad bool

	answers *master.Answers
	spare   []master.Answer // kept only for its memory
}

// stageNews is what the coordinator has yet to act on.
type stageNews struct {
	installed bool // the store has the snapshot that was offered, or has been dropped
	digests   []*pb.PeerMessage
	snapshots []consensus.SnapshotRequest
	altered   error
	tooNew    error
	differs   bool // a follower's sum is not the master's

	// These can wait for a Process that has another cause.
	readings []heardReading
	flush    bool
}

// TickConsensus lets time pass. Node.Tick does so too, so it is needed only while that is late.
func (c *ConsensusStage) TickConsensus(now clock.Instant) {
	c.now = max(c.now, now)
	if c.halted == nil {
		c.consensus.Tick(c.now)
	}
}

func (c *ConsensusStage) tickIfDue() {
	if c.now >= c.consensus.Deadline() {
		c.consensus.Tick(c.now)
	}
	c.consensus.SetInDoubt(c.inDoubt())
}

// Disconnected says that the last connection from a run of another replica has closed.
func (c *ConsensusStage) Disconnected(now clock.Instant, name string, run uint64) {
	c.now = max(c.now, now)
	if c.halted == nil {
		c.consensus.Disconnected(now, name, run)
	}
}

// Receiving says that some more bytes have come of a message that is slow to arrive from another replica.
func (c *ConsensusStage) Receiving(now clock.Instant, name string) { c.consensus.Receiving(now, name) }

// FromPeer takes a message from another replica.
func (c *ConsensusStage) FromPeer(now clock.Instant, m *pb.PeerMessage) {
	c.now = max(c.now, now)
	switch {
	case c.halted != nil:
	case !c.lists.screen(now, m, c.consensus):
	case len(m.Addresses) > 0:
		if c.consensus.FromMember(m) {
			c.lists.hear(now, c.consensus.Position().Members(), m.From, m.FromId, m.Addresses)
		}
	case m.Kind == pb.PeerMessage_POLL_REPLY:
		c.takeReading(now, m)
		c.hearPollAnswer(now, m)
	case m.Digest == nil:
		c.takeReading(now, m)
		c.consensus.Step(now, m)
		if m.Kind == pb.PeerMessage_HEARTBEAT && c.consensus.FromMember(m) {
			c.sums.hearConfirmed(stateSumFrom(m.Sum))
		}
	case c.consensus.FromMember(m):
		c.unseen.digests = append(c.unseen.digests, m)
	default:
		c.consensus.RefuseIfRemoved(now, m, m.Digest.Index)
	}
}

// Written reports that a Write is done, with all before it.
func (c *ConsensusStage) Written(now clock.Instant, w consensus.Write) {
	c.now = max(c.now, now)
	if w.ReplacesStore() {
		c.unseen.installed = true
	}
	c.consensus.Written(now, w)
}

// Step does all that follows from the stage's inputs so far, and reports whether the coordinator has something to Process.
func (c *ConsensusStage) Step(now clock.Instant) (needsProcess bool) {
	c.now = max(c.now, now)
	if c.halted != nil {
		return false
	}
	c.tickIfDue()
	c.carryOut(c.consensus.ReadyWith(c.now, 0))
	c.releaseAnswers()
	if !c.hasCommitted && c.sums.applied == c.consensus.Position().Index {
		c.answerPoll(c.now)
	}
	o := &c.office
	mayAnnounce := o.term != 0 && !o.isAnnounced && c.sums.isConfirmed(o.electedWith)
	return c.hasCommitted || c.hasNews() || c.servingTerm() != o.term || mayAnnounce || o.wasRefused || c.hasEntryToPlan()
}

// ConsensusDeadline returns when Step is next needed, if that may be before the next tick.
func (c *ConsensusStage) ConsensusDeadline() clock.Instant {
	return min(c.consensus.Deadline(), c.consensus.SendAt(), c.polls.deadline())
}

// servingTerm returns the term in which consensus allows a master, or zero.
func (c *ConsensusStage) servingTerm() uint64 {
	if m := c.consensus.Mastership(c.now); m.Serving {
		return m.Term
	}
	return 0
}

// isMaster reports whether the node has a master, and consensus still allows that one.
func (c *ConsensusStage) isMaster(now clock.Instant) bool {
	m := c.consensus.Mastership(now)
	return m.Serving && m.Term == c.office.term
}

func (c *ConsensusStage) serving(now clock.Instant) bool { return c.isMaster(now) && !c.inDoubt() } // mutant:V4-serving

// propose takes an entry of the master's, which may have been deposed while it made that, and even elected again.
func (c *ConsensusStage) propose(data []byte) bool {
	isTaken := c.isMaster(c.now) && c.consensus.Propose(c.now, data)
	c.office.wasRefused = !isTaken
	if isTaken {
		c.polls.noteProposed(c.consensus.LastProposed())
	}
	return isTaken
}

// carryOut does what consensus asks, but for the committed entries.
func (c *ConsensusStage) carryOut(rd consensus.Ready) {
	for _, m := range rd.Messages {
		if m.Kind == pb.PeerMessage_HEARTBEAT {
			m.Sum = c.sums.toTell()
		}
		c.addReading(c.now, m)
		if consensus.MayBeFromFormerMember(m) {
			m.OwnAddress = pb.FindAddress(c.lists.given, m.From).GetAddr()
		}
		c.out.ToPeer(m)
	}
	for _, w := range rd.Writes {
		c.out.Write(w)
	}
	for _, text := range rd.Notices {
		c.out.Notice(text)
	}
	for _, text := range rd.Warnings {
		c.out.Warn(text)
	}
	if !c.hasCommitted {
		c.committedAt = c.now
	}
	c.hasCommitted = rd.More
	news := &c.unseen
	news.snapshots = append(news.snapshots, rd.Snapshots...)
	news.altered = cmp.Or(news.altered, rd.Altered)
	news.tooNew = cmp.Or(news.tooNew, rd.Unreadable)
	news.flush = news.flush || rd.Flush
}

func (c *ConsensusStage) hasNews() bool {
	news := &c.unseen
	return news.installed || len(news.digests)+len(news.snapshots) > 0 || news.altered != nil || news.tooNew != nil || news.differs
}

// takeNews acts on what the stage has left for the coordinator.
func (n *Node) takeNews() {
	news := n.unseen
	n.unseen = stageNews{readings: news.readings[:0]}
	if news.installed {
		n.adoptSnapshot(n.consensus.Position().Index) // no entry has been handed out since
	}
	if n.master != nil {
		for _, r := range news.readings {
			n.master.HearFollower(r.heardAt, r.Reading)
		}
		if news.differs {
			n.master.HurryAudit() // which settles who is wrong // mutant:V4-hearPollAnswer
		}
	}
	for _, m := range news.digests {
		n.hearDigest(m)
	}
	for _, s := range news.snapshots {
		n.sendSnapshot(n.now, s)
	}
	if news.altered != nil {
		n.diverge(n.now, news.altered)
	}
	if news.tooNew != nil {
		n.Halt(n.now, fmt.Errorf("%w: %w", version.ErrUnsupported, news.tooNew))
	}
	n.saves.flush = n.saves.flush || news.flush
}

// unlocked does the coordinator's own work beside the stage. Afterwards anything there may have changed, the time too.
func (n *Node) unlocked(work func()) {
	stage := n.ConsensusStage
	n.ConsensusStage = nil
	n.unlock()
	defer func() {
		n.lock()
		n.ConsensusStage = stage
	}()
	work()
}

func (n *Node) lock() {
	if n.cfg.Lock != nil {
		n.cfg.Lock.Lock()
	}
}

func (n *Node) unlock() {
	if n.cfg.Lock != nil {
		n.cfg.Lock.Unlock()
	}
}
