package session

import (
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
