package node_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestCellOfThreeTakesTwoMoreMembers(t *testing.T) {
	c, rs := settledCell(t, 3)
	c.network = func(m *pb.PeerMessage) *pb.PeerMessage {
		if m.To > "c" {
			return nil
		}
		return m
	}
	for _, name := range []string{"d", "e"} {
		if err := rs[0].node.AddMember(c.now, name, name+":1", consensus.ImagesMayExist); err != nil {
			t.Fatal(err)
		}
		c.run(time.Second)
	}
}

type expectingWarnings struct{ *replica }

func (expectingWarnings) Warn(string) {}

func TestDisksExpireByTheTimeOfDay(t *testing.T) {
	c := newCell(t)
	members := []consensus.Member{{Name: "a", Addr: "a:1"}, {Name: "b", Addr: "b:1"}, {Name: "c", Addr: "c:1"}}
	for i, r := range c.replicas {
		founding, err := consensus.FoundOptions{Date: time.Now().AddDate(0, 0, -8)}.Found(members, r.name, uint64(i), 0)
		if err != nil {
			t.Fatal(err)
		}
		cfg := node.Config{Consensus: consensus.Config{Name: r.name, Seed: uint64(i)}, Leases: &pb.Leases{}, TimeOfDay: time.Now}
		if r.node, err = node.New(c.now, cfg, consensus.Disk{Position: founding}, r.state, expectingWarnings{r}); err != nil {
			t.Fatal(err)
		}
	}
	c.run(2 * time.Second)
	if n := c.replicas[0].node; !n.Metrics(c.now).AwaitsVouch || !strings.Contains(n.Status(c.now).Detail, "over a week ago") {
		t.Errorf("its status is %v", n.Status(c.now))
	}
}

// It may be a learner that missed its removal, and sends nothing else.
func TestDigestOfAFormerMemberIsRefused(t *testing.T) {
	c, rs := settledCell(t, 3)
	master := rs[0].node
	master.FromPeer(c.now, &pb.PeerMessage{Cell: master.Cell(), From: "d", FromId: 1, FromRun: 1, To: rs[0].name, Digest: &pb.PeerDigest{Index: 2}})
	if refusals := master.Status(c.now).Refusals; len(refusals) != 1 || !strings.Contains(refusals[0], "a member that was removed") {
		t.Errorf("its refusals are %q", refusals)
	}
}
