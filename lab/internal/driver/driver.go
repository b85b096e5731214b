// Package driver plays a workload's clients against a cell that is up, and
// records what they are told. It judges nothing: that is for package check.
//
// A run is one Setup, and then any number of shards, each in a process of its
// own. The slots of every group are dealt out to its shards in turn, and each
// shard plays its slots' share of every stream.
package driver

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/system"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

const (
	// callTimeout is how long the driver waits for anything outside the timed
	// part, and for operations still unanswered at its end.
	callTimeout = 90 * time.Second
	// width is how many untimed things a process does at once.
	width = 256
)

// Config says what to play, and against what.
type Config struct {
	Workload []byte // the file
	Scale    float64
	System   system.System
	Cell     []string // where clients connect
	Root     string   // the directory for all that the workload makes

	// Shard i of Shards, counting from 0. Setup leaves both 0.
	Shard, Shards int
	// Board is where shard 0 listens for the others, if NeedsBoard.
	Board string
	// Zone is where this machine is. If it is empty, the workload gives each session its zone.
	Zone string
	// Batched has Setup create many files in each change. The sessions must be system.BatchWriters.
	Batched bool
}

// A driver is what the set-up and a shard have in common.
type driver struct {
	Config
	w        *workload.Workload
	layout   *layout
	network  network
	recorder history.Recorder
	meter    *meter
	cache    cacheMeter
	numbers  atomic.Uint64
	width    int
	outageAt atomic.Int64 // the history.Time at which the last began that ends every session
}

func newDriver(cfg Config) (*driver, error) {
	w, err := workload.Parse(cfg.Workload, cfg.Scale)
	if err != nil {
		return nil, err
	}
	return &driver{Config: cfg, w: w, layout: newLayout(w, cfg.Root), network: network{shard: cfg.Shard}, meter: newMeter(), width: width}, nil
}

// nextNumber returns a number for a session or a value that no process of the
// run will use again.
func (d *driver) nextNumber() uint64 {
	const block = 1e12 // decimal, so that a message shows whose number it is
	process := uint64(d.Shard + min(d.Shards, 1))
	return process*block + d.numbers.Add(1)
}

func (d *driver) finish(start history.Time) *figures.Part {
	p := d.meter.finish()
	p.Workload, p.Scale = d.Workload, d.Scale
	if n := d.network.starved.Load(); n > 0 {
		p.Errors["dialing: a driver ran out of descriptors; give more --shards"] = int(n)
	}
	p.Allowances = d.System.Traits().Allowances
	p.Packed = d.System.Traits().Packed
	p.Shard, p.Shards, p.Start, p.History = d.Shard, d.Shards, start, d.recorder.History()
	return p
}

// inParallel does n untimed things, and stops at the first that fails or is
// not done within callTimeout.
func inParallel(ctx context.Context, n int, do func(ctx context.Context, i int) error) error {
	return inParallelUpTo(ctx, width, n, do)
}

// inParallel is the function, at the driver's own width.
func (d *driver) inParallel(ctx context.Context, n int, do func(ctx context.Context, i int) error) error {
	return inParallelUpTo(ctx, d.width, n, do)
}

func inParallelUpTo(ctx context.Context, width, n int, do func(ctx context.Context, i int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var next atomic.Int64
	for range min(n, width) {
		group.Go(func() error {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				one, cancel := context.WithTimeout(ctx, callTimeout)
				err := do(one, i)
				cancel()
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// sleep returns false if ctx ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	if d <= 0 { // a timer that is already due is not safe: see clock.After
		return ctx.Err() == nil
	}
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

func sleepUntil(ctx context.Context, t history.Time) bool { return sleep(ctx, t.Sub(history.Now())) }

func while(doing string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", doing, err)
}
