package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// A narrowLink is a world whose link to the master carries 1 Mbit/s of calls.
type narrowLink struct {
	*world
	batches []*pb.Uplink // on their way, oldest first
	carried int          // of the first
}

func (l *narrowLink) ToReplica(name string, batch *pb.Uplink) {
	if batch.IsBulk() {
		l.batches = append(l.batches, batch)
	}
	l.world.ToReplica(name, batch)
}

// carry runs for a moment, and returns the calls that the master has then taken.
func (l *narrowLink) carry() (taken []*pb.Call) {
	l.run(10 * time.Millisecond)
	l.carried += 1250
	for len(l.batches) > 0 && l.carried >= l.batches[0].SizeVT() {
		taken = append(taken, l.batches[0].Calls...)
		l.batches, l.carried = l.batches[1:], 0
		l.Receive(l.now, l.route("r1").active.id, &pb.Downlink{Epoch: 1, Taken: 1})
	}
	return taken
}

// waitBesideAFlood returns how long a small write takes to reach the master, so long after another principal began to send large ones.
func waitBesideAFlood(after time.Duration) time.Duration {
	l := &narrowLink{world: newWorld()}
	l.relay.out, l.narrow, l.dialsFail = l, true, true
	l.relay.Register(Registration{Addr: "proxy:1"})
	write := func(id ClientID, principal string, contents []byte) {
		l.relay.Connect(id, &pb.Principal{Name: principal}, 200+uint64(id))
		l.relay.FromClient(l.now, id, &pb.ClientFrame{Requests: []*pb.Request{writeOf(1, contents)}})
	}
	large := make([]byte, 250_000)
	for id := range ClientID(60) {
		write(2+id, "mallory", large)
	}
	for end := l.now.Add(after); l.now < end; {
		l.carry()
	}
	began := l.now
	write(bystander, "alice", nil)
	isBystanders := func(c *pb.Call) bool { return ClientID(c.Client) == bystander }
	for arrived := false; !arrived && l.now.Sub(began) < time.Minute; {
		arrived = slices.ContainsFunc(l.carry(), isBystanders)
	}
	return l.now.Sub(began)
}

func TestFloodDoesNotFillANarrowLink(t *testing.T) {
	for after := time.Second / 2; after < 31*time.Second; after += 1700 * time.Millisecond {
		if waited := waitBesideAFlood(after); waited > 5*time.Second {
			t.Errorf("after %v a small write waited for %v", after, waited)
		}
	}
}

func TestPrincipalsTakeTurnsAtAFullWindowOfLargeChanges(t *testing.T) {
	for _, sendsSmallToo := range []bool{false, true} {
		l := &narrowLink{world: newWorld()}
		l.relay.out, l.narrow, l.dialsFail = l, true, true
		l.relay.Register(Registration{Addr: "proxy:1"})
		const mallory, alice, writes = 2, 3, 10
		l.relay.Connect(mallory, &pb.Principal{Name: "mallory"}, 200)
		l.relay.Connect(alice, &pb.Principal{Name: "alice"}, 300)
		request := uint64(0)
		write := func(id ClientID, count, size int) {
			for range count {
				request++
				l.relay.FromClient(l.now, id, &pb.ClientFrame{Requests: []*pb.Request{writeOf(request, make([]byte, size))}})
			}
		}
		write(mallory, 30, pb.MaxFile)
		l.carry()
		write(alice, writes, 5000)
		arrived := 0
		for end := l.now.Add(5 * time.Second); l.now < end; {
			if sendsSmallToo {
				write(mallory, 1, 0)
			}
			for _, call := range l.carry() {
				if call.Client == alice {
					arrived++
				}
			}
		}
		if arrived != writes {
			t.Errorf("in 5 s, %d of alice's %d writes arrived; the flood has small ones too: %v", arrived, writes, sendsSmallToo)
		}
	}
}
