package consensus

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/pb"
)

func (r *replica) awaitDetail(want string) {
	r.t.Helper()
	r.await(fmt.Sprintf("%s says %q", r.name, want), func() bool { return strings.Contains(r.status().Detail, want) })
}

func TestTwoReplicasReturnWithoutDisturbingTheMaster(t *testing.T) {
	disks := map[string]func(now, old image) image{
		"intact":      func(now, _ image) image { return now },
		"rolled back": func(_, old image) image { return old },
		"empty":       func(_, _ image) image { return image{} },
		"damaged":     func(now, _ image) image { now.log.Entries, now.log.Damaged = nil, true; return now },
		"no store":    func(now, _ image) image { return image{log: now.log} },
		"no log":      func(now, _ image) image { return image{store: now.store} },
	}
	for name, disk := range disks {
		t.Run(name, func(t *testing.T) {
			c, master, rest := servingCell(t, 5)
			old := []image{rest[0].disk, rest[1].disk}
			c.write(master, 20)
			for i, r := range rest[:2] {
				r.restartWith(disk(r.disk, old[i]))
			}
			c.never("the master was disturbed", func() bool { return !master.holdsLease() })

			// They count again: the cell goes on without the other two.
			c.crash(rest[2:]...)
			c.write(master, 1)
		})
	}
}

func TestUnprovenReplicaDoesNotCountTowardACommit(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	c.crash(rest[:3]...)
	rest[0].start()
	before := c.lastData
	master.propose()
	c.never("two proven replicas and an unproven one committed", func() bool { return c.lastData > before || rest[0].proven() })
	master.awaitDetail(fmt.Sprintf("waiting for %s, %s: those that answer have restarted", rest[1].name, rest[2].name))
	c.start(rest...)
	c.settle()
}

func TestUnprovenReplicaIsNoSpare(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	spare := func(n int) func() bool { return func() bool { return master.status().Spare == n } }
	c.await("two are spare", spare(2))
	c.crash(rest[0])
	c.await("one is spare", spare(1))
	c.write(master, 1)
	c.hold(func(m *pb.PeerMessage) bool { return m.To == rest[0].name && m.Kind == pb.PeerMessage_APPEND })
	rest[0].start()
	c.never("a replica that answers, but cannot catch up, is spare", spare(2))
	master.awaitDetail(rest[0].name + " is catching up")
}

// An entry is on the master and one follower, which then loses it. Another copy
// makes two, not three: whether the first acknowledgement came before the loss
// was known, or arrives after.
func TestLostCopyDoesNotCount(t *testing.T) {
	for _, late := range []bool{false, true} {
		c, master, rest := servingCell(t, 5)
		wiped, other := rest[0], rest[1]
		acks := c.hold(func(m *pb.PeerMessage) bool { return late && m.Kind == pb.PeerMessage_APPEND_REPLY })
		c.split(master, wiped)
		before := c.lastData
		master.propose()
		entry := master.node.leader.last
		c.run(10 * time.Millisecond)

		c.streamTime, c.intercept = time.Hour, nil
		run := wiped.node.self.run
		wiped.restartWith(image{})
		c.await("the master meets the new run", func() bool { return master.node.leader.tracker.followers[wiped.name].run != run })
		c.deliver(*acks...)
		c.split(master, other)
		if c.within(timeout/2, func() bool { return c.lastData > before }) {
			c.fail("committed on two real copies")
		}
		if !other.hasSynced(entry, master.node.self.term) || master.node.leader.tracker.followers[other.name].match < entry {
			c.fail("the master never heard of the second copy")
		}
	}
}

// The master believes that a follower holds its entries. The follower has been
// rolled back to a log with other entries in those places.
func TestHeartbeatDoesNotCommitARolledBackLog(t *testing.T) {
	c, first, rest := servingCell(t, 5)
	c.split(first)
	for range 50 {
		first.propose()
	}
	c.run(10 * time.Millisecond)
	diverged := first.disk
	c.await("another serves", func() bool { return slices.Contains(rest, c.master()) })
	c.heal()
	second := c.settle()
	c.await("the master knows what it holds", func() bool { return second.node.leader.tracker.followers[first.name].match >= c.lastData })
	c.hold(func(m *pb.PeerMessage) bool { return m.To == first.name && m.Kind == pb.PeerMessage_APPEND })
	first.restartWith(diverged)
	c.run(timeout)
	c.intercept = nil
	c.settle()
}

