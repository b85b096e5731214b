package etcd

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/peer"
	"github.com/tallowmere/bastion/lab/internal/system"
)

// A session is a lease, and one connection. clientv3.Client would keep one to
// every member, so this uses its KV on a connection that moves.
type session struct {
	*peer.Life
	*peer.Cache
	line    *peer.Line
	conn    *grpc.ClientConn
	kv      clientv3.KV
	leases  pb.LeaseClient
	lease   int64
	claims  atomic.Uint64
	probing atomic.Bool
	closing atomic.Bool

	mu      sync.Mutex
	watches *watchStream // nil until needed
}

// Dial implements system.System.
func (sys System) Dial(ctx context.Context, addrs []string, dial system.Dialer) (_ system.Session, err error) {
	s := &session{Life: peer.NewLife()}
	s.Cache, s.line = peer.NewCache(s.Life, s.load), peer.NewLine(s.Life, addrs, dial, sys.electionTimeout())
	s.conn, err = connect("etcd",
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return s.line.Dial(ctx) }),
		// The line backs off by itself.
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: time.Millisecond, MaxDelay: time.Millisecond}, MinConnectTimeout: time.Minute}),
		grpc.WithDefaultCallOptions(grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(math.MaxInt32)))
	if err != nil {
		return nil, err
	}
	s.kv, s.leases = clientv3.NewKVFromKVClient(pb.NewKVClient(s.conn), nil), pb.NewLeaseClient(s.conn)
	if err := s.retry(ctx, s.grant); err != nil {
		s.Abandon()
		return nil, err
	}
	go s.keepAlive()
	return s, nil
}

// attempt makes one call, and gives up when patience runs out: one that was
// forwarded to a leader that has failed is lost, and etcd says so only after
// five seconds and two election timeouts.
func (s *session) attempt(ctx context.Context, call func(context.Context) error) error {
	patience, start := s.line.Patience(), time.Now()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	defer time.AfterFunc(patience/2, func() { s.probe(patience / 2) }).Stop()
	err := call(ctx)
	if err == nil {
		s.line.Answered(time.Since(start))
	} else if time.Since(start) >= patience {
		s.line.Unanswered()
	}
	return err
}

// probe leaves the member if it cannot answer even from its own memory.
func (s *session) probe(patience time.Duration) {
	if s.probing.Swap(true) {
		return
	}
	defer s.probing.Store(false)
	leave := s.line.Suspect()
	ctx, cancel := context.WithTimeout(s.Context(), patience)
	defer cancel()
	if _, err := s.kv.Get(ctx, "/", clientv3.WithSerializable()); err != nil {
		leave()
	}
}

func (s *session) retry(ctx context.Context, call func(context.Context) error) error {
	return s.Retry(ctx, func() error { return s.attempt(ctx, call) })
}

func (s *session) grant(ctx context.Context) error {
	sent := history.Now()
	granted, err := s.leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: int64(peer.Lease / time.Second)})
	if err == nil {
		s.lease = granted.ID
		s.Vouch(sent.Add(peer.Lease))
	}
	return err
}

// keepAlive renews the lease on one long stream, as clientv3 does. Unlike
// clientv3 it gives the lease up only when etcd says that it is gone.
func (s *session) keepAlive() {
	var stream pb.Lease_LeaseKeepAliveClient
	var streaming context.Context
	cancel := func() {}
	renew := func(ctx context.Context) (err error) {
		if stream == nil {
			streaming, cancel = context.WithCancel(s.Context())
		}
		defer context.AfterFunc(ctx, cancel)()
		if stream == nil {
			stream, err = s.leases.LeaseKeepAlive(streaming)
		}
		if err == nil {
			err = s.renew(stream)
		}
		if err != nil {
			cancel()
			stream = nil
		}
		return err
	}
	for wait := rand.N(peer.Renewal); s.Err() == nil; wait = peer.Renewal {
		select {
		case <-time.After(wait):
			_ = s.retry(s.Context(), renew) // it fails only if the session is over
		case <-s.Context().Done():
		}
	}
}

func (s *session) renew(stream pb.Lease_LeaseKeepAliveClient) error {
	sent := history.Now()
	if err := stream.Send(&pb.LeaseKeepAliveRequest{ID: s.lease}); err != nil {
		return err
	}
	renewed, err := stream.Recv()
	switch {
	case err != nil:
	case renewed.TTL > 0:
		s.Vouch(sent.Add(peer.Lease))
	case !s.closing.Load():
		s.end(bastion.ErrExpired)
	}
	return err
}

func isLeaseGone(err error) bool { return errors.Is(rpctypes.Error(err), rpctypes.ErrLeaseNotFound) }

func (s *session) Close(ctx context.Context) error {
	s.closing.Store(true)
	first := true
	return s.retry(ctx, func(ctx context.Context) error {
		_, err := s.leases.LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: s.lease})
		switch {
		case !isLeaseGone(err):
		case first:
			s.end(bastion.ErrExpired)
		default:
			err = nil // an earlier attempt revoked it
		}
		first = false
		return err
	})
}

func (s *session) Abandon() { s.end(bastion.ErrClosed) }

func (s *session) end(why error) {
	s.End(why)
	s.line.Hangup()
	_ = s.conn.Close() // it may be closed already
}
