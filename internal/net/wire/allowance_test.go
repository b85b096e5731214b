package wire

import (
	"math/rand/v2"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func replyOfSize(id, size int) *pb.ServerFrame {
	return &pb.ServerFrame{Replies: []*pb.Reply{{Id: uint64(id), Answer: &pb.Answer{Contents: make([]byte, size)}}}}
}

func receiveFrame(t *testing.T, c *Conn) *pb.ServerFrame {
	t.Helper()
	f := &pb.ServerFrame{}
	if err := c.Receive(f); err != nil {
		t.Fatal(err)
	}
	return f
}

func TestOnlyUrgentFramesGoBeyondAnAllowance(t *testing.T) {
	const replies = 300
	r := rand.New(rand.NewPCG(1, 1))
	from, to := pipe(t, ClientLimits)
	left := 1000
	from.Allow(left)
	for id := range replies {
		from.Send(replyOfSize(id, r.IntN(1<<r.IntN(19))), false)
	}
	var assembled []byte
	for next := uint64(0); next < replies; {
		f := receiveFrame(t, to)
		if len(f.Fragment) == 0 {
			left -= f.SizeVT()
		} else {
			left, assembled = left-len(f.Fragment), append(assembled, f.Fragment...)
		}
		if left < -1 {
			t.Fatalf("it sent %d bytes too many", -left)
		}
		if len(f.Fragment) > 0 && !f.LastFragment {
			from.Send(&pb.ServerFrame{Pong: true}, true)
			if !receiveFrame(t, to).Pong {
				t.Fatal("it did not wait for the next allowance")
			}
			left = 1 + r.IntN(1<<r.IntN(20))
			from.Allow(left)
			continue
		}
		if f.LastFragment {
			f = &pb.ServerFrame{}
			if err := f.UnmarshalVT(assembled); err != nil {
				t.Fatal(err)
			}
			assembled = nil
		}
		if f.Replies[0].Id != next {
			t.Fatalf("got reply %d, want %d", f.Replies[0].Id, next)
		}
		next++
	}
	if from.Queued() != 0 {
		t.Errorf("%d bytes are still counted as queued", from.Queued())
	}
}

func TestALastMessageNeedsNoAllowance(t *testing.T) {
	from, to := pipe(t, ClientLimits)
	from.Allow(10)
	from.Send(replyOfSize(1, 100), false)
	receiveFrame(t, to)
	go from.CloseAfter(&pb.ServerFrame{Ended: true})
	if !receiveFrame(t, to).LastFragment || !receiveFrame(t, to).Ended {
		t.Error("the frames are not the rest of the reply and the last message")
	}
}
