package session_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// watch notes the versions that a new watch is told of.
func (c *client) watch(name string, told *[]uint64) *session.Watch {
	return c.Watch(c.now, name, func(a *session.Answer, err error) {
		if err == nil {
			*told = append(*told, a.Version)
		}
	})
}

// onlyRequest returns the one request that has been sent since the last look.
func (c *client) onlyRequest(t *testing.T) *pb.Request {
	t.Helper()
	asked, _ := c.sent()
	if len(asked) != 1 {
		t.Fatalf("it sent %d requests, not one", len(asked))
	}
	return asked[0]
}

func (c *client) reply(to *pb.Request, version uint64, cacheable bool) {
	c.Receive(c.now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: to.Id, Answer: &pb.Answer{Version: version, Cacheable: cacheable}}}})
}

func (c *client) invalidate(name string) {
	c.Receive(c.now, &pb.ServerFrame{Invalidations: []*pb.Invalidation{{Name: name}}})
}

func TestWatchesOfOneNameShareOneRead(t *testing.T) {
	c := open(1 << 20)
	told := make([][]uint64, 1000)
	for i := range told {
		c.watch("/f", &told[i])
	}
	c.reply(c.onlyRequest(t), 1, true)
	c.invalidate("/f")
	c.reply(c.onlyRequest(t), 2, false)
	c.reply(c.onlyRequest(t), 3, true)
	for i := range told {
		if !slices.Equal(told[i], []uint64{1, 2, 3}) {
			t.Fatalf("watch %d was told of versions %v", i, told[i])
		}
	}
}

// P4: a write may have been acknowledged after that read was answered, and before the watch began.
func TestWatchIsNotGivenTheAnswerToAnEarlierRead(t *testing.T) {
	c := open(1 << 20)
	var early, late []uint64
	c.watch("/f", &early)
	asked := c.onlyRequest(t)
	c.watch("/f", &late)
	c.reply(asked, 1, false)
	if len(late) > 0 {
		t.Fatalf("the later watch was told of versions %v", late)
	}
	asked = c.onlyRequest(t)
	if asked.Read.Wait {
		t.Error("the read for the later watch's first event may be held back")
	}
	c.reply(asked, 2, true)
	if !slices.Equal(early, []uint64{1, 2}) || !slices.Equal(late, []uint64{2}) {
		t.Errorf("the watches were told of versions %v and %v", early, late)
	}
}

func TestNewWatchDoesNotWaitForAChangeThatIsHeldUp(t *testing.T) {
	c := open(1 << 20)
	c.fill("/f")
	var early, late []uint64
	c.watch("/f", &early)
	c.invalidate("/f")
	held := c.onlyRequest(t)
	c.watch("/f", &late)
	c.reply(c.onlyRequest(t), 1, false)
	if !slices.Equal(late, []uint64{1}) {
		t.Fatalf("the new watch was told of versions %v", late)
	}
	c.reply(c.onlyRequest(t), 3, true)
	c.reply(held, 2, false)
	if want := []uint64{1, 3}; !slices.Equal(early, want) || !slices.Equal(late, want) {
		t.Errorf("the watches were told of versions %v and %v", early, late)
	}
}

func TestSharedReadOutlivesTheWatchThatCausedIt(t *testing.T) {
	c := open(1 << 20)
	c.fill("/f")
	var told []uint64
	first := c.watch("/f", new([]uint64))
	c.watch("/f", &told)
	c.invalidate("/f")
	asked := c.onlyRequest(t)
	c.EndWatch(first, context.Canceled)
	c.reply(asked, 2, true)
	if !slices.Equal(told, []uint64{1, 2}) {
		t.Errorf("the other watch was told of versions %v", told)
	}
}

// A proxy drops a connection whose queue overflows, and the client would then ask for it all again.
func TestAnswersInFlightFitInTheProxysQueue(t *testing.T) {
	const names = 1000
	c := open(1 << 20)
	var seen []uint64
	for i := range names {
		c.watch(fmt.Sprint("/watched", i), &seen)
		c.read(fmt.Sprint("/read", i), &seen)
	}
	for asked, _ := c.sent(); len(asked) > 0; asked, _ = c.sent() {
		if len(asked)*pb.MaxFile > wire.ClientLimits.Queue*3/4 {
			t.Fatalf("it has %d reads in flight", len(asked))
		}
		for _, r := range asked {
			c.reply(r, 1, true)
		}
	}
	if len(seen) != 2*names {
		t.Errorf("%d of %d reads and watches were answered", len(seen), 2*names)
	}
}

// Ending a watch can end other calls, and those can evict entries while Close goes through them.
func TestCloseWithAFullCacheAndBusyWatches(t *testing.T) {
	for seed := range uint64(10_000) {
		c, rng := open(1000), rand.New(rand.NewPCG(seed, 1))
		var unanswered []*pb.Request
		var watches []*session.Watch
		calls := 0
		for range 60 {
			name := fmt.Sprint("/", rng.IntN(8))
			asked, _ := c.sent()
			unanswered = append(unanswered, asked...)
			switch step := rng.IntN(8); {
			case step == 0:
				calls++
				watches = append(watches, c.Watch(c.now, name, func(_ *session.Answer, err error) {
					if err != nil {
						calls--
					}
				}))
			case step == 1 && len(watches) > 0:
				c.EndWatch(watches[rng.IntN(len(watches))], context.Canceled)
			case step == 2:
				c.invalidate(name)
			case step <= 4:
				calls++
				c.Read(c.now, name, rng.IntN(2) == 0, func(*session.Answer, error) { calls-- })
			case len(unanswered) > 0:
				i := rng.IntN(len(unanswered))
				c.reply(unanswered[i], 1+rng.Uint64N(3), rng.IntN(4) > 0)
				unanswered = slices.Delete(unanswered, i, i+1)
			}
		}
		c.Close(c.now, func() {})
		if calls != 0 {
			t.Fatalf("seed %d: %d reads and watches outlived Close", seed, calls)
		}
	}
}