// A voter votes, is rolled back, and is proven again by the old master. Then
// the candidate gets what would be its third vote. It cannot win, whether or not
// it can ask the voter's new run to confirm.
func TestVoteFromBeforeACrashCannotCompleteAQuorum(t *testing.T) {
	completeQuorumAfterACrash(t, false)
	completeQuorumAfterACrash(t, true)
}

func completeQuorumAfterACrash(t *testing.T, reachesVoter bool) {
	c, master, rest := servingCell(t, 5)
	candidate, voter, third := rest[0], rest[1], rest[2]
	old := voter.disk
	c.split(candidate, voter, third)
	request := c.hold(func(m *pb.PeerMessage) bool { return m.Kind == pb.PeerMessage_VOTE && m.To == third.name })
	candidate.input(func() { candidate.node.campaign(candidate.clock(), true) })
	c.await("it has two votes", func() bool {
		e := candidate.node.election
		return e != nil && e.expect == pb.PeerMessage_VOTE_REPLY && len(e.votes) == 2
	})
	candidate.tickAt += time.Hour // it does not give up

	c.split(candidate)
	voter.restartWith(old)
	c.await("the old master proves the voter", voter.proven)
	c.split(candidate, third)
	c.write(master, 1)
	if reachesVoter {
		c.split(candidate, third, voter)
	}

	// The third voter's log must not give the game away.
	stale := (*request)[0]
	stale.Index = third.node.log.tail.last()
	c.deliver(stale)
	c.await("it has three votes", func() bool { return candidate.node.election == nil || len(candidate.node.election.votes) == 3 })
	c.never("it won", func() bool { return candidate.node.leader != nil })
}

// Four replicas take turns to be rolled back, vote for a candidate that lacks a
// committed entry, and be repaired. It gets every vote, with never more than one
// disk bad.
func TestVotesForgottenInTurnElectNobody(t *testing.T) {
	c, _, rest := servingCell(t, 5)
	candidate, voters := rest[0], c.except(rest[0])
	old := map[*replica]image{}
	c.split(candidate)
	c.run(5 * time.Millisecond)
	for _, r := range voters {
		old[r] = r.disk
	}
	c.write(c.master(), 1)

	// Its term is above any that the others will reach meanwhile.
	candidate.tickAt += time.Hour
	term := candidate.node.self.term + 20
	candidate.input(func() {
		n, now := candidate.node, candidate.clock()
		n.step(now, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(nobody), Term: new(term - 1)})
		n.campaign(now, true)
	})
	c.await("it has its own pre-vote", func() bool { return candidate.node.election != nil && len(candidate.node.election.votes) == 1 })
	requests := c.hold(func(m *pb.PeerMessage) bool { return m.Kind == pb.PeerMessage_VOTE && m.From == candidate.name })
	candidate.input(func() { // as if the pre-votes had been gathered in the same way
		n, preVotes := candidate.node, candidate.node.election
		n.election = newElection(n.self, n.log, n.out, term, pb.PeerMessage_VOTE_REPLY)
		n.step(candidate.clock(), preVotes.ownVote())
		n.election.requestVotes(pb.PeerMessage_VOTE)
	})
	c.await("it has its own vote", func() bool { return len(*requests) == 4 && len(candidate.node.election.votes) == 1 })

	for i, request := range *requests {
		r := c.replica(request.To)
		r.crash()
		current := r.disk
		c.split(candidate, r)
		r.restartWith(old[r])
		c.deliver(request)
		c.await(r.name+" votes", func() bool { return candidate.node.leader != nil || len(candidate.node.election.votes) == i+2 })
		c.run(10 * time.Millisecond)
		if candidate.node.leader != nil {
			c.fail("it won without a committed entry")
		}
		c.split(candidate)
		r.restartWith(current)
		c.await(r.name+" is repaired", func() bool { return r.proven() && c.hasMaster() })
	}
}

// The same with a deposed master's entry, which the model found: the three who
// have elected another take turns to be rolled back, acknowledge it, and be repaired.
// Or two of them are emptied instead, and report that.
func TestAcknowledgementsForgottenInTurnCommitNothing(t *testing.T) {
	forgetAcknowledgementsInTurn(t, 0)
	forgetAcknowledgementsInTurn(t, 2)
}

