package consensus

// A candidate or master whose release lacks cell version 7 counts an anonymous disk as its member's (vouch.go).
// So a replica of this release keeps that rule on its behalf, by withholding any answer that it might count in breach of it.
//
// A candidate gets no reply. A master must still send entries and admit the run, which a sure majority can commit. So it gets
// replies that never echo its latest round, and those count in no quorum of every voter (progressTracker.isHeldByQuorum).
// Either looks like a lost or late message, and can only cost time.
//
// Such a release also takes a suspended voter for sure if it is vouched for. Our own log may lack the suspension, so no
// vouch is used with it at all: it is not told of ours, and gets no vote if it has one itself.

import (
	"fmt"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// couldMislead reports whether a candidate or master might count this replica's answer in a quorum that this release would refuse.
func (h *peerHealth) couldMislead(now clock.Instant, asker *pb.PeerMessage) bool {
	switch {
	case asker.SupportsVersion7:
		return false
	case h.self.state == lost:
		return h.self.isAnonymousTo(asker) // mutant:vouch-couldMislead
	case h.self.state == proven && asker.RejoinState == proven:
		return false // as in any failover
	}
	return len(h.unidentifiedVoters(now)) > 0 // mutant:vouch-couldMislead-2
}

// unidentifiedVoters returns the unsuspended voters that may be anonymous, unless more than a bare majority are known not to be.
func (h *peerHealth) unidentifiedVoters(now clock.Instant) (names []string) {
	e := &h.log.electorate
	members, identified := e.memberships[len(e.memberships)-1], 0
	for _, m := range members {
		switch p := h.paths[m.Name]; {
		case m.Learner, e.mayBeSuspended(m.ID):
		case m.Name == h.self.name, p != nil && now < p.identifiedUntil:
			identified++
		default:
			names = append(names, m.Name)
		}
	}
	if identified > members.majority() {
		return nil
	}
	return names
}

// noteIdentified takes a pong or a vote. An anonymous replica has no cell's id, so it answers no ping.
func (h *peerHealth) noteIdentified(now clock.Instant, msg *pb.PeerMessage) {
	if p := h.paths[msg.From]; p != nil && msg.ToRun == h.self.run && !runInfoOf(msg).anonymous {
		p.identifiedUntil = now.Add(absentAfter)
	}
}

// roundToEcho returns the round with which to answer a master's call.
func (h *peerHealth) roundToEcho(now clock.Instant, call *pb.PeerMessage) uint64 {
	// A master takes a new run for the later one only by its echo, and then begins another round.
	hasYetToMeetUs := call.ToRun != 0 && call.ToRun != h.self.run
	if call.Round > 0 && !hasYetToMeetUs && h.couldMislead(now, call) { // mutant:vouch-roundToEcho
		return call.Round - 1
	}
	return call.Round
}

// withholdVote passes over the request of a candidate that could be misled. A replica with a log explains the wait by its own campaigns.
func (n *Node) withholdVote(now clock.Instant, request *pb.PeerMessage) {
	n.learnMembership(now, request, n.self.term)
	if n.self.isAnonymousTo(request) {
		n.follower.waitReason = fmt.Sprintf("the disk is empty, as a former member's might be, and the candidates run an earlier release that does not "+
			"allow for that: upgrade them or, if you know that this replica is still a member, %s", vouchAdvice("--empty", n.self.name))
	}
}

// reliesOnOldVouch reports whether the sender is vouched for, and would count that in spite of a suspension.
func reliesOnOldVouch(msg *pb.PeerMessage) bool {
	return !msg.SupportsVersion7 && msg.RejoinState == vouched
}

func (h *peerHealth) noteRelease(msg *pb.PeerMessage) {
	if msg.SupportsVersion7 {
		delete(h.runsEarlierRelease, msg.From)
	} else {
		h.runsEarlierRelease[msg.From] = true
	}
}

// hideVouch makes this run look unproven in those of its messages that go to an earlier release.
func (h *peerHealth) hideVouch(messages []*pb.PeerMessage) {
	for _, msg := range messages {
		if msg.RejoinState == vouched && h.runsEarlierRelease[msg.To] { // mutant:vouch-hideVouch
			msg.RejoinState = unproven
			msg.ProofIndex = 0
			msg.ProofTerm = 0
			msg.ConfiguredMembers = h.cfg.Listed
		}
	}
}

// explainOldVouch advises an upgrade if a vouch is of no use because an earlier release has a longer log. Otherwise it returns "".
func (e *election) explainOldVouch() string {
	for _, m := range e.log.electorate.voters() {
		r := e.rejections[m.Name]
		if r == nil || r.SupportsVersion7 {
			continue
		}
		if e.self.state == vouched || r.RejoinState == vouched || blamesSuspension(r.Reason) {
			return fmt.Sprintf("%s has a longer log, and runs an earlier release, which cannot safely be elected on a vouch: "+
				"upgrade it, and start any missing replicas", m.Name)
		}
	}
	return ""
}
