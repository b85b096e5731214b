package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/test/knownbug"
)

func TestKnownIssueFollowerWithAHungDiskStaysReady(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	hung := rest[0]
	hung.syncTime = forever
	c.write(master, 1)
	c.run(30 * time.Second)
	knownbug.Expect(t, func() error {
		if s := hung.status(); s.Role.IsReady() {
			return fmt.Errorf("after 30 s it is a %s, and says %q", s.Role, s.Detail)
		}
		return nil
	})
}

func TestKnownIssueVotersThatCannotHearEachOtherCountAsSpare(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	for _, east := range rest[:2] {
		for _, west := range rest[2:] {
			c.blocked[[2]string{east.name, west.name}] = true
			c.blocked[[2]string{west.name, east.name}] = true
		}
	}
	c.run(10 * time.Second)
	spare := master.status().Spare
	master.crash()
	knownbug.Expect(t, func() error {
		if spare > 0 && !c.within(10*time.Second, c.hasMaster) {
			return fmt.Errorf("%d were said to be spare, but one failure stopped the cell", spare)
		}
		return nil
	})
}
