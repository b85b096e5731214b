package session_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
)

func (c *client) lapse() { c.now = c.now.Add(cacheLease) }

// lapseOnSlowLink has a renewal of the first epoch take a whole cache lease to arrive.
func (c *client) lapseOnSlowLink() {
	c.Connected(c.now)
	sentAt := c.now
	c.lapse()
	c.renewInFirstEpoch(sentAt)
}

func (c *client) renewInFirstEpoch(sentAt clock.Instant, missed ...*pb.Invalidation) {
	leases := &pb.Leases{Session: int64(sessionLease), Cache: int64(cacheLease)}
	c.Receive(c.now, &pb.ServerFrame{Renewal: &pb.Renewal{KeepAlive: int64(sentAt), Leases: leases, Epoch: 1, Unacknowledged: missed}})
}

// renew is a renewal that cannot say what was missed.
func (c *client) renew() {
	c.Connected(c.now)
	c.Receive(c.now, &pb.ServerFrame{Renewal: &pb.Renewal{KeepAlive: int64(c.now), Leases: &pb.Leases{Session: int64(sessionLease), Cache: int64(cacheLease)}}})
}

// asks returns the one request that has been sent since the last look, which must revalidate so many entries.
func (c *client) asks(t *testing.T, entries int) *pb.Request {
	t.Helper()
	asked, _ := c.sent()
	if len(asked) != 1 || len(asked[0].Revalidate.GetEntries()) != entries {
		t.Fatalf("it asked %v, not after %d entries", asked, entries)
	}
	return asked[0]
}

func (c *client) answerRevalidation(r *pb.Request, good bool) {
	verdict := &pb.Revalidated{Good: slices.Repeat([]bool{good}, len(r.Revalidate.Entries))}
	c.Receive(c.now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: r.Id, Revalidated: verdict}}})
}

// read notes the version that the read comes to see.
func (c *client) read(name string, seen *[]uint64) {
	c.Read(c.now, name, false, func(a *session.Answer, _ error) { *seen = append(*seen, a.Version) })
}

func TestALapseCostsCallsForBatchesNotForReads(t *testing.T) {
	const entries, wanted, watched = pb.MaxRevalidate + 10, 100, 5
	name := func(i int) string { return fmt.Sprint("/", i) }
	c := open(1 << 20)
	for i := range entries {
		c.fill(name(i))
	}
	for i := range watched {
		c.Watch(c.now, name(wanted+i), func(*session.Answer, error) {})
	}
	c.lapseOnSlowLink()
	var seen []uint64
	for i := range 3 * wanted {
		c.read(name(i%wanted), &seen)
	}
	c.renew()
	for _, batch := range []int{1, pb.MaxRevalidate} {
		if c.caches(name(wanted - 1)) {
			t.Fatal("an entry answers before its verdict")
		}
		c.answerRevalidation(c.asks(t, batch), true)
	}
	if more, _ := c.sent(); len(more) > 0 || len(seen) != 3*wanted || !c.caches(name(wanted)) || !c.caches(name(entries-1)) {
		t.Errorf("it answered %d reads and asks %v; it caches a watched name: %v; an idle one: %v",
			len(seen), more, c.caches(name(wanted)), c.caches(name(entries-1)))
	}
}

// The master may write without a word, just after it has said that the entry is good.
func TestRevalidationAnswersNoLaterRead(t *testing.T) {
	c := open(1 << 20)
	c.fill("/f")
	c.lapseOnSlowLink()
	var seen []uint64
	c.read("/f", &seen)
	asked := c.asks(t, 1)
	c.read("/f", &seen)
	if c.answerRevalidation(asked, true); len(seen) != 1 {
		t.Fatalf("the reads saw %v", seen)
	}
	c.answerRevalidation(c.asks(t, 1), false)
	if c.answer(&pb.Reply{Answer: &pb.Answer{Version: 2}}); !slices.Equal(seen, []uint64{1, 2}) {
		t.Errorf("the reads saw %v", seen)
	}
}

