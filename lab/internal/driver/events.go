package driver

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// playEvents does the events that befall clients. Those that befall servers
// are for whoever runs the cell.
func (sh *Shard) playEvents(ctx context.Context) {
	for n, o := range sh.w.Schedule() {
		drawn := sh.shuffleSlots(n, o) // which takes too long to be done when the fault is due
		if (len(drawn) > 0 || o.Do == workload.Publish || sh.endsEverySession(o)) && !sleepUntil(ctx, sh.begin.Add(o.Begin)) {
			return
		}
		var victims []*session
		for _, d := range drawn {
			victims = append(victims, sh.victims(d, o)...)
		}
		switch o.Do {
		case workload.Publish:
			if sh.Shard == 0 {
				sh.background.Go(func() { sh.publish(o) })
			}
		case workload.FreezeClients:
			for _, s := range victims {
				s.freeze(o.End - o.Begin)
			}
		case workload.CrashClients, workload.LoseZone:
			crash(victims...)
			sh.background.Go(func() { sh.startBatch(ctx, n, victims, sh.begin.Add(o.End)) })
		case workload.KillCell:
			if sh.endsEverySession(o) {
				sh.beginOutage(ctx, n, o)
			}
		default:
		}
	}
}

// A draw is the order in which an occurrence takes the slots of a whole group. It is the same in every shard.
type draw struct {
	group *group
	slots []int
	rand  *rand.Rand
}

// shuffleSlots returns a draw for each group that the nth occurrence strikes.
func (sh *Shard) shuffleSlots(n int, o workload.Occurrence) (drawn []draw) {
	for _, g := range sh.groups {
		if g.name != o.Group && o.Do != workload.LoseZone {
			continue
		}
		r := sh.w.Rand("victims", n)
		slots := r.Perm(g.Sessions)
		if o.Do == workload.LoseZone {
			sh.lostZoneFirst(g, slots)
		}
		drawn = append(drawn, draw{g, slots, r})
	}
	return drawn
}

// lostZoneFirst puts the slots of the zone that is lost before the others.
func (sh *Shard) lostZoneFirst(g *group, slots []int) {
	slices.SortStableFunc(slots, func(a, b int) int { return cmp.Compare(sh.w.ZoneOfSession(g.Group, a), sh.w.ZoneOfSession(g.Group, b)) })
}

// victims takes those of a draw's victims that are this shard's.
func (sh *Shard) victims(d draw, o workload.Occurrence) (taken []*session) {
	g, left := d.group, o.Victims(d.group.Group)
	order := d.slots
	if o.Do == workload.FreezeClients {
		holders := sh.grantBoard.holding(g.name)
		first := slices.DeleteFunc(slices.Clone(order), func(number int) bool { return !holders[number] })
		order = slices.Concat(first, slices.DeleteFunc(order, func(number int) bool { return holders[number] }))
	}
	for _, number := range order {
		if left == 0 {
			break
		}
		if g.silentUntil[number] > o.Begin {
			continue
		}
		left--
		g.silentUntil[number] = o.End
		if _, ours := slices.BinarySearch(g.slots, number); !ours {
			continue
		}
		if s := g.take(number, d.rand); s != nil {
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
			crash(s)
		} else {
			sh.background.Go(func() { s.retire(sh.working) })
		}
		sh.replace(ctx, s, p.next)
	}
}