func forgetAcknowledgementsInTurn(t *testing.T, emptied int) {
	c, deposed, rest := servingCell(t, 5)
	supporter, others := rest[0], rest[1:]
	old := map[*replica]image{}
	for _, r := range others {
		old[r] = r.disk
	}
	for _, r := range others[len(others)-emptied:] {
		old[r] = image{}
	}
	deposed.tickAt += time.Hour // so that it stays master
	supporter.tickAt += time.Hour
	c.split(deposed, supporter)
	deposed.propose()
	entry := deposed.node.leader.last
	others[0].forceElection()
	c.await("the new master serves", others[0].holdsLease)

	// The supporter has acknowledged the entry, and now joins the rest, so that they can repair each other.
	c.split(deposed)
	for _, r := range slices.Backward(others) {
		r.crash()
		current := r.disk
		c.split(deposed, r)
		r.restartWith(old[r])
		c.await(r.name+" acknowledges", func() bool {
			deposed.input(deposed.node.raft.Tick) // a heartbeat
			f := deposed.node.leader.tracker.followers[r.name]
			return f.match == deposed.node.leader.last || f.state == lost && slices.Contains(others[len(others)-emptied:], r)
		})
		c.run(10 * time.Millisecond)
		c.split(deposed)
		r.restartWith(current)
		c.await(r.name+" is repaired", func() bool { return r.proven() && c.hasMaster() })
	}
	deposed.input(func() { // the supporter's last acknowledgement, had it stayed
		deposed.node.leader.tracker.followers[supporter.name].match = deposed.node.leader.last
		deposed.node.advanceCommit(deposed.clock())
	})
	c.never("the deposed master committed", func() bool { return deposed.node.log.commit >= entry })
}

func TestRolledBackMasterDoesNotLeadItsTermAgain(t *testing.T) {
	c, _, rest := servingCell(t, 5)
	twice, old := rest[0], rest[0].disk
	// It wins, but nobody receives its entries, so their logs are no longer than its old one.
	c.hold(func(m *pb.PeerMessage) bool { return m.From == twice.name && m.Kind == pb.PeerMessage_APPEND })
	twice.forceElection()
	twice.restartWith(old)
	twice.input(func() { twice.node.campaign(twice.clock(), true) })
	c.run(timeout / 2)
	c.intercept = nil
	c.settle()
}

func TestDeposedMasterProvesNobody(t *testing.T) {
	c, deposed, rest := servingCell(t, 5)
	old := rest[0].disk
	c.split(deposed)
	rest[1].forceElection()
	c.run(10 * time.Millisecond)
	rest[0].restartWith(old)
	c.split(deposed, rest[0])
	c.await("it follows the deposed master", func() bool { return rest[0].node.follower.knownMaster(rest[0].clock()) == deposed.name })
	c.never("it was proven", rest[0].proven)
}

func TestElectionsAllowForBadDisks(t *testing.T) {
	// Each letter is a replica: proven, unproven, lost (empty) or down.
	for cellState, elects := range map[string]bool{
		"u": true, "l": false,
		"pp-": true, "pu-": false, "puu": true, "uuu": true, "uu-": false, "uul": true, "pll": false,
		"ppp--": true, "ppu--": false, "pppu-": true, "ppuu-": false, "ppuuu": true,
		"uuuuu": true, "uuuu-": false, "uuuul": true, "uuul-": false, "pppl-": true, "ppul-": false,
		"uuull": true, "pplll": false, "lllll": false,
	} {
		t.Run(cellState, func(t *testing.T) {
			c, master, rest := servingCell(t, len(cellState))
			// The master goes last, and is never left proven, so that there must be an election.
			for i, r := range append(rest, master) {
				switch cellState[i] {
				case 'u':
					r.crash()
					r.start()
				case 'l':
					r.restartWith(image{})
				case '-':
					r.crash()
				}
			}
			if elects {
				c.settle()
			} else {
				c.never("there was an election", c.hasMaster)
			}
		})
	}
}

func TestTwoRolledBackDisksLoseNothingInAFullRestart(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	old := []image{rest[0].disk, rest[1].disk}
	c.split(master, rest[0], rest[1])
	c.write(master, 3)
	c.crash(c.replicas...)
	c.heal()
	rest[0].restartWith(old[0])
	rest[1].restartWith(old[1])
	c.start(rest...)
	c.never("four replicas without the writes elected a master", c.hasMaster)
	rest[3].awaitDetail("waiting for " + master.name + ":")
	master.start()
	c.settle()
}

// The admission of the replica with the empty disk commits before those of the others.
func TestRestartedCellServesBeforeAnEmptyDiskIsFilled(t *testing.T) {
	c, _, _ := servingCell(t, 5)
	c.crash(c.replicas...)
	master, empty := c.replicas[0], c.replicas[1]
	empty.disk, c.streamTime = image{}, time.Hour
	master.syncTime = 50 * time.Millisecond
	c.start(c.replicas...)
	master.forceElection()
	c.hold(func(m *pb.PeerMessage) bool { return m.To == master.name && m.From != empty.name })
	c.run(60 * time.Millisecond) // so that the master's disk takes their admissions in a later sync
	c.intercept = nil
	c.await("the master serves", master.holdsLease)
	c.write(master, 1)
}

