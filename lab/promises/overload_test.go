//go:build linux

package promises

import (
	"context"
	"fmt"
	"testing"

	"github.com/tallowmere/bastion"
)

// One client sends far more than any queue holds, and another asks for far more
// than it reads. Both may wait for it; nobody else may lose anything.
func TestLoadBesideGreedyClients(t *testing.T) {
	ctx := parallel(t)
	c, g := startCell(t, roomy), newGate(t)
	l := startLoad(c)
	flooder, hoarder, full := c.dial(), c.dial(g.option()), make([]byte, bastion.MaxFileSize)
	got(flooder.Write(ctx, "/full", full)).ok(t)
	g.deaf.Store(true)
	for range 2000 {
		later(func() (bastion.File, error) { return hoarder.Fetch(ctx, "/full") })
	}
	var writes []<-chan answer[uint64]
	for i := range 10_000 {
		data := full[:10]
		if i%50 == 0 {
			data = full
		}
		writes = append(writes, later(func() (uint64, error) { return flooder.Create(ctx, fmt.Sprint("/flood/", i), data, bastion.Parents()) }))
	}
	eventually(t, "the flood has begun", func() bool { return len(writes[0]) > 0 })
	c.failOver(killed)
	for _, write := range writes {
		(<-write).ok(t) // the library sends again what is refused
	}
	equal(t, "the number of files", read(ctx, flooder.List, "/flood").ok(t).Len(), len(writes))
	l.finish()
}

// Hundreds die at once, and the master dies among their expiries.
func TestMassDeathSparesTheLiving(t *testing.T) {
	ctx := parallel(t)
	c := startCell(t, brief)
	var doomed []*bastion.Client
	for i := range 300 {
		client := c.dial()
		got(client.Create(ctx, fmt.Sprint("/members/", i), nil, bastion.Ephemeral(), bastion.Parents())).ok(t)
		later(func() (*bastion.Lock, error) { return client.Acquire(context.Background(), "/members") })
		doomed = append(doomed, client)
	}
	survivor := c.dial()
	e := takeHoldings(ctx, t, survivor, "/job")
	awaitClaims(ctx, t, survivor, "/members", 1, len(doomed)-1)
	watch := follower{Watcher: got(survivor.WatchChildren(ctx, "/members")).ok(t)}
	for _, client := range doomed {
		abandon(client)
	}
	members := func() bastion.Listing { return read(ctx, survivor.List, "/members").ok(t) }
	eventually(t, "the first has gone", func() bool { return members().Len() < len(doomed) })
	kill(c.master())
	eventually(t, "all have gone", func() bool { return members().Len() == 0 })
	got(watch.await(ctx, members().Version)).ok(t)
	awaitClaims(ctx, t, survivor, "/members", 0, 0)
	must(t, e.intact(ctx, c.dial()))
}
