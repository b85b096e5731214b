package state

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

// If it did, a multiRead of more than stays in memory would never be of one moment.
func TestAReadOfWhatIsKnownDoesNotWaitForTheDisk(t *testing.T) {
	c := newZKCell(t)
	c.Contents.limits = ContentsLimits{Recent: 10}
	c.write(zkMake("/a", 0), zkSet("/a", make([]byte, 100_000)))
	c.save()
	c.Saved()
	for knownAt, want := range map[uint64]string{c.ZKRevision() - 1: "/zk/a", c.ZKRevision(): ""} {
		if got := c.ReadZK(c.Session(c.token), c.call(&pb.ZKOp{Kind: pb.ZKOp_GET_DATA, Path: "/a", KnownAt: knownAt}), func(string) *Fetch { return nil }); got.Spilled != want {
			t.Errorf("what was known at %d of %d gave %+v", knownAt, c.ZKRevision(), got)
		}
	}
}
