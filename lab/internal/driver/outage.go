package driver

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// endsEverySession reports whether an occurrence keeps the cell away for longer than any lease and grace period.
func (sh *Shard) endsEverySession(o workload.Occurrence) bool {
	outlasts := func(g *group) bool { return g.timeouts.Lease+g.timeouts.Grace >= o.End-o.Begin }
	return o.Do == workload.KillCell && !slices.ContainsFunc(sh.groups, outlasts)
}

// predatesOutage reports whether such an outage has begun since the session was opened. Its loss is then of our own making.
func (c *client) predatesOutage() bool { return c.openedAt < history.Time(c.outageAt.Load()) }

// beginOutage plays the nth occurrence, which ends every session. They are given no more operations, as their callers would be waiting.
func (sh *Shard) beginOutage(ctx context.Context, n int, o workload.Occurrence) {
	sh.outageAt.Store(int64(history.Now().Add(time.Second))) // by when the cell is surely down
	sessions := slices.DeleteFunc(liveSessions(sh.groups), func(s *session) bool { return !s.group.takeIfLive(s) })
	sh.background.Go(func() { sh.replaceAsTheyExpire(ctx, n, sessions, sh.begin.Add(o.End)) })
}

// replaceAsTheyExpire has each client dial again as soon as its library gives its session up, and times them from the cell's return.
// A session that its system has kept is given operations again.
func (sh *Shard) replaceAsTheyExpire(ctx context.Context, n int, sessions []*session, returnsAt history.Time) {
	current := make([]history.Time, len(sessions))
	var starting sync.WaitGroup
	replaced := 0
	for len(sessions) > 0 && history.Now() < returnsAt && sleep(ctx, lookAgain) {
		sessions = slices.DeleteFunc(sessions, func(old *session) bool {
			if old.conn.Err() == nil {
				return false
			}
			at := &current[replaced]
			replaced++
			starting.Go(func() {
				old.retire(sh.working)
				*at = sh.restart(ctx, old, history.Now())
			})
			return true
		})
	}
	for _, s := range sessions {
		s.group.add(s)
	}
	starting.Wait()
	if replaced > 0 {
		sh.reportBatch(figures.Batch{Occurrence: n, Sessions: replaced, Due: returnsAt, Current: slices.Max(current)})
	}
}
