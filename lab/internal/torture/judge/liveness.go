package judge

import (
	"fmt"
	"time"

	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// Liveness is what the trials showed.
type Liveness struct {
	Violations []record.Violation
	// LongestWait is by the kind of fault, and leaves out the machine's stalls and the probes' allowances.
	LongestWait map[string]time.Duration
	// Stalled is for how long the machine stalled while faults were in force.
	Stalled time.Duration
	// Excused counts the waits and losses that only those stalls keep from being violations.
	Excused int
}

// Trials checks that every probe that could reach the cell was served and kept its
// session (P10), and that one behind a lost proxy had its grace period (P6).
//
// A machine that is overloaded makes clients wait too. No trial is thrown out for
// that: a wait is only shortened by the stalls that were measured during it.
func Trials(trials []record.Trial, grace time.Duration) Liveness {
	l := Liveness{LongestWait: map[string]time.Duration{}}
	for i := range trials {
		t := &trials[i]
		l.Stalled += t.Stalls.Within(record.Span{From: t.Begin, To: t.End})
		for _, p := range t.Probes {
			l.checkWaits(t, p)
			l.checkSession(t, p, grace)
		}
	}
	return l
}

func (l *Liveness) checkWaits(t *record.Trial, p record.Probe) {
	owedFrom := t.Begin
	if p.Stranded {
		owedFrom = t.End
	}
	for _, wait := range p.Waits {
		wait.From = max(wait.From, owedFrom)
		waited, stalled := wait.To.Sub(wait.From)-p.Allowance, t.Stalls.Within(wait)
		l.LongestWait[t.Kind] = max(l.LongestWait[t.Kind], waited-stalled)
		if waited-stalled > record.ServeWithin {
			l.violate("P10", t, p, fmt.Sprintf("was not served from %v to %v, of which the machine stalled for %v", wait.From, wait.To, stalled))
		} else if waited > record.ServeWithin {
			l.Excused++
		}
	}
}

func (l *Liveness) checkSession(t *record.Trial, p record.Probe, grace time.Duration) {
	notBefore := p.SafeUntil.Add(grace)
	lastLease := record.Span{From: p.SafeUntil.Add(-p.Lease), To: p.SafeUntil}
	switch {
	case p.Lost == 0, p.Stranded && p.Lost >= notBefore:
	case p.Lost >= p.SafeUntil && t.Stalls.Within(lastLease) >= p.Lease/4 && !wasStrandedInTime(t, p):
		// A quarter is what the shortest lease has to spare when its client must leave a hung proxy.
		l.Excused++
	case p.Stranded:
		l.violate("P6", t, p, fmt.Sprintf("had lost its lock by %v, though its grace period ran until %v", p.Lost, notBefore))
	default:
		l.violate("P10", t, p, fmt.Sprintf("had lost its session by %v, and was last safe until %v", p.Lost, p.SafeUntil))
	}
}

// wasStrandedInTime reports whether a probe's proxy was surely lost before its lease had ended. It is
// then owed a grace period, whatever KeepAlives a stall had kept it from sending.
func wasStrandedInTime(t *record.Trial, p record.Probe) bool {
	const strikeWithin = time.Second // of the start of a trial, not counting stalls
	early := record.Span{From: t.Begin, To: p.SafeUntil}
	return p.Stranded && early.To.Sub(early.From)-t.Stalls.Within(early) >= strikeWithin
}

func (l *Liveness) violate(promise string, t *record.Trial, p record.Probe, what string) {
	what = fmt.Sprintf("under %s %s from %v to %v, %s, with a lease of %v, %s", t.Kind, t.Victims, t.Begin, t.End, p.Name, p.Lease, what)
	l.Violations = append(l.Violations, record.Violation{Promise: promise, What: what})
}
