package zookeeper

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-zookeeper/zk"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/peer"
	"github.com/tallowmere/bastion/lab/internal/system"
)

const (
	// connectTimeout is the library's own.
	connectTimeout = time.Second
	// maxPacket holds the largest file. The library would set aside 3 MiB a session.
	maxPacket = 260 << 10
	// firstPacket is the limit until the first answer. The library makes its buffer for reading
	// as large as the limit is then, and lets it grow to what the limit is later.
	firstPacket = 4 << 10
)

type session struct {
	*peer.Lifetime
	*peer.Cache
	connection *peer.Connection
	conn       *zk.Conn
	tuned      bool
	lease      time.Duration
	claims     atomic.Uint64
	// anchored is set once the library holds a watch that will never fire.
	anchored atomic.Bool

	mu     sync.Mutex
	peeked map[revision]int32 // the versions to swap on; it grows for one run
}

// Dial implements system.System.
func (sys System) Dial(ctx context.Context, addrs []string, dial system.Dialer, terms system.Terms) (_ system.Session, err error) {
	if terms.Grace != 0 {
		return nil, peer.ErrNoGrace
	}
	lease := terms.Lease
	if shortest, longest := 2*sys.tick(), sys.Timeouts(0).Lease; lease != 0 && (lease < shortest || lease > longest) {
		return nil, fmt.Errorf("these ZooKeeper servers grant leases from %v to %v, and not %v", shortest, longest, lease)
	}
	s := &session{Lifetime: peer.NewLifetime(), tuned: sys.Tuned, lease: sys.Timeouts(lease).Lease, peeked: map[revision]int32{}}
	timeout := connectTimeout
	if s.tuned {
		timeout = peer.TunedTimeout
	}
	s.Cache, s.connection = peer.NewCache(s.Lifetime, s.load), peer.NewConnection(s.Lifetime, addrs, dial, timeout)
	s.conn, _, err = zk.Connect(addrs, s.lease,
		zk.WithHostProvider(hosts{s.Lifetime}),
		zk.WithDialer(func(string, string, time.Duration) (net.Conn, error) { return s.connect() }),
		zk.WithEventCallback(s.hear), zk.WithLogger(silent{}), zk.WithMaxBufferSize(firstPacket), zk.WithMaxConnBufferSize(maxPacket))
	if err != nil {
		return nil, err
	}
	// Left to itself, the library would follow an expired session with a new one.
	context.AfterFunc(s.Context(), func() {
		s.connection.Hangup()
		s.conn.Close()
	})
	if err := s.dropAnchor(ctx); err != nil {
		s.Abandon()
		return nil, err
	}
	zk.WithMaxBufferSize(maxPacket)(s.conn)
	return s, nil
}

// hosts leaves the choice of a server to the connection. That spares the second for
// which the library sleeps after each round, and in which alone it can stop.
type hosts struct{ life *peer.Lifetime }

func (hosts) Init([]string) error                  { return nil }
func (hosts) Len() int                             { return 1 }
func (hosts) Connected()                           {}
func (h hosts) Next() (server string, sleeps bool) { return "", h.life.Err() != nil }

type silent struct{}

func (silent) Printf(string, ...any) {}

func (s *session) hear(e zk.Event) {
	switch {
	case e.State == zk.StateExpired:
		s.End(bastion.ErrExpired)
	case e.Type == zk.EventNodeChildrenChanged:
		s.Invalidate(peer.Name{Path: e.Path, Dir: true})
	case e.Type != zk.EventSession:
		s.Invalidate(peer.Name{Path: e.Path})
	}
}

// An answer is what a call returned, and the "no" that came with it, if any.
type answer[T any] struct {
	value T
	no    error
}

func isAnswer(err error) bool {
	return err == nil || errors.Is(err, zk.ErrNoNode) || errors.Is(err, zk.ErrNodeExists) || errors.Is(err, zk.ErrBadVersion)
}

// attempt makes one call, and fails if it is not answered. The library waits
// two thirds of the lease for a silent server; a tuned session leaves sooner.
func attempt[T any](ctx context.Context, s *session, call func() (T, error)) (answer[T], error) {
	defer s.connection.Need()()
	sent, answers := history.Now(), make(chan answer[T], 1)
	go func() {
		value, err := call()
		answers <- answer[T]{value, err}
	}()
	for asked := sent; ; asked = history.Now() {
		var timedOut <-chan time.Time
		timeout := s.connection.Timeout()
		if s.tuned {
			timedOut = time.After(timeout)
		}
		leave := s.connection.Suspect(timeout)
		select {
		case a := <-answers:
			if !isAnswer(a.no) {
				return answer[T]{}, a.no
			}
			s.connection.Answered(history.Now().Sub(asked))
			// A server answers before it has told the leader, which may have
			// last heard of the session a renewal earlier.
			s.ExtendTo(sent.Add(s.lease / 2))
			return a, nil
		case <-timedOut:
			s.connection.Unanswered()
			leave()
		case <-ctx.Done():
			return answer[T]{}, ctx.Err()
		}
	}
}

// ask repeats a call until it is answered.
func ask[T any](ctx context.Context, s *session, call func() (T, error)) (T, error) {
	var a answer[T]
	if err := s.Retry(ctx, func() (err error) {
		a, err = attempt(ctx, s, call)
		return err
	}); err != nil {
		return a.value, err
	}
	return a.value, a.no
}

// reach returns once a server has answered.
func (s *session) reach(ctx context.Context) error {
	_, err := s.exists(ctx, "/")
	return err
}

// Close waits for a connection first, as the library would not.
func (s *session) Close(ctx context.Context) error {
	if err := s.reach(ctx); err != nil {
		return err
	}
	s.conn.Close()
	return nil
}

func (s *session) Abandon() { s.End(bastion.ErrClosed) }