func TestOvertakenRevalidationIsNotKept(t *testing.T) {
	for by, overtake := range map[string]func(*client){
		"an invalidation": func(c *client) {
			c.Receive(c.now, &pb.ServerFrame{Invalidations: []*pb.Invalidation{{Name: "/f"}}})
		},
		"another lapse": func(c *client) { c.lapse(); c.renew() },
	} {
		c := open(1 << 20)
		c.fill("/f")
		c.lapse()
		c.renew()
		c.read("/f", new([]uint64))
		asked := c.asks(t, 1)
		overtake(c)
		if c.answerRevalidation(asked, true); c.caches("/f") {
			t.Errorf("the cache answers after %s", by)
		}
	}
}

// P9: the entry is good again, but not with what the watch last told.
func TestWatchHearsWhatAReadFoundWhileItWaitedForRevalidation(t *testing.T) {
	c := open(1 << 20)
	for i := range pb.MaxRevalidate { // these keep the watch out of the next batch
		c.fill(fmt.Sprint("/", i))
		c.Watch(c.now, fmt.Sprint("/", i), func(*session.Answer, error) {})
	}
	c.fill("/f")
	var told uint64
	c.Watch(c.now, "/f", func(a *session.Answer, _ error) { told = a.Version })
	c.lapseOnSlowLink()
	c.Read(c.now, "/f", false, func(*session.Answer, error) {})
	first := c.asks(t, 1)
	c.renew()
	c.answerRevalidation(first, false)
	for asked, _ := c.sent(); len(asked) > 0; asked, _ = c.sent() {
		for _, r := range asked {
			if r.Revalidate != nil {
				c.answerRevalidation(r, true)
			} else {
				c.Receive(c.now, &pb.ServerFrame{Replies: []*pb.Reply{{Id: r.Id, Answer: &pb.Answer{Version: 2, Cacheable: true}}}})
			}
		}
	}
	if told != 2 {
		t.Errorf("the watch last told of version %d", told)
	}
}

func TestJeopardyFailsTheReadsThatWaitForRevalidation(t *testing.T) {
	c := open(1 << 20)
	c.fill("/f")
	c.lapse()
	failed := 0
	for range 3 {
		c.Read(c.now, "/f", false, func(_ *session.Answer, err error) {
			if errors.Is(err, session.ErrJeopardy) {
				failed++
			}
		})
	}
	c.now = c.now.Add(sessionLease)
	if c.Tick(c.now); failed != 3 {
		t.Errorf("%d reads of 3 failed", failed)
	}
	c.renew()
	c.read("/f", new([]uint64))
	c.asks(t, 1)
}

func TestRevalidatedEntryCanStillBeDropped(t *testing.T) {
	c := open(1 << 20)
	c.fill("/f")
	c.lapseOnSlowLink()
	c.read("/f", new([]uint64))
	c.answerRevalidation(c.asks(t, 1), true)
	for range 4 { // until it has long been void and unread
		c.lapse()
		c.renew()
	}
	if _, forgets := c.sent(); len(forgets) != 1 {
		t.Errorf("it gave up %v", forgets)
	}
}

func TestReadsDuringALapseAskOnlyForWhatWasMissed(t *testing.T) {
	c := open(1 << 20)
	c.fill("/same")
	c.fill("/changed")
	c.lapse()
	var seen []uint64
	c.read("/same", &seen)
	c.read("/changed", &seen)
	if asked, _ := c.sent(); len(asked)+len(seen) > 0 {
		t.Fatalf("before the renewal it asked %v and saw %v", asked, seen)
	}
	c.Connected(c.now)
	c.renewInFirstEpoch(c.now, &pb.Invalidation{Name: "/changed"})
	if asked, _ := c.sent(); len(asked) != 1 || asked[0].Read.GetName() != "/changed" || len(seen) != 1 {
		t.Errorf("after it, it asked %v and saw %v", asked, seen)
	}
}

func TestClosingFailsTheReadsThatWaitForARenewal(t *testing.T) {
	c := open(1 << 20)
	c.fill("/f")
	c.lapse()
	var got error
	c.Read(c.now, "/f", false, func(_ *session.Answer, err error) { got = err })
	c.Close(c.now, func() {})
	if !errors.Is(got, session.ErrClosed) {
		t.Errorf("the read got %v", got)
	}
}
