package consensus

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// pauseAsFollowerDies has the master wake to the replies of a follower that has long been dead.
func (c *cell) pauseAsFollowerDies(master, dying *replica, pause time.Duration) {
	isReply := func(m *pb.PeerMessage) bool { return m.From == dying.name && m.Kind == pb.PeerMessage_HEARTBEAT_REPLY }
	replies := c.hold(isReply)
	c.await("a reply is on its way", func() bool { return len(*replies) > 0 })
	c.hold(func(m *pb.PeerMessage) bool { return m.To == master.name })
	c.run(5 * time.Millisecond)
	master.pause(pause)
	dying.crash()
	c.run(pause - time.Millisecond)
	master.node.Step(master.clock(), (*replies)[0]) // before its first tick
	c.run(20 * time.Millisecond)
	c.intercept = nil
}

func TestPausedMasterSuspendsNoVoterThatNeverLeft(t *testing.T) {
	c, master, rest := servingCell(t, 3, suspendingSoon)
	c.pauseAsFollowerDies(master, rest[0], 5*time.Second)
	if master.hasSuspension(rest[1]) {
		c.fail("it took its own pause for a voter's silence")
	}
	c.check(c.checkServes())
}

func TestPauseOfTheWholeCellCountsAsNoSilence(t *testing.T) {
	c, master, rest := servingCell(t, 3, suspendingSoon)
	c.split(rest[1])
	c.run(20 * time.Millisecond)
	for _, r := range c.replicas {
		r.pause(5 * time.Second)
	}
	c.run(8 * time.Second)
	if master.hasSuspension(rest[1]) {
		c.fail("it was suspended after 3 s of listening")
	}
	c.awaitSuspension(c.awaitMaster(), rest[1])
}

func TestSuspensionNeedsRepliesThatWereSentAfterItWasDue(t *testing.T) {
	c, master, rest := servingCell(t, 3, suspendingSoon)
	c.split(rest[1])
	c.run(3850 * time.Millisecond)
	c.pauseAsFollowerDies(master, rest[0], 5*time.Second)
	if master.hasSuspension(rest[1]) {
		c.fail("it appended a suspension that cannot commit")
	}
	c.heal()
	c.check(c.checkServes())
}

func suspendingAfter(wait time.Duration) func(*cell) {
	return func(c *cell) {
		for _, r := range c.replicas {
			r.cfg.SuspendAfter = wait
		}
	}
}

func TestRestartsInTurnDoNotPutOffASuspension(t *testing.T) {
	for _, size := range []int{3, 5} {
		c, _, rest := servingCell(t, size, suspendingAfter(15*time.Second))
		dead, died := rest[0], c.now
		dead.crash()
		c.run(5 * time.Second)
		for _, r := range c.except(dead) {
			r.kill()
			r.start()
			c.run(2 * time.Second)
		}
		c.run(died + 14*time.Second - c.now)
		if c.awaitMaster().hasSuspension(dead) {
			c.fail("it was suspended early")
		}
		c.run(2 * time.Second)
		if !c.awaitMaster().hasSuspension(dead) {
			c.fail("the wait began again")
		}
	}
}

func TestReplicaThatWasCutOffDoesNotTakeThatForAnothersSilence(t *testing.T) {
	c, master, rest := servingCell(t, 5, suspendingAfter(8*time.Second))
	deaf, dying := rest[0], rest[1]
	c.split(deaf)
	c.run(6 * time.Second)
	dying.crash()
	c.run(20 * time.Millisecond)
	c.heal()
	c.run(time.Second)
	c.check(master.node.HandOver(master.clock(), deaf.name, nil))
	c.run(5 * time.Second)
	if c.master() != deaf || deaf.hasSuspension(dying) {
		c.fail("the handover failed, or a voter was suspended after 6 s")
	}
}

