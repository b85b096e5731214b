package witness

import (
	"cmp"
	"slices"
	"time"
)

// A tenure is what the record shows of one grant.
type tenure struct {
	grant *Event
	sure  time.Duration // it stood at least until then
	over  *Event        // the first to show that it no longer did: its release, or the grant that succeeded it
}

// tenures returns those of one lock, by number.
func (t *trial) tenures(history []*Event) map[uint64]*tenure {
	grants := those(history, did(acquires))
	slices.SortFunc(grants, func(a, b *Event) int { return cmp.Compare(b.Number, a.Number) })
	tenures := map[uint64]*tenure{}
	next, nextExclusive := firstToEnd(nil), firstToEnd(nil)
	for _, g := range grants {
		tenures[g.Number] = &tenure{grant: g, sure: t.keeps[g.Session], over: nextExclusive}
		if !g.Shared {
			tenures[g.Number].over = next
			nextExclusive = firstToEnd([]*Event{nextExclusive, g})
		}
		next = firstToEnd([]*Event{next, g})
	}
	for _, e := range history {
		if held := tenures[e.Number]; e.Verb == releases {
			held.sure = min(held.sure, e.Began)
			if e.Outcome == done && e.Ended < held.over.Ended {
				held.over = e
			}
		}
	}
	return tenures
}

func (t *trial) judgeLocks() {
	alone := t.rule("P2", "nobody believes in a lock that has been granted to a rival")
	patient := t.rule("P6", "a lock goes to no rival while its holder has a lease and has not let go")
	fenced := t.rule("P3", "a sequencer passes no check and guards no write once its grant is over")
	honoured := t.rule("P6", "a sequencer is not called stale while its grant stands")
	for _, history := range t.under(locksDir) {
		tenures := t.tenures(history)
		for _, e := range history {
			switch held := tenures[e.Number]; {
			case held == nil:
			case e.Verb == acquires:
				patient.expect(held.over.Ended >= held.sure, e, held.over)
			case e.Verb == believes && e.Outcome == done:
				alone.expect(e.Began <= held.over.Ended, held.over, e)
			case e.Verb != checks && e.Verb != fences:
			case e.Began > held.over.Ended:
				fenced.expect(e.Outcome != done, held.over, e)
			case e.Ended < held.sure:
				honoured.expect(e.Outcome != stale, held.grant, e)
			}
		}
	}
	t.judgeNumbers()
}

func (t *trial) judgeNumbers() {
	rising := t.rule("P3", "a grant's number is its own, and above all that anyone had been given")
	grants := those(t.events, did(acquires))
	known, taken := newFloor(grants, number), map[uint64]*Event{}
	for _, e := range grants {
		higher := known.before(e.Began)
		rising.expect(e.Number > higher.Number && taken[e.Number] == nil, higher, taken[e.Number], e)
		taken[e.Number] = e
	}

	// This needs no clock at all.
	inTurn := t.rule("P2", "in the order of revisions, rivals' guarded writes never interleave")
	for _, history := range t.under(locksDir) {
		guarded := those(history, did(fences))
		slices.SortFunc(guarded, func(a, b *Event) int { return cmp.Compare(a.Version, b.Version) })
		highest, highestExclusive := new(Event), new(Event)
		for _, e := range guarded {
			rival := highest
			if e.Shared {
				rival = highestExclusive
			}
			inTurn.expect(e.Number >= rival.Number, rival, e)
			if e.Number > highest.Number {
				highest = e
			}
			if !e.Shared && e.Number > highestExclusive.Number {
				highestExclusive = e
			}
		}
	}
}
