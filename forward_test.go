package bastion_test

import (
	"context"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// A tappedConn copies what is written to it.
type tappedConn struct {
	net.Conn
	tap io.Writer
}

func (c tappedConn) Write(data []byte) (int, error) {
	_, _ = c.tap.Write(data) // its reader may have seen enough
	return c.Conn.Write(data)
}

// The HTTP address makes its callers' changes in this way. With no deadline, none could be refused in time.
func TestAForwardedChangeHasItsContextsDeadline(t *testing.T) {
	timeouts := make(chan time.Duration, 1)
	overhear := func(tap net.Conn) {
		defer tap.Close()
		conn := wire.NewConn(tap, wire.ClientLimits)
		defer conn.Close()
		for err := conn.Receive(&pb.Hello{}); err == nil; {
			f := &pb.ClientFrame{}
			err = conn.Receive(f)
			isOurs := func(r *pb.Request) bool { return len(r.Change.GetTxn().GetOps()) == 2 }
			if i := slices.IndexFunc(f.Requests, isOurs); i >= 0 && len(timeouts) == 0 {
				timeouts <- time.Duration(f.Requests[i].Timeout)
			}
		}
	}
	ctx, c, dir := dial(t, bastion.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		server, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil {
			return nil, err
		}
		near, far := net.Pipe()
		t.Cleanup(func() { near.Close() })
		go overhear(far)
		return tappedConn{server, near}, nil
	}))
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	txn := &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: dir + "/a", Parents: true}, {Kind: pb.Op_WRITE, Path: dir + "/b"}}}
	_, err := wire.Forward(ctx, c, &pb.Request{Change: &pb.Change{Txn: txn}})
	is(t, err, nil)
	select {
	case timeout := <-timeouts:
		if timeout <= 0 || timeout > time.Minute {
			t.Errorf("the proxy was told of a timeout of %v", timeout)
		}
	case <-ctx.Done():
		t.Error("the change was not overheard")
	}
}
