package diag_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/ops/diag"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// cells gives the id of the cell at each address. The others are down.
type cells map[string]uint64

// dial leads to a server that lists one session, whose number is its cell's id.
func (c cells) dial(_ context.Context, addr string) (net.Conn, error) { return c.dialSlow(addr, 0) }

// dialSlow is dial to a server that takes a while to greet.
func (c cells) dialSlow(addr string, greeting time.Duration) (net.Conn, error) {
	id := c[addr]
	if id == 0 {
		return nil, errors.New("connection refused")
	}
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		hello, welcome, f := &pb.Hello{}, &pb.Welcome{Cell: "prod", CellId: id}, &pb.ClientFrame{}
		if wire.ReadMessage(far, hello) != nil {
			return
		}
		time.Sleep(greeting)
		welcome.Error = wire.CheckCell(welcome, hello)
		if wire.WriteMessage(far, welcome) != nil || wire.ReadMessage(far, f) != nil || len(f.Requests) == 0 {
			return
		}
		_ = wire.WriteMessage(far, &pb.ServerFrame{Replies: []*pb.Reply{{ // the caller may have left
			Status:      &pb.CellStatus{Replicas: []*pb.ReplicaStatus{{Name: "r1"}}},
			Diagnostics: &pb.Diagnostics{Sessions: &pb.SessionPage{Sessions: []*pb.SessionSummary{{Id: id}}}},
		}}})
	}()
	return near, nil
}

func TestStrayAnswersNoQuestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		world := cells{"x:1": 2, "a:1": 1, "b:1": 1}
		c := &diag.Client{Addrs: []string{"x:1", "a:1", "b:1"}, Dial: world.dial}
		askedCell := func() (uint64, error) {
			defer c.Close()
			list, err := c.Sessions(t.Context(), 10*time.Second, "", 1)
			if err != nil {
				return 0, err
			}
			return list.Sessions[0].Id, nil
		}
		for range 3 { // each begins at another address
			if id, err := askedCell(); id != 1 {
				t.Fatalf("cell %d answered: %v", id, err)
			}
		}

		delete(world, "a:1")
		delete(world, "b:1")
		_, err := askedCell()
		expect.Is(t, err, bastion.ErrUnavailable)

		world["a:1"] = 1
		c = &diag.Client{Addrs: []string{"x:1", "a:1"}, Dial: world.dial} // a tie
		_, err = askedCell()
		expect.Is(t, err, bastion.ErrUnavailable)
	})
}

// askSlowServers puts a question, within the default timeout, to servers that take 1.5 s to greet, or are hung if so named.
func askSlowServers(t *testing.T, addrs string) (took time.Duration) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // for the servers to end
		cell := expect.That(address.ParseCell(addrs)).OK(t)
		c := &diag.Client{Addrs: cell.Addrs, Identity: cell.Identity, Dial: func(_ context.Context, addr string) (net.Conn, error) {
			if strings.HasPrefix(addr, "hung") {
				return cells{addr: 1}.dialSlow(addr, time.Minute)
			}
			return cells{addr: 1}.dialSlow(addr, 1500*time.Millisecond)
		}}
		defer c.Close()
		began := time.Now()
		if _, err := c.Sessions(t.Context(), 10*time.Second, "", 1); err != nil {
			t.Errorf("%s: %v", addrs, err)
		}
		took = time.Since(began)
	})
	return took
}

func TestQuestionIsAnsweredInTimeBySlowServers(t *testing.T) {
	for _, addrs := range []string{"a:1", "a:1,b:1,c:1", "a:1,b:1,c:1,d:1,e:1", "hung:1,hung:2,a:1,b:1,c:1"} {
		askSlowServers(t, addrs)
	}
}

func TestQuestionToACellByItsIDWaitsForNoHungServer(t *testing.T) {
	if took := askSlowServers(t, "0000000000000001@hung:1,hung:2,a:1"); took > 5*time.Second {
		t.Errorf("it was answered after %v", took)
	}
}
