package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestOnlyAProxysNewestLinkIsServed(t *testing.T) {
	for _, number := range []uint64{1, 3} { // of the claim that arrives second
		c := newCell(t)
		m := c.awaitMaster()
		c.run(100 * time.Millisecond)
		m.node.LinkUp(c.now, link+1)
		m.node.FromProxy(c.now, link+1, &pb.Uplink{Claim: &pb.LinkClaim{Proxy: 7, Number: 2, Via: "x"}})
		m.node.FromProxy(c.now, link, &pb.Uplink{Claim: &pb.LinkClaim{Proxy: 7, Number: number}})
		served, detail := m.answersKeepAlive(m.epoch()), m.node.Status(c.now).Detail
		if served != (number == 3) || strings.Contains(detail, "through x") == served {
			t.Errorf("the link with claim %d is served: %v; the status says %q", number, served, detail)
		}
	}
}

// A link may drop large packets only on their way to the proxy.
func TestAPongIsPaddedLikeItsPing(t *testing.T) {
	c := newCell(t)
	m := c.awaitMaster()
	for sent, want := range map[int]int{0: 0, pb.MaxPingPadding: pb.MaxPingPadding, 1 << 20: pb.MaxPingPadding} {
		m.pongs = nil
		m.node.FromProxy(c.now, link, &pb.Uplink{Ping: true, Padding: make([]byte, sent)})
		if len(m.pongs) != 1 || len(m.pongs[0].Padding) != want {
			t.Errorf("a ping of %d bytes did not get one pong of %d", sent, want)
		}
	}
}

func TestATunnelLeadsOnlyFromAFollowerToItsMaster(t *testing.T) {
	c := newCell(t)
	m := c.awaitMaster()
	c.run(100 * time.Millisecond)
	for _, from := range c.replicas {
		for _, to := range []string{"a", "b", "c", "stranger", ""} {
			if got := from.node.TunnelTo(c.now, to); (got != nil) != (from != m && to == m.name) {
				t.Errorf("with %s as master, a tunnel from %s to %q leads to %v", m.name, from.name, to, got)
			}
		}
	}
}

func TestAFollowerThatIsCutOffTunnelsThroughAnother(t *testing.T) {
	c := newCell(t)
	m := c.awaitMaster()
	c.run(time.Second)
	followers := slices.DeleteFunc(slices.Clone(c.replicas), func(r *replica) bool { return r == m })
	cutOff, other := followers[0], followers[1]
	c.network = func(msg *pb.PeerMessage) *pb.PeerMessage {
		if msg.From != other.name && msg.To != other.name {
			return nil
		}
		return msg
	}
	c.run(time.Second)
	if via := cutOff.node.TunnelVia(c.now, m.name); via.GetName() != other.name || cutOff.node.TunnelTo(c.now, m.name) != nil {
		t.Errorf("its tunnels go through %v", via)
	}
	if other.node.TunnelVia(c.now, m.name) != nil || cutOff.node.TunnelVia(c.now, other.name) != nil {
		t.Error("a tunnel takes a needless step, or leads to a follower")
	}
	other.paused = true
	if c.run(1100 * time.Millisecond); cutOff.node.TunnelVia(c.now, m.name) != nil {
		t.Error("it still believes in a master that nobody has lately heard")
	}
}

func TestConsensusDoesNotWaitWhileAMastersLinksChange(t *testing.T) {
	c := newCell(t)
	m := c.awaitMaster()
	for _, change := range []func(){
		func() { m.node.LinkUp(c.now, link+1) },
		func() { m.node.MarkStandalone(link + 1) },
		func() { m.node.LinkDown(link + 1) },
	} {
		wasUnlocked := false
		m.whileUnlocked = func() { wasUnlocked = true }
		if change(); !wasUnlocked {
			t.Error("the shards were stopped under the lock")
		}
	}
}
