package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// bareMajorityCell has just a majority running besides its master. It returns the master, and those followers.
func bareMajorityCell(t *testing.T, seed uint64, size int) (*cell, *replica, []*replica) {
	c := newCell(t, seed, size)
	master := c.startAsShipped()
	rest := c.except(master)
	c.crash(rest[size/2+1:]...)
	c.run(4 * gapHalfLife) // so that the election timeout is at its shortest
	return c, master, rest[:size/2+1]
}

// killMasterBesideSlowDisk leaves a bare majority, of which one has a slow disk and too short a log to win.
func killMasterBesideSlowDisk(t *testing.T, seed uint64, size int, syncTime time.Duration) (c *cell, rest []*replica) {
	c, master, rest := bareMajorityCell(t, seed, size)
	slow := rest[int(seed)%len(rest)]
	slow.syncTime = syncTime
	c.withholdEntries(slow)
	c.write(master, 1)
	c.run(10 * time.Millisecond)
	master.kill()
	c.intercept = nil
	return c, rest
}

// The slow disk must finish what it is doing, and save one vote.
func TestElectionWaitsForAVoterWithASlowDisk(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		for _, syncTime := range []time.Duration{100 * time.Millisecond, 500 * time.Millisecond, 800 * time.Millisecond} {
			t.Run(fmt.Sprint(size, " at ", syncTime), func(t *testing.T) {
				for seed := range uint64(6) {
					c, rest := killMasterBesideSlowDisk(t, seed, size, syncTime)
					if !c.within(2*syncTime+DefaultElectionTimeout, leads(rest...)) {
						c.fail("seed %d elected nobody", seed)
					}
				}
			})
		}
	}
}

// The slow disk must save a vote, the successor's first entry and the change. The first and last may find it busy.
func TestChangeAfterAFailoverCostsFiveSlowSyncs(t *testing.T) {
	t.Parallel()
	const syncTime = 500 * time.Millisecond
	for seed := range uint64(6) {
		c, _ := killMasterBesideSlowDisk(t, seed, 3, syncTime)
		c.wantCommitsWithin(5*syncTime+DefaultElectionTimeout, 5*time.Second)
	}
}

func TestElectionDoesNotWaitForAVoterThatHasDied(t *testing.T) {
	t.Parallel()
	c, master, rest := shippedCell(t)
	late := rest[3]
	c.split(late)
	requests := c.hold(func(msg *pb.PeerMessage) bool { return msg.Kind == pb.PeerMessage_VOTE })
	master.kill()
	c.await("a candidate asks for votes", func() bool { return len(*requests) > 0 })
	c.except(master, late, c.replica((*requests)[0].From))[0].crash()
	c.intercept = nil
	for _, request := range *requests {
		if request.To != late.name {
			c.deliver(request)
		}
	}
	c.heal()
	c.wantSuccessor(master, time.Second, "")
}

func TestElectionWhoseRequestsAreLostIsHeldAgain(t *testing.T) {
	t.Parallel()
	c, master, _ := bareMajorityCell(t, 1, 3)
	lostTerm := master.node.self.term + 1
	c.hold(func(msg *pb.PeerMessage) bool { return msg.Kind == pb.PeerMessage_VOTE && msg.Term == lostTerm })
	master.kill()
	c.wantSuccessor(master, 3*time.Second, "")
}
