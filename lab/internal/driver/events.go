package driver

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// playEvents does the events that befall clients. Those that befall servers
// are for whoever runs the cell.
func (sh *Shard) playEvents(ctx context.Context) {
	silentUntil := map[slot]time.Duration{}
	for n, o := range sh.w.Schedule() {
		if !sleepUntil(ctx, sh.begin.Add(o.Begin)) {
			return
		}
		switch o.Do {
		case workload.Publish:
			if sh.Shard == 0 {
				sh.background.Go(func() { sh.publish(o) })
			}
		case workload.FreezeClients:
			for _, s := range sh.victims(n, o, silentUntil) {
				s.freeze(o.End - o.Begin)
			}
		case workload.CrashClients:
			for _, s := range sh.victims(n, o, silentUntil) {
				s.crash()
				sh.replace(ctx, s, sh.begin.Add(o.End))
			}
		default:
		}
	}
}

// victims takes this shard's victims of the nth occurrence. Every shard draws
// the same slots from the whole group, and keeps those that are its own.
func (sh *Shard) victims(n int, o workload.Occurrence, silentUntil map[slot]time.Duration) (taken []*session) {
	g := sh.groups[slices.IndexFunc(sh.groups, func(g *group) bool { return g.name == o.Group })]
	r := sh.w.Rand("victims", n)
	var holders map[int]bool
	if o.Do == workload.FreezeClients {
		holders = sh.grantBoard.holding(g.name)
	}
	var first, rest []int
	for _, number := range r.Perm(g.Sessions) {
		switch {
		case silentUntil[slot{g.name, number}] > o.Begin:
		case holders[number]:
			first = append(first, number)
		default:
			rest = append(rest, number)
		}
	}
	drawn := append(first, rest...)
	for _, number := range drawn[:min(o.Count, len(drawn))] {
		silentUntil[slot{g.name, number}] = o.End
		if _, ours := slices.BinarySearch(g.slots, number); !ours {
			continue
		}
		if s := g.take(number, r); s != nil {
			taken = append(taken, s)
		}
	}
	return taken
}

func (sh *Shard) publish(o workload.Occurrence) {
	t := figures.Timing{Path: sh.layout.files[o.On].at(o.Item), Due: sh.begin.Add(o.Begin), End: history.Never}
	size, _ := sh.w.File(o.On, o.Item)
	if written, err := sh.helpers[0].write(sh.working, history.Change{Path: t.Path}, size, ""); err != nil {
		sh.meter.problem("publish", err)
	} else {
		t.End, t.Revision = written.End, written.Revision
	}
	sh.meter.update(func(p *figures.Part) { p.Publications = append(p.Publications, t) })
}

// churn replaces a group's sessions at its rate.
func (sh *Shard) churn(ctx context.Context, g *group) {
	p := newPoisson(sh.w.Rand("churn "+g.name, sh.Shard), g.Churn.Rate*g.share(), sh.start, sh.end)
	for ; p.next != history.Never && sleepUntil(ctx, p.next); p.advance() {
		s, crashes := g.take(anySlot, p.Rand), p.Float64() < g.Churn.Crash
		if s == nil {
			continue
		}
		if crashes {
			s.crash()
		} else {
			sh.background.Go(func() { s.retire(sh.working) })
		}
		sh.replace(ctx, s, p.next)
	}
}

// replace gives a session's slot to a new one at some time, unless ctx, the
// run, has ended by then.
func (sh *Shard) replace(ctx context.Context, old *session, at history.Time) {
	g, slot, turn := old.group, old.slot, old.turn
	sh.background.Go(func() {
		for ; at < sh.end && sleepUntil(ctx, at); at = history.Now().Add(time.Second) {
			turn++
			s, err := sh.open(sh.working, g, slot, turn)
			if err == nil {
				if err = s.subscribe(s.ctx); err == nil {
					s.begin()
					return
				}
				s.retire(sh.working)
			}
			sh.meter.problem("opening a session", err)
		}
	})
}
