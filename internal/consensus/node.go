package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Node is one replica's part in consensus. It is not safe for concurrent
// use, and the instants passed to it must not go back.
type Node struct {
	cfg  Config
	id   uint64 // raft's name for us
	rand *rand.Rand

	identity  identity
	disputes  disputes
	sightings map[string]sighting // by member
	claim                         // what this run says of itself in every message
	proving   admission           // the last for which it has begun to prove itself
	heardOf   admission           // the end of the latest log that a candidate has shown; it names no run
	mended    bool                // it was lost, and the Write that says otherwise is under way or done
	backfill  backfill

	raft         *raft.RawNode
	term, commit uint64 // raft's, as of the last call to observe

	tail       tail
	position   Position        // of the last entry handed out
	electorate electorate      // follows from position and tail; see survey
	unapplied  []*raftpb.Entry // committed entries that raft wants handed out
	durable    uint64          // how far the store is flushed; at most position.Index
	flushAsked uint64          // position.Index when we last asked for a flush
	installing *Position       // the snapshot that is on its way to the disk
	streaming  map[string]bool // to whom the caller is sending snapshots
	writes     writeQueue
	saved      ballot // as of the last Write

	master    *master       // non-nil exactly while raft leads
	election  *election     // non-nil while we campaign
	following following     // the master last heard from
	received  clock.Instant // when an entry last came from another replica, or we started
	votedFor  candidacy
	fruitless int    // votes cast since a master was last known
	waiting   string // why the last campaign failed

	detector  detector
	paths     paths
	pinged    clock.Instant
	roundTrip time.Duration // to a majority, when pings were last sent; zero if not known
	judge     judge
	sickUntil clock.Instant // having resigned for a fault of its own, it asks until then to be passed over

	deferred   *pb.PeerMessage // the last pre-vote that we ignored out of loyalty, since we last heard the master
	campaignAt clock.Instant
	yielded    bool          // campaignAt has been put off for another candidate
	ticked     clock.Instant // the last Tick
	alertAt    clock.Instant // when we will have had time to read our inbox after a stall
	actAt      clock.Instant // when to act on a deadline that has passed; zero if none has

	asker   peer // who sent the request that raft is answering; it need not be a member we know
	scratch []byte
	out     Ready
}

// following is what a follower knows of its master.
type following struct {
	name  string
	run   uint64
	term  uint64
	round uint64 // the highest seen in term
	heard clock.Instant

	hungUp    bool // its connections have closed since it was heard
	resigned  bool // it has left office, and nothing more from it is heeded
	departure departure
}

// departureBefore says what became of this master, to the winner of a later term.
func (f following) departureBefore(term uint64) departure {
	switch {
	case f.name == "":
		return departure{reason: "the cell had no master"}
	case f.resigned:
		d := departure{reason: f.name + " resigned because " + cmp.Or(f.departure.reason, "it was asked to"), sick: f.departure.sick}
		if f.departure.released && term == f.term+1 {
			d.released, d.note = true, f.departure.note
		}
		return d
	case f.hungUp:
		return departure{reason: f.name + "'s connection closed"}
	}
	return departure{reason: f.name + " fell silent"}
}

// Tick lets time pass. Call it every 5 to 10 ms, and at the Deadline; it may be late by any amount.
func (n *Node) Tick(now clock.Instant) {
	elapsed := min(now.Sub(n.ticked), n.cfg.hiccup())
	if elapsed > n.cfg.heartbeat() {
		n.alertAt = now.Add(elapsed)
	}
	n.ticked = now
	n.ping(now)
	switch {
	case n.master != nil:
		n.lead(now, elapsed)
	case n.founding():
		n.introduce(now)
	default:
		n.reconsiderCandidate(now)
		if n.overdue(now, n.campaignAt) {
			n.campaign(now, false)
		}
	}
}

// Deadline returns the next moment at which a millisecond's delay would prolong a
// failover: that of a campaign, or the end of a new master's wait.
func (n *Node) Deadline() clock.Instant {
	switch {
	case n.master == nil:
		return max(n.campaignAt, n.actAt)
	case n.master.lease.from > n.ticked:
		return n.master.lease.from
	}
	return clock.Never
}

// Disconnected says that the last connection from a run of another replica has closed. If that is
// the master, it has probably died, and there is no need to wait for a timeout.
// If it has not, the others still hear it, and will not vote.
func (n *Node) Disconnected(now clock.Instant, name string, run uint64) {
	f := &n.following
	if n.master != nil || f.term != n.term || f.name != name || f.run != run || f.resigned {
		return
	}
	f.hungUp = true
	if n.election == nil {
		n.campaignInTurn(now, 0)
	}
	n.reconsiderCandidate(now)
}

// overdue reports whether to act on a deadline for hearing from others. After
// a stall of our own their messages may be waiting in the inbox, so we give
// them a moment; but only once, or a starved replica would never act.
func (n *Node) overdue(now, deadline clock.Instant) bool {
	if now < deadline {
		n.actAt = 0
		return false
	}
	if n.actAt == 0 {
		n.actAt = max(now, n.alertAt)
	}
	if now < n.actAt {
		return false
	}
	n.actAt = 0
	return true
}

