package stats_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/stats"
)

func TestABucketIncludesItsBound(t *testing.T) {
	for d, bucket := range map[time.Duration]int{
		0: 0, stats.Bound(0): 0, stats.Bound(0) + 1: 1, time.Millisecond: 3, time.Millisecond + 1: 4, time.Hour: stats.Buckets - 1,
	} {
		var h stats.Histogram
		if h.Observe(d); h.Counts[bucket] != 1 {
			t.Errorf("%v is not in bucket %d: %v", d, bucket, h.Counts)
		}
	}
}

func TestQuantilesOfAnInterval(t *testing.T) {
	var h stats.Histogram
	for range 1000 {
		h.Observe(time.Second)
	}
	before := h
	if got := h.Since(&before).Quantile(0.99); got != 0 {
		t.Errorf("the p99 of nothing is %v", got)
	}
	for i := range 1000 {
		h.Observe(time.Duration(i+1) * 16 * time.Microsecond)
	}
	if got := h.Since(&before).Quantile(0.75); got != 12*time.Millisecond {
		t.Errorf("the p75 of 0 to 16 ms is %v", got)
	}
}

// Every tenth event is hot, a rhythm that a fixed stride could miss for ever.
func TestASampleFindsTheHeavyAmongTheMany(t *testing.T) {
	const events, relaxEvery = 4_000_000, 100_000
	var sampler stats.Sampler
	var top stats.Top
	samples := 0
	for i := range events {
		if i%relaxEvery == 0 {
			sampler.Relax()
		}
		if sampler.Skip() {
			continue
		}
		name := "hot"
		if samples++; i%10 != 0 {
			name = fmt.Sprint("cold", i)
		}
		top.Add(name, sampler.Take())
	}
	got := top.Heaviest(2)
	if len(got) != 1 || got[0].Name != "hot" || math.Abs(got[0].Weight/(events/10)-1) > 0.15 {
		t.Errorf("got %v, want hot with about %d, and nothing else", got, events/10)
	}
	if samples > events/200 {
		t.Errorf("%d samples of %d events", samples, events)
	}
}

func TestRareEventsAreAllCounted(t *testing.T) {
	var sampler stats.Sampler
	for i := range 1000 {
		if i%100 == 0 {
			sampler.Relax()
		}
		if sampler.Skip() || sampler.Take() != 1 {
			t.Fatalf("event %d was not counted as itself", i)
		}
	}
}

func BenchmarkRequest(b *testing.B) {
	names := make([]string, 4096)
	for i := range names {
		names[i] = fmt.Sprintf("/service/config/%04d", i)
	}
	var sampler stats.Sampler
	var top stats.Top
	var h stats.Histogram
	for i := 0; b.Loop(); i++ {
		if i%50_000 == 0 {
			sampler.Relax()
		}
		if h.Observe(time.Duration(i)); !sampler.Skip() {
			top.Add(names[i%len(names)], sampler.Take())
		}
	}
}