func TestRestartOfEveryProcessAtOnceDoesNotPutOffASuspension(t *testing.T) {
	c, master, rest := servingCell(t, 3, suspendingAfter(8*time.Second))
	rest[0].crash()
	c.run(6 * time.Second)
	master.kill()
	rest[1].kill()
	c.start(master, rest[1])
	c.run(5 * time.Second)
	master = c.awaitMaster()
	if !master.hasSuspension(rest[0]) {
		c.fail("the wait began again")
	}
}

func TestSilenceThatHasEndedIsNotRecalledAfterARestart(t *testing.T) {
	c, master, rest := servingCell(t, 3, suspendingAfter(8*time.Second))
	rest[0].kill()
	c.run(7 * time.Second)
	rest[0].start()
	c.run(time.Second)
	for _, r := range c.replicas {
		r.kill()
	}
	c.start(master, rest[1])
	c.run(6 * time.Second)
	if c.awaitMaster().hasSuspension(rest[0]) {
		c.fail("it was suspended early")
	}
}

// Only the deaf replica's count outlasts the restarts.
func TestRestartedReplicasTakeUpNoSilenceThatWasOnlyAnothersDeafness(t *testing.T) {
	for _, hearsNobody := range []bool{false, true} {
		c, _, rest := servingCell(t, 5, suspendingAfter(15*time.Second))
		deaf, late := rest[0], rest[1]
		c.intercept = func(m *pb.PeerMessage) bool {
			return (m.From == deaf.name || m.To == deaf.name) && (hearsNobody || m.From == late.name || m.To == late.name)
		}
		c.run(13 * time.Second)
		for _, r := range c.except(deaf) {
			r.kill()
		}
		c.intercept = nil
		c.start(c.except(deaf, late)...)
		c.run(6 * time.Second)
		if c.awaitMaster().hasSuspension(late) {
			c.fail("it was suspended after 6 s (the deaf one heard nobody: %v)", hearsNobody)
		}
	}
}

func TestPausedFollowerDoesNotPutOffASuspension(t *testing.T) {
	c, master, rest := servingCell(t, 5, suspendingAfter(15*time.Second))
	dead, paused, successor := rest[0], rest[1], rest[2]
	dead.crash()
	c.run(time.Second)
	paused.pause(9 * time.Second)
	c.run(10 * time.Second)
	c.check(master.node.HandOver(master.clock(), successor.name, nil))
	if c.run(3 * time.Second); successor.hasSuspension(dead) {
		c.fail("it was suspended early")
	}
	if c.run(2 * time.Second); !successor.hasSuspension(dead) {
		c.fail("the pause was added to the wait")
	}
}

func TestPausedMasterDoesNotPutOffASuspension(t *testing.T) {
	c, master, rest := servingCell(t, 5, suspendingAfter(15*time.Second))
	dead := rest[0]
	dead.crash()
	master.pause(9 * time.Second)
	c.run(11 * time.Second)
	second := c.awaitMaster()
	successor := rest[1]
	if successor == second {
		successor = rest[2]
	}
	c.check(second.node.HandOver(second.clock(), successor.name, nil))
	if c.run(3 * time.Second); successor.hasSuspension(dead) {
		c.fail("it was suspended early")
	}
	if c.run(2 * time.Second); !successor.hasSuspension(dead) {
		c.fail("the pause was added to the wait")
	}
}

func TestPongThatWaitedOutAPauseDoesNotPutOffASuspension(t *testing.T) {
	c, master, rest := servingCell(t, 5, suspendingAfter(15*time.Second))
	dead, paused, successor := rest[0], rest[1], rest[2]
	dead.pause(400 * time.Millisecond)
	c.run(300 * time.Millisecond)
	paused.pause(9 * time.Second)
	c.run(200 * time.Millisecond)
	dead.crash()
	c.run(11 * time.Second)
	c.check(master.node.HandOver(master.clock(), successor.name, nil))
	if c.run(3 * time.Second); successor.hasSuspension(dead) {
		c.fail("it was suspended early")
	}
	if c.run(3 * time.Second); !successor.hasSuspension(dead) {
		c.fail("the pause was added to the wait")
	}
}
