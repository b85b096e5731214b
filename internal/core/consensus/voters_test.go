package consensus

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// add adds a replica, and waits for as long as the operator's command would.
func (c *cell) add(master *replica) *replica {
	c.t.Helper()
	r := c.addReplica()
	r.start()
	c.check(master.node.AddMember(master.clock(), r.name, r.addr(), c.images))
	c.awaitJoining(master, r)
	return r
}

// awaitJoining repeats the operator's word, if he gives it, as his command does.
func (c *cell) awaitJoining(master, r *replica) {
	c.t.Helper()
	c.await(r.name+" has joined", func() bool {
		if c.images == ImagesDestroyed {
			_ = master.node.AddMember(master.clock(), r.name, r.addr(), c.images) // it is often busy
		}
		return master.node.HasJoined(master.clock(), r.name)
	})
}

func (c *cell) wantVoters(master *replica, want int) {
	c.t.Helper()
	c.run(2 * timeout)
	if members := master.store.at.members; members.voters() != want {
		c.fail("the members are %v, want %d voters", members, want)
	}
}

func TestVoterIsNotRemovedWithNobodyInItsPlace(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		c, master, _ := servingCell(t, size)
		for _, r := range c.replicas {
			if err := master.node.RemoveMember(master.clock(), ImagesMayExist, r.name); err == nil || !strings.Contains(err.Error(), "add the new replica first") {
				c.fail("removing %s of %d got %v", r.name, size, err)
			}
		}
		c.wantVoters(master, size)
	}
}

// Every replica loses power at some moment of a swap, and a minority lose their disks. Those may be any
// that stay, the newcomer or the one that leaves.
func TestCellSurvivesADiskThatIsLostDuringARemoval(t *testing.T) {
	for _, size := range []int{3, 5} {
		for first := range size + 1 {
			for delay := time.Duration(0); delay <= 36*time.Millisecond; delay += 2 * time.Millisecond {
				t.Run(fmt.Sprint(size, first, delay), func(t *testing.T) {
					c, master, rest := servingCell(t, size)
					c.add(master)
					c.check(master.node.RemoveMember(master.clock(), ImagesMayExist, rest[0].name))
					master.more = true
					c.run(delay)
					c.crash(c.replicas...)
					for i := range size / 2 {
						c.replicas[(first+i)%(size+1)].restartWith(image{})
					}
					c.start(c.replicas...)
					c.check(c.checkServes())
				})
			}
		}
	}
}

// The newcomer's disk is lost before the swap, while that cannot commit, and after it.
func TestCellSurvivesTheLossOfANewcomerThatReplacesADeadMember(t *testing.T) {
	for _, when := range []string{"before", "during", "after"} {
		t.Run(when, func(t *testing.T) {
			c, master, rest := servingCell(t, 3)
			rest[0].crash()
			newcomer := c.add(master)
			if when != "before" {
				c.proposeRemoval(master, rest[0])
			}
			if when == "during" {
				c.intercept = func(m *pb.PeerMessage) bool { return m.Kind == pb.PeerMessage_APPEND_REPLY }
			}
			c.run(50 * time.Millisecond)
			newcomer.restartWith(image{})
			c.run(10 * timeout)
			c.intercept = nil
			c.check(c.checkServes())
			c.await("the newcomer is repaired", newcomer.proven)
		})
	}
}

func TestVoterIsNotSwappedForALearnerThatIsNotReady(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	learner := c.add(master)
	learner.crash()
	c.run(2 * timeout)
	if err := master.node.RemoveMember(master.clock(), ImagesMayExist, rest[0].name); !errors.Is(err, ErrLearnerNotReady) {
		c.fail("got %v", err)
	}
	c.remove(master, learner)
	c.wantVoters(master, 3)
}

