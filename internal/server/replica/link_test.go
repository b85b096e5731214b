package replica_test

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/expect"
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

// callByLink makes a call as a proxy would, and reports whether any fragment came before the reply.
func callByLink(t *testing.T, conn *wire.Conn, epoch uint64, call *pb.Call) (_ *pb.Reply, cut bool) {
	conn.Send(&pb.Uplink{Epoch: epoch, Reads: call.Request.Read != nil, Calls: []*pb.Call{call}}, false)
	for fragments := (&wire.Assembler{Conn: conn}); ; {
		d := &pb.Downlink{}
		err := conn.ReceiveWithin(testcell.Timeout, d)
		if len(d.Fragment) > 0 {
			whole, _ := fragments.Add(d.Fragment, d.LastFragment)
			cut, err = true, d.UnmarshalVT(whole)
		}
		if err != nil {
			t.Fatal(err)
		}
		if len(d.Replies) > 0 {
			return d.Replies[0].Reply, cut
		}
	}
}

func TestLargeBatchesGoInFragmentsOnlyToAProxyThatTakesThem(t *testing.T) {
	cell, err := testcell.Start(1, replica.Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer cell.Close()
	status := expect.That(cell.AwaitHealthy()).OK(t)
	member, caller := cell.Configs[0].Members[0], wire.Caller{Dial: wire.DialerFrom(nil), Cell: status.Cell}
	to := &pb.Address{Name: member.Name, Addr: member.Addr}
	newer, older := expect.That(caller.InterleavedLink(t.Context(), to)).OK(t), wire.NewConn(expect.That(caller.Link(t.Context(), to)).OK(t), wire.ServerLimits)
	defer newer.Close()
	defer older.Close()
	client := expect.That(bastion.Dial(t.Context(), cell.Addrs())).OK(t)
	defer client.Close()
	contents := bytes.Repeat([]byte("0123456"), 30_000)
	expect.That(client.Write(t.Context(), "/f", contents)).OK(t)

	for i, conn := range []*wire.Conn{newer, older} {
		open := &pb.Request{Id: 1, Open: &pb.Open{Nonce: uint64(1 + i), Principal: wire.Anonymous}}
		reply, _ := callByLink(t, conn, status.Epoch, &pb.Call{Request: open})
		read := &pb.Call{Session: pb.Token(reply.Opened.GetSecret(), wire.Anonymous), Request: &pb.Request{Id: 2, Read: &pb.Read{Name: "/f"}}}
		if reply, cut := callByLink(t, conn, status.Epoch, read); !bytes.Equal(reply.Answer.GetContents(), contents) || cut != (conn == newer) {
			t.Errorf("link %d: %d bytes came, with the error %v; in fragments: %v", i, len(reply.Answer.GetContents()), reply.Error, cut)
		}
	}
}
