package zk_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/budget"
	"github.com/tallowmere/bastion/internal/core/zk"
	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/pb"
)

func (r *rig) flushAll() {
	for more := true; more; {
		more = r.front.Flush(r.now)
	}
}

func TestAHerdOfReadersTakesTurnsAndHoldsUpNoOtherPrincipal(t *testing.T) {
	r := newRig(t)
	var herd []*client
	for range 1000 {
		c := r.open(named("a"))
		c.send(get("/a", false))
		herd = append(herd, c)
	}
	equal(t, len(herd[500].calls), 0)
	other := r.open(named("b"))
	other.ask(get("/a", false))
	other.results(1, &pb.ZKResult{})
	large := &pb.ZKResult{Data: make([]byte, 250_000)}
	for len(herd) > 0 {
		n := 0
		for ; n < len(herd) && len(herd[n].calls) > 0; n++ {
			herd[n].results(1, large)
		}
		equal(t, n > 0 && r.front.Stats().Bytes < 100<<20, true)
		for _, c := range herd[:n] {
			c.renew()
			c.expect("#1 at 1")
			c.body = nil
		}
		herd = herd[n:]
		r.flushAll()
	}
}

func TestOnlyThoseWhoGatherHugeRepliesAreHungUpOn(t *testing.T) {
	r := newRig(t)
	modest, greedy := r.open(named("a")), []*client{r.open(named("a")), r.open(named("a")), r.open(named("a"))}
	for _, c := range r.clients {
		c.ask(fields{jute.OpGetChildren, "/", false})
	}
	page := &pb.ZKResult{Stat: &pb.ZKStat{}, Names: fields{strings.Repeat("x", 1<<20)}.Encode(), Count: 1, Next: "x"}
	for _, c := range greedy {
		for i := 0; i < 30 && len(c.calls) > 0; i++ {
			c.results(1, page)
		}
	}
	greedy[2].expect("hangup")
	page.Next = ""
	modest.results(1, page)
	modest.expect("#1 at 1")
}

func TestOnlyTheWatcherWhoHoldsTheEventsIsHungUpOn(t *testing.T) {
	r := newRig(t)
	sound, frozen := r.watching(get("/other", true)), r.watching(fields{jute.OpAddWatch, "/", 1})
	sound.ask(fields{jute.OpAddWatch, "/", 1})
	sound.results(10, &pb.ZKResult{})
	sound.expect("#2 at 10")
	r.pass(timeout * 3 / 5)
	const many = 10_000
	sound.ask(get("/a", false))
	sound.results(11, &pb.ZKResult{})
	sound.events(10, 11, slices.Repeat([]*pb.ZKEvent{event(11, changed, "/"+strings.Repeat("a", 4000))}, many)...)
	for range 2 * time.Second / zk.TickEvery {
		r.pass(zk.TickEvery)
		if len(sound.calls) > 0 {
			sound.check(sound.granted)
		}
		equal(t, r.front.Stats().Bytes < many*4000, true)
	}
	frozen.expect("hangup")
	equal(t, slices.Index(sound.heard, "#3 at 11"), many)
	equal(t, len(sound.heard), many+1)
}

func TestASmallProxyHasRoomForAsManyWatchesAsCachedNames(t *testing.T) {
	r := newRig(t)
	r.front = zk.New(r, zk.DefaultMount, budget.Proxy(512<<20), func() uint64 { return 7 })
	var paths, none []string
	for i := range 100 {
		paths = append(paths, fmt.Sprintf("/services/index/shard-%04d", i))
	}
	r.watching(get("/a", true))
	for range 1920 {
		c := r.open(named("a"))
		c.ask(fields{jute.OpSetWatches, uint64(10), paths, none, none})
		c.results(10, slices.Repeat([]*pb.ZKResult{{}}, len(paths))...)
		c.expect("#1 at 0")
	}
}

func TestALongACLMakesAStreamsTurnShorter(t *testing.T) {
	c := newRig(t).watching(fields{jute.OpAddWatch, "/", 1})
	closed := event(11, changed, "/a")
	closed.Acl = pb.Encode(&pb.ZKGrants{Grants: slices.Repeat([]*pb.ZKGrant{{Perms: pb.ZKPermRead, Scheme: "ip", Id: "10.0.0.0/8"}}, 200)})
	c.events(10, 11, slices.Repeat([]*pb.ZKEvent{closed}, 100)...)
	equal(t, c.front.Flush(c.now), true)
	c.flushAll()
	equal(t, c.poll.Feed.Since, 11)
	c.expect()
}

func TestLargeResultsComeOnlyToAReaderThatHasMemoryForThem(t *testing.T) {
	const herd, size, memory = 400, 1_000_000, 64 << 20
	z := newCell(t)
	z.front = zk.New(z.rig, zk.DefaultMount, budget.Proxy(8*memory), func() uint64 { return 7 })
	z.multi(z.alice, making("/large"), writing("/large", strings.Repeat("x", size)), making("/small"))
	var readers []*client
	for i := range herd {
		c := z.open(named("alice"))
		if i%2 == 0 {
			c.send(get("/small", false))
		}
		c.send(get("/large", false))
		readers = append(readers, c)
	}
	for served := 0; served < herd; {
		brought, wasAsked := 0, false
		for _, c := range slices.DeleteFunc(slices.Clone(readers), func(c *client) bool { return len(c.calls) == 0 }) { // as if all came at once
			wasAsked = true
			z.answerRead(c)
			if len(c.keepAlives) > 0 {
				c.renew()
			}
			if len(c.body) > size {
				brought += size
				served++
				c.body = nil
			}
		}
		if !wasAsked || brought > memory/2 {
			t.Fatalf("after %d were served, the calls that were out brought %d MiB", served, brought>>20)
		}
		z.flushAll()
	}
}
