package replica_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// The test never closes the first link, as a proxy cannot whose machine has vanished.
func TestAReplicaClosesALinkThatItsProxyHasReplaced(t *testing.T) {
	cell, err := testcell.Start(1, replica.Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer cell.Close()
	status, err := cell.AwaitHealthy()
	if err != nil {
		t.Fatal(err)
	}
	member, caller := cell.Configs[0].Members[0], wire.Caller{Dial: wire.DialerFrom(nil), Cell: status.Cell}
	var links []*wire.Conn
	for number := range uint64(2) {
		nc, err := caller.Link(t.Context(), &pb.Address{Name: member.Name, Addr: member.Addr})
		if err != nil {
			t.Fatal(err)
		}
		conn := wire.NewConn(nc, wire.ServerLimits)
		defer conn.Close()
		conn.Send(&pb.Uplink{Claim: &pb.LinkClaim{Proxy: 7, Number: number + 1}}, true)
		links = append(links, conn)
	}
	for err == nil {
		err = links[0].ReceiveWithin(testcell.Timeout, &pb.Downlink{})
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the link that was replaced is still open")
	}
	links[1].Send(&pb.Uplink{Ping: true}, true)
	for d := (&pb.Downlink{}); !d.Pong; {
		if err := links[1].ReceiveWithin(time.Minute, d); err != nil {
			t.Fatalf("the link in use: %v", err)
		}
	}
}
