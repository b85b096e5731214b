package consensus

import (
	"testing"
	"time"
)

func TestElectionEndsSoonAfterAStallOfEveryDisk(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		c := newCell(t, seed, 3)
		master := c.startAsShipped()
		master.crash()
		for _, r := range c.except(master) {
			r.syncTime = forever
		}
		c.run(2 * time.Second)
		for _, r := range c.except(master) {
			r.syncTime = master.syncTime
		}
		if !c.within(5*time.Second, c.hasMaster) {
			c.fail("seed %d: no master serves, 5 s after the disks came back", seed)
		}
	}
}
