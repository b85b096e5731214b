package state

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestNoWallClockHasANodeReapedEarly(t *testing.T) {
	for _, jump := range []time.Duration{time.Hour, -time.Minute} {
		c := newZKCellAt(t, AgeVersion)
		for _, path := range []string{"/idle", "/written", "/parent"} {
			op := zkMake(path, pb.ZKOp_PERSISTENT_WITH_TTL)
			op.Ttl = int64(emptyContainerLife)
			c.write(op)
		}
		c.write(zkMake("/parent/a", 0), zkMake("/emptied", pb.ZKOp_CONTAINER), zkMake("/emptied/a", 0), zkRemove("/emptied/a"))
		c.CountLives(0) // as a follower does
		c.wallClockError += jump
		if early := c.Reap(clock.Instant(20*time.Second), c.now.Add(jump)); early != nil {
			t.Fatalf("%v is too early", early)
		}
		c.now = c.now.Add(21 * time.Second)
		reap := c.Reap(clock.Instant(21*time.Second), c.now.Add(jump))
		c.write(zkSet("/written", nil), zkRemove("/parent/a"))
		c.wallClockError += jump
		since := c.Revision()
		c.log(reap)
		c.log(c.Reap(clock.Instant(21*time.Second), c.now))
		c.wantEvents(since, "DELETED /emptied, DELETED /idle, DELETED /parent")
	}
}

func TestRestartsNeitherLengthenNorShortenALife(t *testing.T) {
	for _, madeAt := range []uint32{AgeVersion - 1, AgeVersion} {
		c := newZKCellAt(t, madeAt)
		c.now = c.now.Add(time.Hour)
		op := zkMake("/idle", pb.ZKOp_PERSISTENT_WITH_TTL)
		op.Ttl = int64(emptyContainerLife)
		c.write(op, zkMake("/emptied", pb.ZKOp_CONTAINER), zkMake("/emptied/a", 0), zkRemove("/emptied/a"))
		c.version = AgeVersion
		for lived := time.Duration(0); lived <= 21*time.Second; lived += 3 * time.Second {
			c.write(zkSet("/", nil))
			c.State = c.reload(t)
			var want []string
			if lived > 20*time.Second {
				want = []string{testMount + "/emptied", testMount + "/idle"}
			}
			if got := c.Reap(0, c.now.Add(time.Hour)).GetReap(); !slices.Equal(got, want) {
				t.Fatalf("nodes of version %d: after %v it reaps %v", madeAt, lived, got)
			}
			c.now = c.now.Add(3 * time.Second)
		}
	}
}
