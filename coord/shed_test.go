package coord_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/coord"
	"github.com/tallowmere/bastion/election"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// dialOverloaded reaches a server as if through a proxy whose queue keeps growing, which sheds every change that allows it.
func dialOverloaded(ctx context.Context, addr string) (net.Conn, error) {
	server, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	theirs, client := net.Pipe()
	var writing sync.Mutex
	toClient := func(m pb.Message) error {
		writing.Lock()
		defer writing.Unlock()
		return wire.WriteMessage(client, m)
	}
	shed := func(r *pb.Request) bool {
		reply := &pb.Reply{Id: r.Id, Error: &pb.Error{Code: pb.Code_OVERLOADED, Shed: true}}
		return r.MayShed && toClient(&pb.ServerFrame{Replies: []*pb.Reply{reply}}) == nil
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
		for m := pb.Message(&pb.Welcome{}); wire.ReadMessage(server, m) == nil && toClient(m) == nil; {
			m = new(pb.ServerFrame)
		}
	}()
	return theirs, nil
}

func TestRecipesWaitTheirTurnInAnOverload(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	expect.That(coord.Queue{Client: cell.Dial(), Dir: "/queue"}.Put(cell.Context(), nil)).OK(t)
	c := expect.That(bastion.Dial(cell.Context(), cell.Addrs(), bastion.WithDialer(dialOverloaded))).OK(t)
	defer c.Close()
	ctx := t.Context() // which has no deadline
	_, err := c.Write(ctx, "/plain", nil)
	expect.Is(t, err, bastion.ErrOverloaded)

	for name, use := range map[string]func() error{
		"an election": func() error {
			return election.Lead(ctx, c, "/election", "address", func(context.Context, bastion.Sequencer) error { return nil })
		},
		"a barrier": func() error { return coord.Barrier{Client: c, Dir: "/barrier", Parties: 1}.Wait(ctx, "party", 1) },
		"a semaphore": func() error {
			_, err := coord.Semaphore{Client: c, Dir: "/semaphore", Limit: 1}.Acquire(ctx)
			return err
		},
		"a consumer": func() error {
			item := expect.That(coord.Queue{Client: c, Dir: "/queue"}.Take(ctx)).OK(t)
			return item.Done(cell.Context(), bastion.OpWrite("/result", nil))
		},
	} {
		if err := use(); err != nil {
			t.Errorf("%s failed: %v", name, err)
		}
	}
}
