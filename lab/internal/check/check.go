// Package check judges histories against Bastion's promises.
//
// Searching for a linearization of forty million calls is hopeless, so the
// cell is made to name one: every change and grant comes back with its place
// in one order, its revision. That order is a claim, not evidence. The checker
// replays it to see that every answer is true at some revision (files.go,
// listings.go, locks.go), and holds it against the clients' own clocks to see
// that this revision lies between the call's start and its end (order.go). If
// both hold, it is a linearization, whoever proposed it.
//
// A violation is reported only if it is certain: a change of unknown outcome,
// or the expiry of a silent session, excuses whatever it could explain.
package check

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/bastion/lab/internal/history"
)

// A Kind is a way of breaking a promise.
type Kind string

// The kinds of violation.
const (
	Phantom        Kind = "phantom"         // an answer that no change or grant accounts for
	AppliedTwice   Kind = "applied_twice"   // P8
	RefusedApplied Kind = "refused_applied" // P8: the caller was told that nothing happened
	Future         Kind = "future"          // a value read before its write began
	StaleRead      Kind = "stale_read"      // P4, P5; and P1, for that is how a lost write shows
	Misordered     Kind = "misordered"      // P1, P4: a revision at or below one already in effect
	WrongOutcome   Kind = "wrong_outcome"   // of a compare-and-swap, a deletion or a try for a lock
	WrongListing   Kind = "wrong_listing"   // P4
	Ephemeral      Kind = "ephemeral"       // P6: gone while its session lived, or there after it closed
	StaleWatcher   Kind = "stale_watcher"   // P9
	TwoHolders     Kind = "two_holders"     // P2, P6
	Sequencer      Kind = "sequencer"       // P3: not above all earlier ones
	WrongVerdict   Kind = "wrong_verdict"   // P3: a stale sequencer passed, or a held one failed
	StaleWrite     Kind = "stale_write"     // P3
)

// examplesPerKind bounds the report; the counts go on.
const examplesPerKind = 5

// A Report is the checker's finding. Calls that share a history.Span count as
// one violation.
type Report struct {
	Checked    uint64
	Violations map[Kind]int
	Examples   []string
	// StaleWritesAccepted counts the StaleWrite violations by woken holders.
	StaleWritesAccepted int
	// StaleReads counts the answers that were out of date, and allowed to be.
	StaleReads int
}

// Total returns the number of violations.
func (r *Report) Total() (n int) {
	for _, count := range r.Violations {
		n += count
	}
	return n
}

// A checker judges one part of the histories.
type checker struct {
	*findings
	order
	checked  uint64
	allow    Allowances
	sessions map[uint64]history.Session // all of them
	files    map[string]*file
	grants   map[history.Grant]*grant
}

// findings are what the checkers of all the parts have found.
type findings struct {
	mu sync.Mutex
	Report
}

// Histories checks the histories of all the clients of some files and locks,
// from their creation on. No two of the clients' clocks may have differed by
// more than clockError.
func Histories(histories []*history.History, clockError time.Duration, allow Allowances) *Report {
	found := &findings{Report: Report{Violations: map[Kind]int{}}}
	sessions := map[uint64]history.Session{}
	for _, h := range histories {
		for _, s := range h.Sessions {
			sessions[s.ID] = s
		}
	}
	checkers := make([]*checker, parts+1) // the last has the locks
	for i := range checkers {
		checkers[i] = &checker{
			findings: found, order: order{clockError: clockError}, allow: allow, sessions: sessions,
			files: map[string]*file{}, grants: map[history.Grant]*grant{},
		}
	}
	divided := divide(histories)
	guarded := make([][]sequencerCheck, parts)
	atOnce(parts, func(i int) {
		checkers[i].checkFiles(divided[i])
		checkers[i].checkListings(divided[i])
		guarded[i] = checkers[i].guardedWrites()
	})
	checkers[parts].checkLocks(histories, slices.Concat(guarded...))
	var orders []*order
	for _, c := range checkers {
		orders = append(orders, &c.order)
		found.Checked += c.checked
	}
	sweep(orders)
	return &found.Report
}

func (f *findings) violation(kind Kind, path, format string, args ...any) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.Violations[kind]++
	if f.Violations[kind] <= examplesPerKind {
		f.Examples = append(f.Examples, fmt.Sprintf("%s: %s: %s", kind, path, fmt.Sprintf(format, args...)))
	}
}

func (c *checker) session(id uint64) history.Session {
	s, ok := c.sessions[id]
	if !ok {
		panic(fmt.Sprintf("check: session %d acted but has no record", id))
	}
	return s
}