// Each of these learners answers, is proven, and has the whole log.
func TestLearnerThatCouldNotServeGetsNoVote(t *testing.T) {
	for what, fault := range map[string]struct {
		begin func(c *cell, master, learner *replica)
		end   func(learner *replica)
	}{
		"its state is in doubt": {
			func(_ *cell, _, learner *replica) { learner.node.SetInDoubt(true) },
			func(learner *replica) { learner.node.SetInDoubt(false) },
		},
		"its disk is full": {
			func(_ *cell, _, learner *replica) { learner.node.SetDiskFull(true) },
			func(learner *replica) { learner.node.SetDiskFull(false) },
		},
		"its sync hangs": {
			func(c *cell, _, learner *replica) {
				learner.syncTime = forever
				c.run(1500 * time.Millisecond)
			},
			func(learner *replica) { learner.syncTime = time.Millisecond },
		},
		"its store is stuck": {
			func(c *cell, master, learner *replica) { c.fillLogs(master, learner) },
			func(learner *replica) { learner.noFlush = false },
		},
	} {
		t.Run(what, func(t *testing.T) {
			c, master, rest := cellThatFillsQuickly(t, 3)
			learner := c.addReplica()
			learner.cfg.LogBytes = master.cfg.LogBytes
			learner.start()
			c.check(master.node.AddMember(master.clock(), learner.name, learner.addr(), ImagesMayExist))
			hasJoined := func() bool { return master.node.HasJoined(master.clock(), learner.name) }
			c.await("it has joined", hasJoined)
			fault.begin(c, master, learner)
			c.run(timeout)
			if err := master.node.RemoveMember(master.clock(), ImagesMayExist, rest[0].name); !errors.Is(err, ErrLearnerNotReady) || hasJoined() {
				c.fail("the removal of a sound voter got %v", err)
			}
			fault.end(learner)
			c.await("it is ready again", hasJoined)
			c.remove(master, rest[0])
			c.wantVoters(master, 3)
		})
	}
}

// Only the reply to a heartbeat tells of a doubt, and a new master may have the learner's other replies first.
func TestNewMasterGivesNoVoteToALearnerWhoseHealthItHasNotHeard(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	learner := c.add(master)
	learner.node.SetInDoubt(true)
	c.intercept = func(m *pb.PeerMessage) bool {
		return m.From == learner.name && m.Kind == pb.PeerMessage_HEARTBEAT_REPLY
	}
	c.check(master.node.HandOver(master.clock(), rest[0].name, nil))
	c.await("there is a new master", rest[0].holdsLease)
	c.write(rest[0], 1)
	if err := rest[0].node.RemoveMember(rest[0].clock(), ImagesMayExist, rest[1].name); !errors.Is(err, ErrLearnerNotReady) {
		c.fail("got %v", err)
	}
}

func TestCellGrowsAndShrinksByTwo(t *testing.T) {
	c, master, _ := servingCell(t, 1)
	c.images = ImagesDestroyed
	for _, voters := range []int{1, 3, 3, 5} {
		c.add(master)
		c.wantVoters(master, voters)
	}
	rest := c.except(master)
	for _, names := range [][]string{{"b", "b"}, {"b", "nobody"}, {"b", "c", "d"}} {
		if master.node.RemoveMember(master.clock(), ImagesMayExist, names...) == nil {
			c.fail("removed %v", names)
		}
	}
	for i, voters := range []int{3, 1} {
		c.check(master.node.RemoveMember(master.clock(), ImagesDestroyed, rest[2*i].name, rest[2*i+1].name))
		c.wantVoters(master, voters)
	}
}

// The voter that stays with the master is down, so the two that are to leave are needed.
func TestCellDoesNotShrinkToTooFewThatAreUp(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	c.crash(rest[2:]...)
	c.run(2 * timeout)
	if err := master.node.RemoveMember(master.clock(), ImagesMayExist, rest[0].name, rest[1].name); err == nil || !strings.Contains(err.Error(), "too few") {
		c.fail("got %v", err)
	}
}

// The newcomer may miss the news that the swap is committed, and must then learn it from the one that has left.
func TestSoleVoterIsReplacedAndRestarts(t *testing.T) {
	for _, missesCommit := range []bool{false, true} {
		c, old, _ := servingCell(t, 1)
		newcomer := c.add(old)
		c.images = ImagesDestroyed
		c.proposeRemoval(old, old)
		swap := old.node.leader.changed
		c.intercept = func(m *pb.PeerMessage) bool { return missesCommit && fromMaster(m) && m.Commit >= swap }
		old.more = true
		c.await("the newcomer's term has begun", func() bool { return newcomer.node.leader != nil })
		c.intercept = nil
		c.await("the swap is durable", newcomer.node.MembersAreDurable)
		c.crash(c.replicas...)
		newcomer.start()
		c.check(c.checkServes())
	}
}

