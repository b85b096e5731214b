package etcd

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// attempt makes one call, and gives up when patience runs out: one that was
// forwarded to a leader that has failed is lost, and etcd says so only after
// five seconds and two election timeouts.
func (s *session) attempt(ctx context.Context, call func(context.Context) error) error {
	patience, start := s.line.Patience(), time.Now()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	s.addWaiting(1)
	defer s.addWaiting(-1)
	err := call(ctx)
	if err == nil {
		s.line.Answered(time.Since(start))
	} else if time.Since(start) >= patience {
		s.line.Unanswered()
	}
	return err
}

func (s *session) retry(ctx context.Context, call func(context.Context) error) error {
	return s.Retry(ctx, func() error { return s.attempt(ctx, call) })
}

// locally is retry for what the member answers by itself. That is not lost
// while the member lives, so to send it again would only add to the load.
func (s *session) locally(ctx context.Context, call func(context.Context) error) error {
	s.addWaiting(1)
	defer s.addWaiting(-1)
	return s.Retry(ctx, func() error { return call(ctx) })
}

func (s *session) addWaiting(n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting += n; s.waiting > 0 && !s.probing {
		s.probing = true
		time.AfterFunc(s.line.Patience()/2, s.probe)
	}
}

// probe leaves the member if calls are waiting, and it cannot answer even from
// its own memory.
func (s *session) probe() {
	s.mu.Lock()
	s.probing = s.waiting > 0
	needed := s.probing
	s.mu.Unlock()
	if !needed {
		return
	}
	patience := max(s.line.Patience(), s.silence)
	leave := s.line.Suspect(patience)
	ctx, cancel := context.WithTimeout(s.Context(), patience)
	defer cancel()
	if _, err := s.kv.Get(ctx, "/", clientv3.WithSerializable()); err != nil {
		leave()
	}
	time.AfterFunc(s.line.Patience()/2, s.probe)
}
