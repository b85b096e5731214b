package local

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/driver"
	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// How often progress is shown, and how often a shard sends a ShardStatus.
const (
	ProgressInterval = 5 * time.Second
	StatusInterval   = time.Second
)

// A ShardStatus is a line of JSON from a shard that was told to wait for its start.
type ShardStatus struct {
	Ready bool // it now waits for a line with the start
	driver.Progress
}

// A fleet is the shards' processes.
type fleet struct {
	shards []*shard
	ready  chan struct{} // one value from each
	done   chan struct{} // one value from each, when it has exited

	running sync.WaitGroup
	mu      sync.Mutex
	started time.Time
}

type shard struct {
	cmd    *exec.Cmd
	stdin  io.Writer
	out    string
	recent driver.Progress // guarded by fleet.mu
}

// startShards starts the shards, and calls abort if one fails. The fleet must
// be stopped even after an error.
func (r *run) startShards(ctx context.Context, abort context.CancelCauseFunc) (*fleet, error) {
	f := &fleet{ready: make(chan struct{}, r.Shards), done: make(chan struct{}, r.Shards)}
	file := filepath.Join(r.dir, "workload.yaml")
	if err := os.WriteFile(file, r.Workload, 0o600); err != nil {
		return f, err
	}
	// No server has the address before the first.
	first := r.cell.Replicas[0].Addr
	board := fmt.Sprintf("%v:%d", first.Addr().Prev(), first.Port())
	settings := r.driverRuntime()
	prepare := func() error { return errors.Join(r.driverCores.Confine(), r.clientPriority().Take()) }
	for i := 0; i < r.Shards && ctx.Err() == nil; i++ {
		s := &shard{out: filepath.Join(r.dir, fmt.Sprintf("shard%d.part", i))}
		s.cmd = cell.Command(slices.Concat(r.Shard, []string{
			file, "--scale", fmt.Sprint(r.Scale), "--cell", strings.Join(r.cell.ClientAddrs(), ","), "--root", Root,
			"--shard", fmt.Sprint(i), "--shards", fmt.Sprint(r.Shards), "--board", board, "--start", "-", "--out", s.out,
		}))
		if r.Profiles != "" {
			s.cmd.Args = append(s.cmd.Args, "--profile", r.profileFile(fmt.Sprint("driver", i)))
		}
		if r.Packed {
			s.cmd.Args = append(s.cmd.Args, r.hostProxies(i, s)...)
		}
		s.cmd.Env = append(slices.Clone(settings), os.Environ()...)
		if err := f.launch(s, prepare, func(err error) { abort(fmt.Errorf("driver %d: %w", i, err)) }); err != nil {
			return f, err
		}
	}
	return f, ctx.Err()
}

// driverRuntime returns the settings of Go's runtime for each driver.
//
// Idle threads spin, and would take the cores from the servers. And each
// collection of a driver's garbage delays thousands of clients at once, as no
// real fleet's would. So where memory is plenty it is put off until that is used,
// unless the clients are few: at their rates the fresh pages would cost far more.
func (r *run) driverRuntime() []string {
	if r.Packed {
		return r.packedRuntime()
	}
	const least, most, few = 2 << 30, 7 << 30, 500
	cores := runtime.GOMAXPROCS(0)
	threads := fmt.Sprint("GOMAXPROCS=", min(cores, max(4, cores/r.Shards)))
	if room := freeMemory() / 2 / float64(r.Shards); r.w.Sessions() > few && room >= least && !math.IsInf(room, 1) {
		// A limit that the buffers nearly fill would have the driver do nothing but collect.
		buffers := float64(r.System.Traits().SessionBuffers) * connections(r.w) / float64(r.Shards)
		return []string{threads, "GOGC=off", fmt.Sprint("GOMEMLIMIT=", int64(max(min(room, most), 2*buffers)))}
	}
	return []string{threads, "GOGC=400"}
}

func (f *fleet) launch(s *shard, prepare func() error, fail func(error)) (err error) {
	if s.stdin, err = s.cmd.StdinPipe(); err != nil {
		return err
	}
	statuses, stdout := io.Pipe()
	s.cmd.Stdout, s.cmd.Stderr = stdout, os.Stderr
	exited, err := cell.Spawn(s.cmd, prepare)
	if err != nil {
		return err
	}
	f.shards = append(f.shards, s)
	f.running.Go(func() { f.listen(s, statuses) })
	f.running.Go(func() {
		if err := <-exited; err != nil {
			fail(err)
		}
		_ = stdout.Close() // a pipe's Close cannot fail
		f.done <- struct{}{}
	})
	return nil
}

func (f *fleet) listen(s *shard, statuses *io.PipeReader) {
	defer statuses.Close()
	for decoder := json.NewDecoder(statuses); ; {
		var b ShardStatus
		if decoder.Decode(&b) != nil {
			return
		}
		f.mu.Lock()
		s.recent.Sessions = 0
		s.recent.Add(b.Progress)
		f.mu.Unlock()
		if b.Ready {
			f.ready <- struct{}{}
		}
	}
}

func (f *fleet) awaitAll(ctx context.Context, signal <-chan struct{}) error {
	for range f.shards {
		select {
		case <-signal:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (f *fleet) awaitReady(ctx context.Context) error { return f.awaitAll(ctx, f.ready) }

func (f *fleet) start(at time.Time) error {
	f.mu.Lock()
	f.started = at
	f.mu.Unlock()
	for _, s := range f.shards {
		if _, err := fmt.Fprintln(s.stdin, at.Format(time.RFC3339Nano)); err != nil {
			return err
		}
	}
	return nil
}

// finish waits for the shards to end, and returns their parts.
func (f *fleet) finish(ctx context.Context) (parts []*figures.Part, err error) {
	if err := f.awaitAll(ctx, f.done); err != nil {
		return nil, err
	}
	parts = make([]*figures.Part, len(f.shards))
	return parts, atOnce(len(parts), func(i int) (err error) {
		parts[i], err = figures.Load(f.shards[i].out)
		return err
	})
}

func (f *fleet) usage() (cpu time.Duration, resident int64) {
	for _, s := range f.shards {
		used, held := cell.ProcessUsage(s.cmd.Process.Pid)
		cpu += used
		resident += held
	}
	return cpu, resident
}

func (f *fleet) stop() {
	for _, s := range f.shards {
		_ = s.cmd.Process.Kill() // it may have exited
	}
	f.running.Wait()
}

func (f *fleet) showProgress(ctx context.Context, w *workload.Workload, report func(string, ...any)) {
	// Between the shards' statuses, so that each line has as many of them.
	next := time.Now().Add(StatusInterval / 2)
	for next = next.Add(ProgressInterval); sleepUntil(ctx, next); next = next.Add(ProgressInterval) {
		var sum driver.Progress
		f.mu.Lock()
		for _, s := range f.shards {
			sum.Add(s.recent)
			s.recent = driver.Progress{Sessions: s.recent.Sessions}
		}
		started := f.started
		f.mu.Unlock()
		switch at := time.Since(started.Add(w.Warmup.Duration)); {
		case started.IsZero():
			report("%d sessions are open", sum.Sessions)
		case at > w.Duration.Duration+ProgressInterval:
			report("%s reading everything back and closing; %d sessions are open", seconds(at), sum.Sessions)
		default:
			report("%s %s", seconds(at), sum.Over(ProgressInterval))
		}
	}
}
