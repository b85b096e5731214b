package hostile

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
)

// callers is how many calls the bystander keeps in flight. Each waits for the last, so every delay counts.
const callers = 16

// BenchmarkBystander reports the bystander's writes and uncached reads a second, alone and beside the
// hostile tenant, and the part that it keeps. The two alternate, once in each iteration. The
// hostile tenant has built all that the test's does, short of filling the cap, and floods with no pauses.
func BenchmarkBystander(b *testing.B) {
	_, o, _ := size()
	c := startCell(b, 8<<30)
	alice := c.bystander(c.proxy()).client
	mallory := c.spawn(o)
	do := func(b *testing.B, command string) {
		if r := mallory.do(c.ctx, command); r.Error != "" {
			b.Fatalf("the hostile tenant: %s", r.Error)
		}
	}
	do(b, "prepare")
	do(b, "build")
	for _, f := range append([]flood{{name: "all"}}, floods...) {
		b.Run(f.name, func(b *testing.B) {
			var alone, beside throughput
			for b.Loop() {
				c.awaitQuiet()
				alone.measure(c.ctx, alice)
				do(b, "flood "+f.name+" 0s")
				time.Sleep(time.Second) // for its queues to fill
				beside.measure(c.ctx, alice)
				do(b, "rest")
			}
			n := float64(b.N)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(alone.writes/n, "writes/s-alone")
			b.ReportMetric(beside.writes/n, "writes/s-beside")
			b.ReportMetric(beside.writes/alone.writes, "writes-kept")
			b.ReportMetric(alone.reads/n, "reads/s-alone")
			b.ReportMetric(beside.reads/n, "reads/s-beside")
			b.ReportMetric(beside.reads/alone.reads, "reads-kept")
		})
	}
}

// awaitQuiet waits until the master has done what the last flood left it.
func (c *cell) awaitQuiet() {
	c.eventually("the master is idle", func() bool {
		metrics := must(c.metrics(c.master()))
		return figure(metrics, `bastion_master_pool_bytes{pool="changes"}`)+figure(metrics, `bastion_master_pool_bytes{pool="fetches"}`) == 0
	})
	time.Sleep(time.Second) // for the stores
}

// throughput is a sum of calls a second.
type throughput struct{ writes, reads float64 }

func (t *throughput) measure(ctx context.Context, c *bastion.Client) {
	t.writes += perSecond(func(path string) { must(c.Write(ctx, path, largest[:100])) })
	t.reads += perSecond(func(path string) { must(c.Fetch(ctx, path)) })
}

func perSecond(call func(path string)) float64 {
	var done atomic.Int64
	var all sync.WaitGroup
	began := time.Now()
	for i := range callers {
		all.Go(func() {
			for path := fmt.Sprint("/bystander/", i); time.Since(began) < time.Second; done.Add(1) {
				call(path)
			}
		})
	}
	all.Wait()
	return float64(done.Load()) / time.Since(began).Seconds()
}
