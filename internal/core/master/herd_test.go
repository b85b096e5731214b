package master_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

// The log is slow, and a bystander keeps one write in it. The herd offers about twice its share.
func TestAHerdWaitsAtTheProxyAndNothingIsDoneForThoseWhoGaveUp(t *testing.T) {
	const sessions, patience, ticksPerCommit = 200, 2 * time.Second, 10
	c := newTenants(t, sessions)
	c.logHeld = true
	var offered, inTime, late, shed int
	for i := range 500 {
		for s := range sessions * min(1, max(250-i, 0)) {
			deadline := c.now.Add(patience)
			offered++
			c.client(fmt.Sprint("m", s)).session.ChangeBy(c.now, deadline, txn(writeOp(fmt.Sprint("/mallory/", s), nil)).Txn, func(_ *pb.Reply, err error) {
				switch {
				case c.now > deadline:
					late++
				case errors.Is(err, session.ErrOverloaded):
					shed++
				case err == nil:
					inTime++
				}
			})
		}
		if i%ticksPerCommit == 0 {
			entries := c.log
			c.log = nil
			for _, entry := range entries {
				c.master.Applied(c.now, c.apply(entry))
			}
			c.send("a", txnIn(0, writeOp("/alice/f", nil)))
		}
		c.advance(tick)
	}
	if late > 0 || inTime+shed != offered || inTime < offered*2/5 {
		t.Errorf("of %d writes, %d were made in time, %d were shed, and %d were answered too late", offered, inTime, shed, late)
	}
}
