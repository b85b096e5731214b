package session

import (
	"context"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// framesInAMinute counts the KeepAlives and pings of a session whose proxy answers each after a delay, and no call at all.
func framesInAMinute(delay time.Duration, busy, calling bool) (frames int) {
	type answer struct {
		at    clock.Instant
		frame *pb.ServerFrame
	}
	leases := &pb.Leases{Session: int64(pb.DefaultSessionLease), Cache: int64(pb.DefaultCacheLease), Grace: int64(pb.DefaultGrace)}
	s, now := opened(pb.DefaultSessionLease, pb.DefaultCacheLease)
	if calling {
		s.Read(now, "/queued", false, func(*Answer, error) {})
	}
	var answers []answer
	for end := now.Add(time.Minute); now < end; now = now.Add(10 * time.Millisecond) {
		for ; len(answers) > 0 && answers[0].at <= now; answers = answers[1:] {
			s.Receive(now, answers[0].frame)
		}
		s.Tick(now)
		s.Flush(func(f *pb.ClientFrame, _ bool) {
			if f.Ping {
				frames++
				answers = append(answers, answer{now.Add(delay), &pb.ServerFrame{Pong: true, Busy: busy}})
			}
			if f.KeepAlive != 0 {
				frames++
				renewal := &pb.Renewal{KeepAlive: f.KeepAlive, Leases: leases}
				answers = append(answers, answer{now.Add(delay), &pb.ServerFrame{Renewal: renewal, Busy: busy}})
			}
		})
	}
	return frames
}

// Otherwise an overload would last after its cause had gone.
func TestAnOverloadedCellIsSentLittleMoreThanACalmOne(t *testing.T) {
	calm := framesInAMinute(0, false, false)
	if frames := framesInAMinute(0, false, true); frames > calm*5/4 {
		t.Errorf("while its call was queued it sent %d frames, and otherwise %d", frames, calm)
	}
	for _, delay := range []time.Duration{500 * time.Millisecond, time.Second, 2 * time.Second} {
		for _, calling := range []bool{false, true} {
			if frames := framesInAMinute(delay, true, calling); frames > calm*4/3 {
				t.Errorf("to a busy proxy that was %v late (calling: %v) it sent %d frames, and to a calm one %d", delay, calling, frames, calm)
			}
		}
	}
}

// The proxy reads the connection at a quarter of the pace at which changes are offered, and makes each that it reads.
func TestChangesDoNotPileUpInASlowConnection(t *testing.T) {
	const step, readEvery, timeout, steps = 10 * time.Millisecond, 4, time.Second, 3000
	leases := &pb.Leases{Session: int64(pb.DefaultSessionLease), Cache: int64(pb.DefaultCacheLease), Grace: int64(pb.DefaultGrace)}
	s, now := opened(pb.DefaultSessionLease, pb.DefaultCacheLease)
	var unread []*pb.ClientFrame
	var calls []*Call
	made := 0
	for i := range steps {
		now = now.Add(step)
		s.Tick(now)
		if ago := i - int(timeout/step); ago >= 0 {
			s.Cancel(calls[ago], context.DeadlineExceeded)
		}
		txn := &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: "/f"}}}
		calls = append(calls, s.ChangeBy(now, now.Add(timeout), txn, func(_ *pb.Reply, err error) {
			if err == nil {
				made++
			}
		}))
		s.Flush(func(f *pb.ClientFrame, _ bool) { unread = append(unread, f) })
		for mayRead := i%readEvery == 0; mayRead && len(unread) > 0; unread = unread[1:] {
			f, answer := unread[0], &pb.ServerFrame{Pong: unread[0].Ping}
			if f.KeepAlive != 0 {
				answer.Renewal = &pb.Renewal{KeepAlive: f.KeepAlive, Leases: leases}
			}
			for _, r := range f.Requests {
				answer.Replies = append(answer.Replies, &pb.Reply{Id: r.Id})
				mayRead = false
			}
			s.Receive(now, answer)
		}
		if err := s.Err(now); err != nil {
			t.Fatalf("after %v, with %d frames unread: %v", time.Duration(i)*step, len(unread), err)
		}
	}
	if possible := steps / readEvery; made < possible/2 {
		t.Errorf("%d changes were made in time, of %d that the proxy could read", made, possible)
	}
}
