package state

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestNoWallClockHasANodeReapedEarly(t *testing.T) {
	for _, jump := range []time.Duration{time.Hour, -time.Minute} {
		c := newZKCell(t)
		c.meta.raiseVersion(ReapByRevisionVersion)
		c.meta.reseal()
		for _, path := range []string{"/idle", "/written", "/parent"} {
			op := zkMake(path, pb.ZKOp_PERSISTENT_WITH_TTL)
			op.Ttl = int64(emptyContainerLife)
			c.write(op)
		}
		c.write(zkMake("/parent/a", 0), zkMake("/emptied", pb.ZKOp_CONTAINER), zkMake("/emptied/a", 0), zkRemove("/emptied/a"))
		c.CountLives(0) // as a follower does
		c.now = c.now.Add(jump)
		if early := c.Reap(clock.Instant(20*time.Second), c.now); early != nil {
			t.Fatalf("%v is too early", early)
		}
		reap := c.Reap(clock.Instant(21*time.Second), c.now)
		c.write(zkSet("/written", nil), zkRemove("/parent/a"))
		c.now = c.now.Add(jump)
		since := c.Revision()
		c.log(reap)
		c.log(c.Reap(clock.Instant(21*time.Second), c.now))
		c.wantEvents(since, "DELETED /emptied, DELETED /idle, DELETED /parent")
	}
}
