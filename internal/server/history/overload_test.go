package history_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
)

// A shedder stands before a server as an overloaded proxy would, and refuses so many changes.
type shedder struct{ left atomic.Int32 }

func (s *shedder) dial(ctx context.Context, addr string) (net.Conn, error) {
	server, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	theirs, client := net.Pipe()
	var writing sync.Mutex
	shed := func(r *pb.Request) bool {
		writing.Lock()
		defer writing.Unlock()
		reply := &pb.Reply{Id: r.Id, Error: &pb.Error{Code: pb.Code_OVERLOADED, Shed: true}}
		return r.MayShed && s.left.Add(-1) >= 0 && wire.WriteMessage(client, &pb.ServerFrame{Replies: []*pb.Reply{reply}}) == nil
	}
	go func() {
		defer server.Close()
		for m := pb.Message(&pb.Hello{}); wire.ReadMessage(client, m) == nil; m = new(pb.ClientFrame) {
			if f, ok := m.(*pb.ClientFrame); ok {
				f.Requests = slices.DeleteFunc(f.Requests, shed)
			}
			if wire.WriteMessage(server, m) != nil {
				return
			}
		}
	}()
	go func() {
		defer client.Close()
		for size := uint32(0); binary.Read(server, binary.BigEndian, &size) == nil; {
			writing.Lock()
			_ = binary.Write(client, binary.BigEndian, size)
			_, _ = io.CopyN(client, server, int64(size)) // a failure ends the other loop, which closes the server
			writing.Unlock()
		}
	}()
	return theirs, nil
}

func TestAnOverloadRefusesARevertOnlyBeforeItHasBegun(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	writeAll := func(data string) (revision uint64) {
		for i := range 3 {
			var ops []bastion.Op
			for j := range 100 {
				ops = append(ops, write(fmt.Sprintf("/big/%d/f%d", i, j), data))
			}
			revision = c.do(ops...)
		}
		return revision
	}
	good, want := writeAll("good"), c.describe("/big")
	writeAll("bad")
	bad := c.describe("/big")

	var proxy shedder
	client := c.dial(c.Addrs(), bastion.WithPrincipal("root", true), bastion.WithDialer(proxy.dial))
	plan, err := client.PlanRevert(c.ctx, "/big", good)
	if is(t, err, nil); plan.Transactions() < 2 {
		t.Fatalf("%d transactions", plan.Transactions())
	}
	ctx := t.Context() // which has no deadline
	proxy.left.Store(1)
	_, err = client.Revert(ctx, plan)
	if is(t, err, bastion.ErrOverloaded); c.describe("/big") != bad {
		t.Fatal("a revert that was refused has changed files")
	}
	_, err = client.Revert(ctx, plan, bastion.WithProgress(func(int) {
		if c.describe("/big") != bad {
			proxy.left.Store(2)
		}
	}))
	if is(t, err, nil); c.describe("/big") != want {
		t.Error("it is not as it was")
	}
}
