package coord_test

import (
	"bytes"
	"flag"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/coord"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestATakePassesTheItemsThatOthersHaveTurnsForWhileMoreAreFree(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	ctx, other, q := cell.Context(), cell.Dial(), coord.Queue{Client: cell.Dial(), Dir: dir}
	for _, data := range "abcd" {
		expect.That(q.Put(ctx, []byte{byte(data)})).OK(t)
	}
	for range 2 {
		expect.That(other.CreateSequential(ctx, dir+"/turn-", nil, bastion.Ephemeral())).OK(t)
	}
	var order []byte
	for range 4 {
		order = append(order, expect.That(q.Take(ctx)).OK(t).Data...)
	}
	expect.Equal(t, string(order), "cdab")
	expect.Equal(t, strings.Count(fmt.Sprint(expect.That(other.List(ctx, dir)).OK(t).Names()), "turn-"), 2)
}

func TestConsumersSeldomClaimTheSameItem(t *testing.T) {
	t.Parallel()
	const consumers, each = 8, 10
	cell := bastiontest.Start(t, bastiontest.Leases(30*time.Second, time.Minute))
	ctx, producer := cell.Context(), coord.Queue{Client: cell.Dial(), Dir: dir}
	for range consumers * (each + 1) {
		expect.That(producer.Put(ctx, nil)).OK(t)
	}
	var claims atomic.Int64
	count := func(b []byte) { claims.Add(int64(bytes.Count(b, []byte("+taken")))) }
	var link tap
	link.beforeWrite.Store(&count)
	var takers sync.WaitGroup
	for range consumers {
		c := expect.That(bastion.Dial(ctx, cell.Addrs(), bastion.WithDialer(link.dial))).OK(t)
		defer c.Close()
		takers.Go(func() {
			for range each {
				if _, err := (coord.Queue{Client: c, Dir: dir}).Take(ctx); err != nil {
					t.Error(err)
				}
			}
		})
	}
	takers.Wait()
	if got := claims.Load(); got < consumers*each || got > 2*consumers*each {
		t.Errorf("%d items took %d claims", consumers*each, got)
	}
	if names := fmt.Sprint(expect.That(producer.Client.List(ctx, dir)).OK(t).Names()); strings.Contains(names, "turn-") {
		t.Errorf("a turn is left in %s", names)
	}
}

var queueCell = flag.String("queue.cell", "", "the cell on which BenchmarkConsumers runs")
var queueDelay = flag.Duration("queue.delay", 0, "added to each request of BenchmarkConsumers, so that a small machine's cores are not the limit")

// Each iteration is an item that is taken and done. All are put beforehand.
func BenchmarkConsumers(b *testing.B) {
	if *queueCell == "" {
		b.Skip("give -queue.cell")
	}
	for _, consumers := range []int{1, 16, 64} {
		b.Run(fmt.Sprint(consumers), func(b *testing.B) {
			ctx, path := b.Context(), fmt.Sprint("/queue-", time.Now().UnixNano())
			var claims atomic.Int64
			note := func(sent []byte) {
				claims.Add(int64(bytes.Count(sent, []byte("+taken"))))
				time.Sleep(*queueDelay)
			}
			var link tap
			queues := make([]coord.Queue, consumers)
			for i := range queues {
				queues[i] = coord.Queue{Client: expect.That(bastion.Dial(ctx, *queueCell, bastion.WithDialer(link.dial))).OK(b), Dir: path}
				defer queues[i].Client.Close()
			}
			shareOut := func(work func(coord.Queue) error) {
				var begun atomic.Int64
				var all sync.WaitGroup
				for _, q := range queues {
					all.Go(func() {
						for begun.Add(1) <= int64(b.N) {
							if err := work(q); err != nil {
								b.Error(err)
							}
						}
					})
				}
				all.Wait()
			}
			shareOut(func(q coord.Queue) error { _, err := q.Put(ctx, nil); return err })
			link.beforeWrite.Store(&note)
			b.ResetTimer()
			shareOut(func(q coord.Queue) error {
				item, err := q.Take(ctx)
				if err != nil {
					return err
				}
				return item.Done(ctx)
			})
			b.StopTimer()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "items/s")
			b.ReportMetric(float64(claims.Load())/float64(b.N)-2, "claims/item") // Done names the file twice
		})
	}
}
