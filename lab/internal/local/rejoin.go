package local

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/figures"
)

// A restarts is the record of the servers that events have started again. It belongs to injectFaults.
type restarts struct {
	count     map[*cell.Server]int
	rejoins   []*figures.Rejoin // each belongs to a goroutine of following
	following sync.WaitGroup
}

// noteRestarts follows those of the servers that are Bastion's replicas, until they have caught up or ctx ends.
func (r *run) noteRestarts(ctx context.Context, restarted []*cell.Server, at time.Duration, wiped bool) {
	for _, s := range restarted {
		r.restarts.count[s]++
		if r.logs != nil && at < r.w.Duration.Duration && slices.Contains(r.cell.Replicas, s) {
			rejoin := figures.NewRejoin(s.Name, at, wiped)
			r.restarts.rejoins = append(r.restarts.rejoins, rejoin)
			r.restarts.following.Go(func() { r.followRejoin(ctx, s, rejoin) })
		}
	}
}

// followRejoin takes a replica to be current once it has applied all that the master had at the last asking.
func (r *run) followRejoin(ctx context.Context, s *cell.Server, rejoin *figures.Rejoin) {
	applied := func(s *cell.Server) (uint64, error) {
		poll, cancel := context.WithTimeout(ctx, pollTimeout)
		defer cancel()
		return r.logs.Applied(poll, s.Node)
	}
	started, goal := time.Now(), uint64(math.MaxUint64)
	for sleepUntil(ctx, time.Now().Add(pollInterval)) {
		if index, err := applied(s); err == nil {
			took := time.Since(started).Seconds()
			rejoin.AnswersS = min(rejoin.AnswersS, took)
			if index >= goal {
				rejoin.CurrentS = took
				return
			}
		}
		if index, err := applied(r.masters.latest()); err == nil {
			goal = index
		}
	}
}
