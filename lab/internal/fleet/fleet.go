// Package fleet measures what a fleet costs the master, with many sessions to a
// connection, so that one machine can hold a million.
//
// The replicas are real, and cannot tell. So are the writers, who play an
// ordinary checked workload through a real proxy. What is left out is the cost
// of the other sessions' sockets, which falls on proxies and clients alone.
package fleet

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/local"
	"github.com/tallowmere/bastion/lab/internal/system"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// writes are Tallowmere's, less the big files, which nobody here caches.
const writes = `
name: fleet
seed: 1
warmup: %v
duration: %v
filesets:
  configs:   {count: 20000,  size: {median: 2KiB, sigma: 1.5}, per_dir: 100}
  addresses: {count: 200000, size: {median: 200, sigma: 0.5}, absent: 0.1}
  leaders:   {count: 3000,   size: {fixed: 100}}
  state:     {count: 30000,  size: {median: 700, sigma: 1.2}}
groups:
  writers:
    sessions: 200
    ops:
      - {op: write, on: state,     rate: 4490, zipf: 0.99}
      - {op: write, on: addresses, rate: 500,  zipf: 0.6, offset: 1000}
      - {op: write, on: configs,   rate: 5,    zipf: 0.5}
      - {op: write, on: leaders,   rate: 5}
events: [{at: %v, do: kill_master}]
`

// afterFailover is how long the run goes on after the kill: time for a session that
// the new master never renews to be seen as lost.
const afterFailover = bastion.DefaultSessionLease + time.Second

// A Result is what one size of fleet costs. lab/README.md defines its keys.
type Result struct {
	Sessions          int     `json:"sessions"`
	SharedConnections int     `json:"shared_connections"`
	OpenedPerS        float64 `json:"opened_per_s"`

	GapMs        float64 `json:"gap_ms"`
	SessionsLost int     `json:"sessions_lost"`
	CachesLapsed int     `json:"caches_lapsed"`
	Revalidated  int     `json:"entries_revalidated"`

	HeapPerSession float64 `json:"heap_bytes_per_session"`
	RSSPerSession  float64 `json:"rss_bytes_per_session,omitempty"` // see Report.Add
	HeapMiB        float64 `json:"heap_mib"`
	RSSMiB         float64 `json:"rss_mib"`
	LogMiB         float64 `json:"log_mib"`

	Empty      Load `json:"empty"`
	KeepAlives Load `json:"keep_alives_alone"`
	Steady     Load `json:"steady"`
	Failover   Load `json:"second_after_failover"`

	Writers *figures.Result `json:"writers"`
}

// Failed reports whether a promise was broken or a session lost.
func (r *Result) Failed() bool { return r.SessionsLost > 0 || r.Writers.Err() != nil }

type trial struct {
	Result
	cfg        local.Config
	w          *workload.Workload
	window     time.Duration
	sessionSet sessionSet
	cell       *cell.Cell
	cellName   string
}

// Run holds the given number of sessions on a fresh cell, watches its master
// for a window with no writes and for another with them, and kills it.
// The scale in cfg is that of the files and the writes.
func Run(ctx context.Context, cfg local.Config, sessions int, window time.Duration) (_ *Result, err error) {
	t := &trial{Result: Result{Sessions: sessions}, cfg: cfg, window: window}
	// The kill comes a little after the steady window, so as to be no part of it.
	cfg.Workload = fmt.Appendf(nil, writes, window/2, window+afterFailover, window+window/10)
	if t.w, err = workload.Parse(cfg.Workload, cfg.Scale); err != nil {
		return nil, err
	}
	life, stop := context.WithCancel(ctx)
	defer t.sessionSet.running.Wait()
	defer stop()
	cfg.System, cfg.Proxies, cfg.Beside = system.Profiled{System: cfg.System}, 1, t.watch
	cfg.Before = func(ctx context.Context, c *cell.Cell) error { return t.openSessions(ctx, life, c) }
	if t.Writers, err = local.Run(ctx, cfg); err != nil {
		return nil, err
	}
	t.GapMs, t.SessionsLost = t.Writers.LongestGapMs, t.SessionsLost+t.Writers.SessionsLost
	return &t.Result, nil
}

// openSessions opens the sessions, and measures what they cost when nothing else goes on.
func (t *trial) openSessions(ctx, life context.Context, c *cell.Cell) error {
	status, err := bastion.FetchStatus(ctx, c.Replicas[0].Addr.String())
	if err != nil {
		return err
	}
	t.cell, t.cellName = c, status.Cell
	master := status.Master
	before, err := t.measureMemory(ctx, master)
	if err != nil {
		return err
	}
	t.Empty = t.loadOver(ctx, master, t.window/5)

	t.cfg.Report("opening %d sessions on shared connections; the master's profiles are at http://%v/debug/pprof/",
		t.Sessions, system.ProfileAddr(t.replica(master).Node))
	t.sessionSet.start(life, status, t.w, t.Sessions)
	began := time.Now()
	if err := t.sessionSet.awaitWarm(ctx, t.Sessions, t.cfg.Report); err != nil {
		return err
	}
	t.SharedConnections, t.OpenedPerS = len(t.sessionSet.proxies), float64(t.Sessions)/time.Since(began).Seconds()

	t.awaitCompaction(ctx)
	master = t.sessionSet.count().master
	after, err := t.measureMemory(ctx, master)
	if err != nil {
		return err
	}
	t.HeapMiB, t.RSSMiB, t.LogMiB = after.heap/(1<<20), after.resident/(1<<20), after.log/(1<<20)
	t.HeapPerSession = (after.heap - after.log - (before.heap - before.log)) / float64(t.Sessions)
	t.cfg.Report("timing KeepAlives alone")
	t.KeepAlives = t.loadOver(ctx, master, t.window)
	return nil
}

// watch measures the master under writes, and its successor's first second.
func (t *trial) watch(ctx context.Context, at local.Stage) error {
	clock.Sleep(ctx, time.Until(at.Begin))
	t.sessionSet.countLost()
	atBegin := t.sessionSet.count()
	old := atBegin.master
	t.Steady = t.loadOver(ctx, old, t.window)

	before := t.sample()
	for now := before; now.master == old || now.master == ""; now = t.sample() {
		if before = now; !clock.Sleep(ctx, tick) || time.Now().After(at.End) {
			return errors.New("no master took the place of the one that was killed")
		}
	}
	successor := t.sessionSet.count().master
	clock.Sleep(ctx, time.Until(before.at.Add(time.Second)))
	t.Failover = t.sample().since(before, successor)

	clock.Sleep(ctx, time.Until(at.End))
	t.SessionsLost = t.sessionSet.countLost()
	atEnd := t.sessionSet.count()
	t.CachesLapsed = atEnd.lapses - atBegin.lapses
	t.Revalidated = atEnd.revalidations - atBegin.revalidations
	return atEnd.err
}
