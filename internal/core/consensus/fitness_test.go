package consensus

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

const slowDelay = 30 * time.Millisecond

// deposeAsSlow delays what a master sends, and returns its successor.
func (c *cell) deposeAsSlow(master *replica) *replica {
	c.t.Helper()
	c.delays[master.name] = slowDelay
	return c.wantSuccessor(master, 2*time.Second, "more slowly")
}

func TestSlowMasterResignsIfItsPredecessorsAreStillSlow(t *testing.T) {
	t.Parallel()
	for _, size := range []int{5, 7} {
		c, master, _ := quietCell(t, size)
		for range size / 2 {
			master = c.deposeAsSlow(master)
		}
		c.wantNoElection(3 * time.Second)
	}
}

func TestSlowMasterResignsIfItsPredecessorHasDied(t *testing.T) {
	t.Parallel()
	c, first, _ := quietCell(t, 5)
	second := c.deposeAsSlow(first)
	first.crash()
	c.deposeAsSlow(second)
}

func TestProbationEndsThoughSomePingsAreLate(t *testing.T) {
	t.Parallel()
	c, first, _ := quietCell(t, 5)
	second := c.deposeAsSlow(first)
	clear(c.delays)
	for range 4 {
		c.delays[second.name] = 10 * time.Millisecond
		c.wantNoElection(pingEvery / 2)
		clear(c.delays)
		c.wantNoElection(time.Second/2 + pingEvery/4)
	}
	c.deposeAsSlow(second)
}

// What a flood has put in a link's queue keeps a master slow for a while after it has gone.
func TestSlownessThatFollowsTheMasterAndLingersMovesItOnlyThroughAMinority(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		size    int
		lingers time.Duration
		most    uint64
	}{
		{5, 800 * time.Millisecond, 1},
		{5, 1500 * time.Millisecond, 2},
		{5, 5 * time.Second, 2},
	} {
		t.Run(fmt.Sprint(test.size, "/", test.lingers), func(t *testing.T) {
			c, master, _ := quietCell(t, test.size)
			term, slowUntil := master.node.self.term, map[string]time.Duration{}
			c.within(8*time.Second, func() bool {
				if m := c.latestMaster(); m != nil {
					master, slowUntil[m.name] = m, c.now+test.lingers
				}
				clear(c.delays)
				for name, until := range slowUntil {
					if c.now < until {
						c.delays[name] = slowDelay
					}
				}
				return false
			})
			if moves := master.node.self.term - term; moves == 0 || moves > test.most {
				c.fail("the mastership moved %d times", moves)
			}
		})
	}
}

// On a link that is full, each connection stalls and goes on at times of its own.
func TestComplaintsThatArriveAtDifferentTimesAddUp(t *testing.T) {
	t.Parallel()
	const period = 800 * time.Millisecond
	c, master, rest := quietCell(t, 5)
	c.intercept = func(m *pb.PeerMessage) bool {
		if m.To != master.name {
			return false
		}
		phase := period / 4 * time.Duration(slices.Index(rest, c.replica(m.From)))
		c.after(period-(c.now+phase)%period, func() { c.deliver(m) })
		return true
	}
	c.wantSuccessor(master, 3*time.Second, "more slowly")
}

// Only the replies to heartbeats carry complaints. One follower is down, so all the rest must count.
func TestFollowerWhoseComplaintIsStuckCountsThoughItsEntriesAreAcknowledged(t *testing.T) {
	t.Parallel()
	c, master, rest := quietCell(t, 5)
	rest[0].crash()
	c.intercept = pathFaults{{rest[1].name, master.name, ControlConnection}: forever}.intercept(c)
	c.dropLarge(rest, []*replica{master})
	c.wantSuccessor(master, 3*time.Second, "calls of real size")
}

// The followers see just what they would if the load were the cause.
func TestKnownIssueSlowMasterStaysIfItsPredecessorHasJustRecovered(t *testing.T) {
	t.Parallel()
	c, first, _ := quietCell(t, 5)
	second := c.deposeAsSlow(first)
	c.delays[first.name], c.delays[second.name] = 0, slowDelay
	knownbug.Expect(t, func() error {
		if !c.within(5*time.Second, func() bool { return second.node.leader == nil }) {
			return errors.New("it is still master after 5 s")
		}
		return nil
	})
}

// A full link into the master also holds up TCP's acknowledgements, so its heartbeats to each follower stall now and then.
func TestSlowMasterResignsThoughItsHeartbeatsStallInTurn(t *testing.T) {
	t.Parallel()
	const stall = DefaultElectionTimeout + 30*time.Millisecond
	c, first, _ := quietCell(t, 5)
	second := c.deposeAsSlow(first)
	sound := c.except(first, second)
	c.delays[second.name] = slowDelay
	c.intercept = func(msg *pb.PeerMessage) bool {
		stalled := sound[int(c.now/stall)%len(sound)]
		return msg.From == second.name && msg.To == stalled.name
	}
	c.wantSuccessor(second, 3*time.Second, "more slowly")
}

// Each pause ends the probation, so every burst is a first offence.
func TestKnownIssueBurstsOfLoadMoveTheMastershipEachTime(t *testing.T) {
	t.Parallel()
	const bursts = 3
	c, _, _ := quietCell(t, 5)
	var moves uint64
	for range bursts {
		moves += c.slowEachMaster(1500*time.Millisecond, pingEvery)
		c.wantNoElection(6 * time.Second)
	}
	knownbug.Expect(t, func() error {
		if moves > 1 {
			return fmt.Errorf("%d bursts moved the mastership %d times", bursts, moves)
		}
		return nil
	})
}

// Beside a predecessor that is still slow, a slow master is no slower than a majority, and passes for well.
func TestKnownIssueSlownessThatLingersGoesRoundACellOfThree(t *testing.T) {
	t.Parallel()
	c, _, _ := quietCell(t, 3)
	moves := c.slowEachMaster(20*time.Second, 5*time.Second)
	knownbug.Expect(t, func() error {
		if moves > 1 {
			return fmt.Errorf("the mastership moved %d times in 20 s", moves)
		}
		return nil
	})
}

// slowEachMaster is a load that slows whichever replica is master, and lingers there. It returns how many terms passed.
func (c *cell) slowEachMaster(period, lingers time.Duration) uint64 {
	master := c.latestMaster()
	term, slowUntil := master.node.self.term, map[string]time.Duration{}
	c.within(period, func() bool {
		if m := c.latestMaster(); m != nil {
			master, slowUntil[m.name] = m, c.now+lingers
		}
		clear(c.delays)
		for name, until := range slowUntil {
			if c.now < until {
				c.delays[name] = slowDelay
			}
		}
		return false
	})
	clear(c.delays)
	return master.node.self.term - term
}
