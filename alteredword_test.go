package bastion_test

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// A badProxy alters one frame for its client, as bad memory would: before the frame gets its checksum.
type badProxy struct {
	alter atomic.Pointer[func(*pb.ServerFrame) bool] // nil once it has reported true
}

func (p *badProxy) dial(ctx context.Context, addr string) (net.Conn, error) {
	server, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	client, near := net.Pipe()
	go func() {
		defer server.Close()
		_, _ = io.Copy(server, near)
	}()
	go p.carry(near, server)
	return client, nil
}

func (p *badProxy) carry(to, from net.Conn) {
	const checksumLen = 13
	defer to.Close()
	var m pb.Message = &pb.Welcome{}
	for size := uint32(0); binary.Read(from, binary.BigEndian, &size) == nil; m = new(pb.ServerFrame) {
		body := make([]byte, size)
		if _, err := io.ReadFull(from, body); err != nil || m.UnmarshalVT(body[checksumLen:]) != nil {
			return
		}
		alter := p.alter.Load()
		if f, ok := m.(*pb.ServerFrame); ok && alter != nil && (*alter)(f) {
			p.alter.Store(nil)
		}
		if wire.WriteMessage(to, m) != nil {
			return
		}
	}
}

// during repeats some work until a frame has been altered, and then once more.
func (p *badProxy) during(alter func(*pb.ServerFrame) bool, work func()) {
	for p.alter.Store(&alter); p.alter.Load() != nil; {
		work()
	}
	work()
}

func TestAlteredRenewalLengthensNoLease(t *testing.T) {
	for _, lease := range []time.Duration{0, 20 * time.Second} { // the master has a short form for the first
		p := &badProxy{}
		ctx, c, _ := dial(t, bastion.WithDialer(p.dial), bastion.WithLease(lease))
		granted := c.SessionLease()
		p.during(func(f *pb.ServerFrame) bool {
			if f.Renewal != nil {
				f.Renewal.Leases.Session ^= 1 << 36
			}
			return f.Renewal != nil
		}, func() {
			_, left, changed := c.Lease()
			if left > granted {
				t.Fatalf("it believes in %v of a lease of %v", left, granted)
			}
			select {
			case <-changed:
			case <-ctx.Done():
				t.Fatal("it is renewed no more")
			}
		})
	}
}

func TestAlteredInvalidationLeavesNothingStale(t *testing.T) {
	p := &badProxy{}
	ctx, reader, dir := dial(t, bastion.WithDialer(p.dial))
	_, writer, _ := dial(t)
	path := dir + "/"
	p.during(func(f *pb.ServerFrame) bool {
		for _, inv := range f.Invalidations {
			inv.Name += "!"
		}
		return len(f.Invalidations) > 0
	}, func() {
		path += "f"
		is(t, errOf(reader.Read(ctx, path)), bastion.ErrNotFound)
		changed(t, nil)(writer.Write(ctx, path, nil))
		is(t, errOf(reader.Read(ctx, path)), nil)
	})
}

func TestAlteredResultIsAskedForAgain(t *testing.T) {
	p := &badProxy{}
	ctx, c, dir := dial(t, bastion.WithDialer(p.dial))
	during := func(alter func(*pb.Reply), work func()) {
		p.during(func(f *pb.ServerFrame) bool {
			for _, r := range f.Replies {
				alter(r)
			}
			return len(f.Replies) > 0
		}, work)
	}
	during(func(r *pb.Reply) { r.Revision ^= 1 }, func() {
		revision := changed(t, nil)(c.Write(ctx, dir+"/f", nil))
		f, err := c.Fetch(ctx, dir+"/f")
		is(t, err, nil)
		equal(t, revision, f.Generation)
	})
	during(func(r *pb.Reply) { r.Error.Code ^= 1 }, func() {
		changed(t, bastion.ErrExists)(c.Create(ctx, dir+"/f", nil))
	})
	var adds int64
	during(func(r *pb.Reply) { r.Results[0] = "9" }, func() {
		sum, err := c.Add(ctx, dir+"/n", 1)
		is(t, err, nil)
		adds++
		equal(t, sum, adds)
	})
	during(func(r *pb.Reply) { r.Grant.Number ^= 1 << 50 }, func() {
		lock, err := c.TryAcquire(ctx, dir+"/f")
		is(t, err, nil)
		is(t, c.Check(ctx, lock.Sequencer()), nil)
		is(t, lock.Release(ctx), nil)
	})
}
