package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

const busyEntries = 200

// cellWithQuickDisks returns one in which no sync waits for another.
func cellWithQuickDisks(t *testing.T, size int) (*cell, *replica) {
	c, master, _ := servingCell(t, size)
	for _, r := range c.replicas {
		r.syncTime = 0
	}
	return c, master
}

// keepBusy has the master propose an entry each millisecond. It returns how many appends each follower was sent, in the order of their turns to campaign.
func (c *cell) keepBusy(master *replica) (appends []int) {
	members := master.node.log.position.members
	appends = make([]int, len(members)-1)
	c.intercept = func(msg *pb.PeerMessage) bool {
		if len(msg.Entries) > 0 {
			appends[members.votersBetween(master.as, msg.To)]++
		}
		return false
	}
	for range busyEntries {
		if !master.propose() {
			c.fail("the master takes no proposal")
		}
		c.run(time.Millisecond)
	}
	c.intercept = nil
	return appends
}

// inTurn returns the replica whose turn to campaign is the nth, from zero.
func (c *cell) inTurn(master *replica, n int) *replica {
	return c.replicas[(slices.Index(c.replicas, master)+1+n)%len(c.replicas)]
}

func TestOnlyTheFirstToCampaignAreSentEachEntryAtOnce(t *testing.T) {
	for _, size := range []int{3, 5} {
		c, master := cellWithQuickDisks(t, size)
		c.keepBusy(master)
		for turn, appends := range c.keepBusy(master) {
			if isNeeded := turn < size/2; isNeeded && appends < busyEntries || !isNeeded && appends > busyEntries/2 {
				c.fail("among %d, follower %d was sent %d appends for %d entries", size, turn, appends, busyEntries)
			}
		}
		c.run(spareGap + 5*time.Millisecond)
		for _, f := range master.node.leader.tracker.sorted() {
			if f.match != master.node.leader.last {
				c.fail("%s lacks the last entries", f.name)
			}
		}
	}
}

func TestNoFollowerIsSpareWhileANeededReplicaIsSlower(t *testing.T) {
	for what, fault := range map[string]func(c *cell, master *replica){
		"a follower is far":            func(c *cell, master *replica) { c.delays[c.inTurn(master, 0).as] = time.Millisecond },
		"a follower is dead":           func(c *cell, master *replica) { c.crash(c.inTurn(master, 1)) },
		"a follower's disk is stalled": func(c *cell, master *replica) { c.inTurn(master, 1).syncTime = time.Minute },
		"the master's disk is slow":    func(_ *cell, master *replica) { master.syncTime = 10 * time.Millisecond },
	} {
		c, master := cellWithQuickDisks(t, 5)
		c.keepBusy(master)
		fault(c, master)
		c.keepBusy(master) // in which it learns the new speeds
		if appends := c.keepBusy(master); min(appends[2], appends[3]) < busyEntries*9/10 {
			c.fail("%s, and the followers were sent %v appends for %d entries", what, appends, busyEntries)
		}
	}
}
