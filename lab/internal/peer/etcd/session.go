package etcd

import (
	"context"
	"errors"
	"fmt"
	"math"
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
	*peer.Lifetime
	*peer.Cache
	connection *peer.Connection
	conn       *grpc.ClientConn
	kv         clientv3.KV
	leases     pb.LeaseClient
	lease      int64
	timeouts   system.Timeouts
	silence    time.Duration // for which a member may not answer a probe
	claims     atomic.Uint64
	expired    atomic.Bool

	mu          sync.Mutex
	watches     *watchStream // nil until needed
	probeWanted int          // calls
	probing     bool         // whether probe is running, or about to
}

// Dial implements system.System.
func (sys System) Dial(ctx context.Context, addrs []string, dial system.Dialer, terms system.Terms) (_ system.Session, err error) {
	if terms.Grace != 0 {
		return nil, peer.ErrNoGrace
	}
	lease := terms.Lease
	if lease%time.Second != 0 {
		return nil, fmt.Errorf("etcd's leases are whole seconds, and %v is not", lease)
	}
	s := &session{Lifetime: peer.NewLifetime(), timeouts: sys.Timeouts(lease), silence: sys.electionTimeout()}
	s.Cache, s.connection = peer.NewCache(s.Lifetime, s.load), peer.NewConnection(s.Lifetime, addrs, dial, max(s.silence/2, peer.TunedTimeout))
	s.conn, err = connect("etcd",
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return s.connection.Dial(ctx) }),
		// The connection backs off by itself.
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

func (s *session) grant(ctx context.Context) error {
	sent := history.Now()
	granted, err := s.leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: int64(s.timeouts.Lease / time.Second)})
	if err == nil {
		s.lease = granted.ID
		s.ExtendTo(sent.Add(s.timeouts.Lease))
	}
	return err
}

// expire ends the lease. Calls that do not need it go on working, as they do in etcd.
func (s *session) expire() {
	s.expired.Store(true)
	s.ExtendTo(0)
}

func (s *session) Err() error {
	if s.expired.Load() {
		return bastion.ErrExpired
	}
	return s.Lifetime.Err()
}

func isLeaseGone(err error) bool { return errors.Is(rpctypes.Error(err), rpctypes.ErrLeaseNotFound) }

func (s *session) Close(ctx context.Context) error {
	attempts, wasGone := 0, false
	err := s.retry(ctx, func(ctx context.Context) error {
		attempts++
		_, err := s.leases.LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: s.lease})
		if wasGone = isLeaseGone(err); wasGone {
			return nil
		}
		return err
	})
	if wasGone && attempts == 1 { // or an earlier attempt may have revoked it
		return bastion.ErrExpired
	}
	return err
}

func (s *session) Abandon() {
	s.End(bastion.ErrClosed)
	s.connection.Hangup()
	_ = s.conn.Close() // it may be closed already
}
