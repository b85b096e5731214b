package etcd

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// attempt makes one call, and gives up at the timeout: one that was
// forwarded to a leader that has failed is lost, and etcd says so only after
// five seconds and two election timeouts.
func (s *session) attempt(ctx context.Context, call func(context.Context) error) error {
	timeout, start := s.connection.Timeout(), time.Now()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer s.connection.Need()()
	defer s.probeUntilDone()()
	err := call(ctx)
	if err == nil {
		s.connection.Answered(time.Since(start))
	} else if time.Since(start) >= timeout {
		s.connection.Unanswered()
	}
	return err
}

func (s *session) retry(ctx context.Context, call func(context.Context) error) error {
	return s.Retry(ctx, func() error { return s.attempt(ctx, call) })
}

// locally is retry for what the member answers by itself. That is not lost
// while the member lives, so to send it again would only add to the load.
func (s *session) locally(ctx context.Context, call func(context.Context) error) error {
	defer s.connection.Need()()
	return s.Retry(ctx, func() error { return call(ctx) })
}

// probeUntilDone has the member probed until done is called. It is not for renewals or
// the filling of the cache. To leave a member is to lose the cache, so if those
// were in a hurry, a moment's overload would move every client and feed itself.
func (s *session) probeUntilDone() (done func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.probeWanted++; !s.probing {
		s.probing = true
		time.AfterFunc(s.connection.Timeout()/2, s.probe)
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.probeWanted--
	}
}

func (s *session) probe() {
	s.mu.Lock()
	s.probing = s.probeWanted > 0
	needed := s.probing
	s.mu.Unlock()
	if needed {
		s.leaveIfSilent(s.silence)
		time.AfterFunc(s.connection.Timeout()/2, s.probe)
	}
}

// leaveIfSilent leaves a member that cannot answer even from its own memory.
func (s *session) leaveIfSilent(timeout time.Duration) {
	timeout = max(timeout, s.connection.Timeout())
	leave := s.connection.Suspect(timeout)
	ctx, cancel := context.WithTimeout(s.Context(), timeout)
	defer cancel()
	if _, err := s.kv.Get(ctx, "/", clientv3.WithSerializable()); err != nil {
		leave()
	}
}