func TestEvenNumberOfVotersBecomesOdd(t *testing.T) {
	t.Run("an unfinished replacement that added first", func(t *testing.T) {
		c, master, rest := servingCell(t, 3, atVersionThree)
		c.joinAsOfOld(master)
		c.raiseVersion()
		c.remove(master, rest[0])
		c.wantVoters(master, 3)
	})
	t.Run("one that removed first", func(t *testing.T) {
		c, master, rest := servingCell(t, 3, atVersionThree)
		c.removeAsOfOld(master, rest[0])
		c.raiseVersion()
		c.add(master)
		c.wantVoters(master, 3)
	})
	t.Run("a dead member of four founders", func(t *testing.T) {
		c, master, rest := servingCell(t, 4)
		rest[0].crash()
		c.remove(master, rest[0])
		c.wantVoters(master, 3)
	})
}

// The operator stops a sole voter too soon, before its successor has heard that the swap is committed.
func TestSuccessorOfASoleVoterSaysWhomItAwaits(t *testing.T) {
	c, old, _ := servingCell(t, 1)
	newcomer := c.add(old)
	c.images = ImagesDestroyed
	c.proposeRemoval(old, old)
	swap := old.node.leader.changed
	c.intercept = func(m *pb.PeerMessage) bool { return fromMaster(m) && m.Commit >= swap }
	old.more = true
	c.await("the swap is committed", func() bool { return old.node.log.commit >= swap })
	old.crash()
	c.intercept = nil
	newcomer.awaitDetail("waiting for " + old.name)
	old.start()
	c.check(c.checkServes())
}

// The runbook adds and then removes. Here the newcomer votes at once, so the removal has no learner to swap in.
func TestCellFoundedWithAnEvenNumberReplacesEveryMember(t *testing.T) {
	for _, size := range []int{2, 4, 6} {
		c, master, rest := servingCell(t, size)
		c.images = ImagesDestroyed
		if size > 2 {
			rest[0].crash()
		}
		for _, old := range append(rest, master) {
			newcomer := c.add(master)
			if old == master {
				c.check(master.node.HandOver(master.clock(), newcomer.name, nil))
				master = c.settle()
			}
			c.remove(master, old)
			old.crash()
			c.wantVoters(master, size)
		}
		c.crash(c.replicas...)
		c.start(c.replicas[size:]...)
		c.settle()
	}
}

func TestCellFoundedWithFourTakesNoOtherEvenNumber(t *testing.T) {
	c, master, rest := servingCell(t, 4)
	c.add(master)
	c.add(master)
	c.remove(master, rest[0]) // the learner takes its place
	c.wantVoters(master, 5)
	c.check(master.node.RemoveMember(master.clock(), ImagesDestroyed, rest[1].name, rest[2].name))
	c.wantVoters(master, 3)
	if master.node.RemoveMember(master.clock(), ImagesMayExist, c.replicas[4].name) == nil {
		c.fail("it went from three voters to two")
	}
}

// Four voters bear one failure. So must each step of a replacement, whichever disk is lost in a power cut.
func TestCellOfFourSurvivesADiskThatIsLostDuringAReplacement(t *testing.T) {
	for lost := range 5 {
		for delay := time.Duration(0); delay <= 36*time.Millisecond; delay += 2 * time.Millisecond {
			t.Run(fmt.Sprint(lost, delay), func(t *testing.T) {
				c, master, rest := servingCell(t, 4)
				c.add(master)
				c.check(master.node.RemoveMember(master.clock(), ImagesMayExist, rest[0].name))
				master.more = true
				c.run(delay)
				c.crash(c.replicas...)
				c.replicas[lost].restartWith(image{})
				c.start(c.replicas...)
				c.check(c.checkServes())
			})
		}
	}
}