// Step takes in a message from another replica, and keeps the bytes of its
// entries. One that is malformed or meant for another is dropped. L1 needs now
// to have been read after the message arrived.
func (n *Node) Step(now clock.Instant, msg *pb.PeerMessage) {
	switch {
	case msg.GetKind() == pb.PeerMessage_PING:
		if pong := Pong(msg, n.identity.cell); pong != nil && msg.To == n.cfg.Name {
			n.send(pong)
		}
		return
	case msg.GetKind() == pb.PeerMessage_PONG:
		n.hearPong(now, msg)
		return
	case !n.wellFormed(msg) || !n.screen(now, msg):
		return
	}
	switch msg.Kind {
	case pb.PeerMessage_APPEND, pb.PeerMessage_HEARTBEAT:
		n.follow(now, msg)
	case pb.PeerMessage_APPEND_REPLY, pb.PeerMessage_HEARTBEAT_REPLY:
		n.hearFollower(now, msg)
	case pb.PeerMessage_PRE_VOTE, pb.PeerMessage_VOTE:
		n.considerCandidate(now, msg)
	case pb.PeerMessage_PRE_VOTE_REPLY, pb.PeerMessage_VOTE_REPLY:
		n.countVote(now, msg)
	case pb.PeerMessage_CONFIRM:
		n.confirmVote(msg)
	case pb.PeerMessage_CONFIRM_REPLY:
		n.countConfirmation(now, msg)
	case pb.PeerMessage_SUCCEED, pb.PeerMessage_RESIGN:
		n.hearResignation(now, msg)
	case pb.PeerMessage_INTRODUCE:
		n.answerFounder(now, msg)
	case pb.PeerMessage_INTRODUCE_REPLY:
		n.hearFounder(now, msg)
	case pb.PeerMessage_REFUSAL:
		n.noteDispute(now, msg.From, msg.Reason, msg.HasMaster)
	case pb.PeerMessage_UNSPECIFIED, pb.PeerMessage_PING, pb.PeerMessage_PONG:
	}
}

// follow takes in an append or a heartbeat.
func (n *Node) follow(now clock.Instant, msg *pb.PeerMessage) {
	f := n.following
	if msg.Term == f.term && f.resigned && msg.Term == n.term {
		return // it was overtaken by the resignation, and would call off our campaign
	}
	if msg.Repeated {
		if msg.Term == n.term && msg.Term == f.term && n.master == nil {
			n.hearMaster(now, msg)
		}
		return
	}
	m := toRaft(msg)
	err := checkAppend(m)
	if errors.Is(err, ErrUnknownEntry) && msg.Term >= n.term {
		n.out.Unreadable = fmt.Errorf("cannot read the entries from %s: %w", msg.From, err)
	}
	if err != nil || n.master != nil && msg.Term == n.term {
		return
	}
	if msg.Term >= n.term {
		n.hearMaster(now, msg)
		n.following.round = max(n.following.round, msg.Round)
		if len(msg.Entries) > 0 {
			n.received = now
		}
	}
	beat := msg.Kind == pb.PeerMessage_HEARTBEAT
	if beat && (msg.ToRun != n.run || msg.Commit > n.tail.last()) {
		// A heartbeat's commit index rests on what the master thinks we hold,
		// which it may have learned before we lost it.
		m.Commit = nil
	}
	// Only a heartbeat of the present term needs nothing of the disk.
	if needsDisk := !beat || msg.Term != n.term; needsDisk && (n.diskIsBehind() || n.installing != nil) {
		return
	}
	if len(m.Entries) > 0 && n.storeIsBehind() {
		return
	}
	n.answer(now, msg, m)
	if msg.Term == n.term {
		n.proveIfAdmitted(min(n.commit, m.GetCommit()))
		n.backfill.hear(beat, m.GetCommit(), n.position.Index)
	}
}

// answer hands raft m, which came in request, and deals with what follows at
// once, so that the next message finds the tail and the backlog as they are.
func (n *Node) answer(now clock.Instant, request *pb.PeerMessage, m *raftpb.Message) {
	n.asker = senderOf(request)
	n.step(now, m)
	n.drain(now)
}

func (n *Node) hearMaster(now clock.Instant, msg *pb.PeerMessage) {
	if msg.Term != n.following.term {
		n.following = following{name: msg.From, run: msg.FromRun, term: msg.Term, heard: now}
	}
	n.detector.observe(now, now.Sub(n.following.heard))
	n.following.heard, n.following.hungUp = now, false
	n.fruitless, n.waiting, n.deferred = 0, "", nil
	n.campaignInTurn(now, n.detector.timeout(now))
}

// step hands raft a message.
func (n *Node) step(now clock.Instant, m *raftpb.Message) {
	// The only errors are for replies from replicas that are not members.
	_ = n.raft.Step(m)
	n.observe(now)
}

// observe catches up with what raft has just done.
func (n *Node) observe(now clock.Instant) {
	status := n.raft.BasicStatus()
	n.term, n.commit = status.GetTerm(), status.GetCommit()
	if status.RaftState == raft.StateFollower {
		n.election = nil
	}
	if n.master != nil && status.RaftState != raft.StateLeader {
		n.notice("no longer master of term %d", n.master.term)
		n.master = nil
		n.awaitMaster(now)
	}
}

func must(err error) {
	if err != nil {
		panic("consensus: " + err.Error())
	}
}
