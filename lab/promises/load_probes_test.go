//go:build linux

package promises

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
)

const (
	longestWait   = 5 * time.Second // what P10 lets a fault cost
	shortestLease = 3 * time.Second // the shortest for which P10 holds
)

var shortLease = bastion.WithLease(shortestLease)

// A probe is a session that holds a lock from start to finish, and times each write and read that it makes.
type probe struct {
	*worker
	only           *process // the one server that it can reach; nil if it can reach all
	lease, granted time.Duration
	waits          record[span]
	excused        []span // while its one server, or the cell's majority, was not well
}

type namedSpan struct {
	name string
	span
}

// probes test P10, and P6 for sessions that choose their leases. Only the test's goroutine uses these fields.
type probes struct {
	load        *load
	all         []*probe
	episodes    []namedSpan
	depositions []string // changes of master for which there was no fault
}

// probe starts probes that ask for the shortest lease, and expect to be granted the given one.
func (l *load) probe(granted time.Duration) *probes {
	ps := &probes{load: l}
	ps.add(granted)
	for _, door := range l.doors {
		ps.startOverHTTP(door)
	}
	l.judge("P10 serving", ps.judgeWaits)
	l.judge("P11 bounded", func(_ context.Context, t *testing.T, _ *bastion.Client) {
		for _, d := range ps.depositions {
			t.Error("with no fault, the master changed beside", d)
		}
	})
	l.judge("own leases", func(_ context.Context, t *testing.T, _ *bastion.Client) {
		for _, p := range ps.all {
			equal(t, "the lease of "+p.name, p.granted, p.lease)
		}
	})
	return ps
}

// add starts four probes at each server: one that can reach no other, and three that can, of which two have the cell's own lease.
func (ps *probes) add(granted time.Duration) {
	l := ps.load
	defer l.t.Cleanup(l.stop) // deferred so as to come before the sessions' own ends
	var allHoldings []holdings
	for _, door := range l.doors {
		allHoldings = append(allHoldings,
			ps.start(&probe{only: door, lease: granted}, "pinned to", door, pinned, shortLease),
			ps.start(&probe{lease: granted}, "first at", door, shortLease),
			ps.start(&probe{lease: l.cell.lease}, "first at", door),
			ps.start(&probe{lease: l.cell.lease}, "roaming from", door, roaming))
	}
	rival, turn := l.dial(), 0
	l.repeat("rival of the probes", 20*time.Millisecond, func(ctx context.Context) error {
		turn++
		return allHoldings[turn%len(allHoldings)].intact(ctx, rival)
	})
	l.judge("P6 patient with probes", func(ctx context.Context, t *testing.T, c *bastion.Client) {
		for _, e := range allHoldings {
			must(t, e.intact(ctx, c))
		}
	})
}

func (ps *probes) start(p *probe, how string, door *process, opts ...bastion.Option) holdings {
	l, c := ps.load, ps.load.cell.dialAt(door.addr, opts...)
	path := fmt.Sprintf("/probes/%d-%s", len(ps.all), door.name)
	e := takeHoldings(within(l.t, waitLimit), l.t, c, path)
	p.granted = c.SessionLease()
	l.repeat(fmt.Sprint("the probe of ", p.lease, " ", how, " ", door.name), 200*time.Millisecond, func(ctx context.Context) error {
		began := l.now()
		data := fmt.Sprintf("%2000d", began) // more than fits in a packet
		if _, err := c.Write(ctx, e.file, []byte(data), bastion.IfHeld(e.lock.Sequencer())); err != nil {
			return fmt.Errorf("P10: %w", err)
		}
		wrote := l.now()
		if f := read(ctx, c.Read, e.file); f.err != nil || f.value.Data != data {
			return fmt.Errorf("P4: a probe did not read what it wrote, with error %v", f.err)
		}
		p.waits.add(span{began, wrote})
		p.waits.add(span{wrote, l.now()})
		return nil
	})
	p.worker = l.workers[len(l.workers)-1]
	ps.all = append(ps.all, p)
	return e
}

// startOverHTTP starts a probe that has no session. It creates files at one server, and times each from its first try.
func (ps *probes) startOverHTTP(door *process) {
	l, p := ps.load, &probe{only: door}
	browser, scheme := l.cell.browser()
	serial, said := 0, time.Duration(0)
	l.repeat("the probe over HTTP at "+door.name, 400*time.Millisecond, func(ctx context.Context) error {
		for began := l.now(); ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			serial++
			r, err := put(ctx, browser, scheme+door.http+"/v1/files", fmt.Sprint("/ledger/probe-", door.name, "-", serial))
			l.receipts.add(r)
			if r.err != nil && l.now()-began > longestWait && l.now()-said > longestWait {
				said = l.now()
				l.t.Logf("at %v a PUT at %s still gets: %s", said, door.name, r.failure)
			}
			if err != nil || r.err == nil {
				p.waits.add(span{began, l.now()})
				return err
			}
		}
		return fmt.Errorf("P10: %w", ctx.Err())
	})
	p.worker = l.workers[len(l.workers)-1]
	ps.all = append(ps.all, p)
}

// advance waits for a whole new round of each probe that can reach some server other than those given.
func (ps *probes) advance(unwell ...*process) {
	goals := map[*probe]int64{}
	for _, p := range ps.all {
		if !slices.Contains(unwell, p.only) {
			goals[p] = p.rounds.Load() + 2
		}
	}
	for p, goal := range goals {
		eventually(ps.load.t, "P10: "+p.name+" is served", func() bool { return p.rounds.Load() >= goal })
	}
}

// excuse takes a stretch of time off the waits of the probes that can reach only one of the given servers.
func (ps *probes) excuse(s span, unwell ...*process) {
	for _, p := range ps.all {
		if slices.Contains(unwell, p.only) {
			p.excused = append(p.excused, s)
		}
	}
}

func (ps *probes) excuseAll(s span) {
	for _, p := range ps.all {
		p.excused = append(p.excused, s)
	}
}

func (s span) overlap(other span) time.Duration {
	return max(0, min(s.until, other.until)-max(s.from, other.from))
}

// cost is the length of a wait, less the longest part of it that is excused.
func (p *probe) cost(wait span) time.Duration {
	var excused time.Duration
	for _, s := range p.excused {
		excused = max(excused, wait.overlap(s))
	}
	return wait.until - wait.from - excused
}

// longest returns the greatest cost among the waits that overlap a stretch of time, and whose it was.
func (ps *probes) longest(during span) (cost time.Duration, name string) {
	for _, p := range ps.all {
		for _, wait := range p.waits.entries {
			if wait.overlap(during) > 0 && p.cost(wait) > cost {
				cost, name = p.cost(wait), p.name
			}
		}
	}
	return cost.Round(time.Millisecond), name
}

// judgeWaits fails only in the long form, since a test that must pass on any machine cannot assert a speed.
func (ps *probes) judgeWaits(_ context.Context, t *testing.T, _ *bastion.Client) {
	for _, e := range ps.episodes {
		cost, name := ps.longest(e.span)
		t.Logf("%v: %s (%s)", cost, e.name, name)
	}
	if cost, name := ps.longest(span{0, ps.load.now()}); *servingLong && cost > longestWait {
		t.Errorf("%s waited %v", name, cost)
	}
}
