package replica_test

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func TestAFollowerCarriesOnlySoManyTunnels(t *testing.T) {
	cell, err := testcell.Start(3, replica.Config{ElectionTimeout: 2 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	defer cell.Close()
	status, err := cell.AwaitHealthy()
	if err != nil {
		t.Fatal(err)
	}
	members := cell.Configs[0].Members
	i := slices.IndexFunc(members, func(m replica.Member) bool { return m.Name == status.Master })
	master, follower := members[i], members[(i+1)%len(members)]
	caller := wire.Caller{Dial: wire.DialerFrom(nil), Cell: status.Cell}
	caller.Dial = caller.Tunnel(&pb.Address{Name: follower.Name, Addr: follower.Addr}, master.Name)

	var open []net.Conn
	opens := func() bool {
		nc, err := caller.Link(t.Context(), &pb.Address{Name: master.Name})
		if err == nil {
			open = append(open, nc)
			t.Cleanup(func() { nc.Close() })
		}
		return err == nil
	}
	fill := func() {
		for deadline := time.Now().Add(testcell.Timeout); len(open) < replica.MaxTunnels; {
			if !opens() && time.Now().After(deadline) {
				t.Fatalf("only %d tunnels could be opened", len(open))
			}
		}
	}
	fill()
	if opens() {
		t.Fatal("one tunnel too many was opened")
	}
	open[0].Close()
	open = open[1:]
	fill()
}
