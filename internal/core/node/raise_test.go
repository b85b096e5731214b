package node_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/pb"
)

// raiseAfter is for how long the replicas of a test's cell hold the version back.
const raiseAfter = 20 * time.Second

func (r *replica) wantInDetail(want string) {
	r.t.Helper()
	if detail := r.node.Status(r.now).Detail; !strings.Contains(detail, want) {
		r.t.Errorf("its status says %q, and not %q", detail, want)
	}
}

func TestVersionRisesByItselfHoweverOftenTheMasterChanges(t *testing.T) {
	c, rs, next := upgradedCell(t)
	c.run(3 * time.Second)
	rs[0].wantInDetail("version rises")
	for time.Duration(c.now) < raiseAfter+5*time.Second {
		if time.Duration(c.now) < raiseAfter {
			c.wantVersion(next - 1)
		}
		c.awaitMaster().administer(&pb.AdminRequest{HandOver: new("")})
		c.run(time.Second)
	}
	c.wantVersion(next)
}

func TestOneMemberKeepsTheVersionFromRisingByItself(t *testing.T) {
	for says, edit := range map[string]func(*pb.PeerDigest) bool{
		"supports cell version": func(d *pb.PeerDigest) bool { d.Program.NewestVersion--; return true },
		"version rises":         func(d *pb.PeerDigest) bool { d.HoldsVersionFor = int64(time.Second); return true },
		"holds the cell":        func(d *pb.PeerDigest) bool { d.HoldsVersionFor = int64(node.RaiseNever); return true },
	} {
		t.Run(says, func(t *testing.T) {
			c, rs, next := upgradedCell(t)
			c.editDigests(func(m *pb.PeerMessage) bool { return m.From != rs[2].name || edit(m.Digest) })
			c.run(raiseAfter + 5*time.Second)
			c.wantVersion(next - 1)
			rs[0].wantInDetail(says)
			c.network = nil
			c.run(5 * time.Second)
			c.wantVersion(next)
		})
	}
}

// It may be on its way back to the older release.
func TestMemberThatHasStoppedKeepsTheVersionFromRisingByItself(t *testing.T) {
	c, rs, next := upgradedCell(t)
	c.holdVersion(rs[1])
	c.run(raiseAfter)
	rs[2].paused = true
	c.run(3 * time.Second)
	c.network = nil
	c.run(5 * time.Second)
	c.wantVersion(next - 1)
	rs[0].wantInDetail("waiting to hear from " + rs[2].name)
}

func TestOperatorRaisesAVersionThatIsHeld(t *testing.T) {
	c, rs, next := upgradedCell(t)
	c.holdVersion(rs[1])
	if err := rs[0].raise(next); err != nil {
		t.Error(err)
	}
	c.wantVersion(next)
}

func (c *cell) holdVersion(by *replica) {
	c.editDigests(func(m *pb.PeerMessage) bool {
		if m.From == by.name {
			m.Digest.HoldsVersionFor = int64(node.RaiseNever)
		}
		return true
	})
}
