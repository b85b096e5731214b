package wire

import (
	"encoding/binary"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/net/fair"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestAConnectionThatHoldsTooMuchIsEvicted(t *testing.T) {
	const capacity = 1 << 20
	for greed, hold := range map[string]func(near net.Conn, far *Conn){
		"half a frame": func(near net.Conn, _ *Conn) {
			_, _ = near.Write(binary.BigEndian.AppendUint32(nil, pb.MaxClientFrame))
			_, _ = near.Write(make([]byte, pb.MaxClientFrame-1)) // it is cut off meanwhile
		},
		"fragments of a frame": func(_ net.Conn, far *Conn) {
			_, _ = (&Assembler{Conn: far}).Add(make([]byte, pb.MaxClientFrame-1), false)
		},
		"unread replies": func(_ net.Conn, far *Conn) {
			reply := &pb.Answer{Contents: make([]byte, pb.MaxFile)}
			for range 256 { // more than the kernel takes, and less than Limits.Queue
				far.Send(reply, false)
			}
		},
	} {
		for name, pair := range ways {
			t.Run(greed+"/"+name, func(t *testing.T) {
				memory, p := fair.NewEvictingPool(fair.Fixed(capacity)), newTestPoller(t)
				memory.Take(fair.Owner{Group: "alice"}, capacity/4, func() { t.Error("the bystander was evicted") })
				near, far := pair(t)
				defer near.Close()
				conn := NewConn(far, ClientLimits)
				conn.Charge(memory, fair.Owner{Group: "mallory"})
				go hold(near, conn)
				if err := p.Receive(conn, time.Minute, func([]byte) error { return nil }); !errors.Is(err, ErrEvicted) {
					t.Errorf("it ended with %v", err)
				}
				conn.Close()
			})
		}
	}
}

func TestBuffersAreChargedOnlyWhileTheyAreHeld(t *testing.T) {
	for name, pair := range ways {
		t.Run(name, func(t *testing.T) {
			memory, p := fair.NewEvictingPool(fair.Fixed(2<<20)), newTestPoller(t)
			near, far := pair(t)
			caller, conn, ended := NewConn(near, ClientLimits), NewConn(far, ClientLimits), make(chan error)
			conn.Charge(memory, fair.Owner{})
			large := &pb.Answer{Contents: make([]byte, pb.MaxFile)}
			go func() {
				ended <- p.Receive(conn, time.Minute, func([]byte) error {
					conn.Send(large, false)
					return nil
				})
			}()
			for range 20 {
				caller.Send(large, false)
				if err := caller.Receive(&pb.Answer{}); err != nil {
					t.Fatal(err)
				}
			}
			for deadline := time.Now().Add(time.Minute); memory.Usage().Held > 0; time.Sleep(time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("an idle connection holds %+v", memory.Usage())
				}
			}
			caller.Close()
			<-ended
			conn.Close()
		})
	}
}