func TestOperatorVouchesForAWaitingCell(t *testing.T) {
	c, _, rest := servingCell(t, 5)
	c.crash(c.replicas...)
	c.start(rest[:3]...)
	rest[3].restartWith(image{})
	c.never("there was an election", c.hasMaster)
	if rest[3].node.Vouch(rest[3].clock()) == nil {
		c.fail("vouched for an empty disk")
	}
	for _, r := range rest[:3] {
		c.check(r.node.Vouch(r.clock()))
	}
	c.settle()
}

func TestDamageIsRememberedUntilMended(t *testing.T) {
	c, r, _ := servingCell(t, 1)
	r.crash()
	r.disk.log.Damaged = true
	for range 2 {
		r.start()
		c.never("a damaged replica served", c.hasMaster)
		r.awaitDetail("the disk has lost data")
		r.crash()
	}

	c, _, rest := servingCell(t, 3)
	for _, r := range rest { // were the first still taken for damaged, the second would leave no majority
		c.crash(c.replicas...)
		r.disk.log.Damaged = true
		c.start(c.replicas...)
		c.settle()
	}
}

// The replica has been sent the cell's state, but not yet all that it may once have acknowledged.
func TestReplicaThatKnowsItHasLostDataCannotBeVouchedFor(t *testing.T) {
	c, _, rest := servingCell(t, 3)
	r := rest[0]
	c.intercept = func(m *pb.PeerMessage) bool { return m.To == r.name && r.store.at.Index > 0 }
	r.restartWith(image{})
	c.await("it has a snapshot", func() bool { return r.store.at.Index > 0 })
	c.run(timeout)
	if err := r.node.Vouch(r.clock()); err == nil || !strings.Contains(err.Error(), "has lost data") {
		c.fail("got %v", err)
	}
	c.intercept = nil
	c.settle()
}

// The return of the replica that is down would not help, so status must not say to wait for it.
func TestStatusAdvisesSalvageWhenMostDisksAreLost(t *testing.T) {
	c, survivor, rest := servingCell(t, 5)
	c.crash(c.replicas...)
	for _, r := range rest[:3] {
		r.disk = image{}
	}
	c.start(c.except(rest[3])...)
	survivor.awaitDetail("backup --data")
	rest[0].awaitDetail("backup --data") // there may be no survivor to say it
}

func TestProofOfALostReplicaSurvivesACrash(t *testing.T) {
	c, _, rest := servingCell(t, 3)
	r := rest[0]
	r.restartWith(image{})
	c.await("it is proven", r.proven)
	r.queue = nil
	r.crash()
	if r.start(); r.node.self.state == lost {
		c.fail("it is lost again")
	}
}

// After a restart of the whole cell, the first commit may cover the empty
// replica's admission but not those of the others, whose disks differ in speed.
func TestRestartedCellServesWhileAnEmptyDiskIsRefilled(t *testing.T) {
	for _, size := range []int{3, 5} {
		for seed := range uint64(20) {
			c := newCell(t, seed, size)
			c.start(c.replicas...)
			c.settle()
			c.crash(c.replicas...)
			for _, r := range c.replicas {
				r.syncTime = time.Millisecond + c.upTo(timeout/6)
			}
			c.replicas[int(seed)%size].disk = image{}
			c.streamTime = time.Hour
			c.start(c.replicas...)
			c.write(c.awaitMaster(), 1)
		}
	}
}

// A commit by every voter waits for one that needs a snapshot, unless an operator vouches for the rest.
func TestOperatorVouchesForACellThatWaitsForASnapshot(t *testing.T) {
	c := newCell(t, 1, 5)
	for _, r := range c.replicas {
		r.cfg.LogBytes = 1 << 10
	}
	c.start(c.replicas...)
	master := c.settle()
	behind := c.except(master)[0]
	behind.crash()
	c.write(master, 200)
	c.crash(c.replicas...)
	c.streamTime = time.Hour
	c.start(c.replicas...)
	c.never("four doubtful copies made a commit", c.hasMaster)
	if !slices.ContainsFunc(c.replicas, func(r *replica) bool { return r.status().AwaitsVouch }) {
		c.fail("nobody says how to end the wait")
	}
	for _, r := range c.except(behind)[:3] {
		c.check(r.node.Vouch(r.clock()))
	}
	c.write(c.awaitMaster(), 1)
}
