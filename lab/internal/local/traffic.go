package local

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/system"
)

// countEvery is how often the replicas are asked for their counts. One that is killed takes so much of them with it.
const countEvery = time.Second

// countTraffic returns how much of each kind the masters dealt with in a second of the timed part, and the replicas' slowest syncs. Both may be nil.
func (r *run) countTraffic(ctx context.Context, begin time.Time) (map[string]float64, *figures.Syncs) {
	if !r.CountTraffic {
		return nil, nil
	}
	syncs := figures.NewSyncs(r.w.Duration.Duration)
	var mu sync.Mutex
	sum := map[string]float64{}
	var asking sync.WaitGroup
	for _, replica := range r.cell.Replicas {
		asking.Go(func() {
			counts := trafficOf(ctx, replica.Node, begin, begin.Add(r.w.Duration.Duration), func(s system.Sample) {
				began := time.Now().Add(-time.Duration(s.SyncAge * float64(time.Second)))
				if began.Before(replica.Resumed()) {
					return // it was the pause that took the time
				}
				mu.Lock()
				defer mu.Unlock()
				syncs.Add(replica.Name, began.Sub(begin).Seconds(), 1000*s.SlowestSync)
			})
			mu.Lock()
			defer mu.Unlock()
			for kind, n := range counts {
				sum[kind] += n / r.w.Duration.Seconds()
			}
		})
	}
	asking.Wait()
	if syncs.LongestMs == 0 { // an older release does not say
		return sum, nil
	}
	return sum, syncs
}

// trafficOf returns how far one replica's counts have risen between two times, through its restarts. It shows each sample to observe.
func trafficOf(ctx context.Context, replica cell.Node, from, until time.Time, observe func(system.Sample)) map[string]float64 {
	risen := map[string]float64{}
	var last map[string]float64
	for at := from; !at.After(until) && sleepUntil(ctx, at); at = at.Add(countEvery) {
		asking, cancel := context.WithDeadline(ctx, at.Add(countEvery))
		sample, err := system.TakeSample(asking, replica)
		cancel()
		if err != nil {
			continue // it has been struck
		}
		observe(sample)
		counts := sample.Traffic
		for kind, before := range last {
			if hasRestarted := counts[kind] < before; hasRestarted {
				before = 0
			}
			risen[kind] += counts[kind] - before
		}
		last = counts
	}
	return risen
}
