// Package judge checks a torture run's history against the promises.
//
// Most of the work is one question, which is asked of each room: is
// there an order of the operations, each taking effect between its call and
// its return, in which a plain model of files and a lock gives the answers that
// the clients got? The end of a session is put to it as operations that may
// take effect no sooner than the session's lease allows. So it finds two holders
// (P2), a stale sequencer accepted (P3), a stale read (P4), and a lock or file
// taken away early (P6). The other promises have a function each.
package judge

import (
	"fmt"
	"time"

	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// Options say how to judge.
type Options struct {
	// SearchTimeout is how long the search in one room may take. A search that runs
	// out of it is a violation.
	SearchTimeout time.Duration
	// Pages is the directory in which failing rooms are drawn.
	Pages string
}

// A Verdict is what the checks found.
type Verdict struct {
	Violations []record.Violation
	// Checked counts the operations whose outcome was put to some test, by kind.
	Checked map[record.Kind]int
	// Unknown counts the changes that got no answer, and UnknownDone those of
	// them that turned out to have taken effect.
	Unknown, UnknownDone int
}

type checker struct {
	*record.History
	Verdict
	sessions map[uint64]*sessionEnd
}

// Judge checks a history.
func Judge(h *record.History, opts Options) Verdict {
	t := &checker{History: h, Verdict: Verdict{Checked: map[record.Kind]int{}}, sessions: sessionEnds(h)}
	t.checkExpiries()
	t.checkOutcomes()
	t.checkRecipes()
	t.checkZooKeeper()
	t.checkRules()
	ops := t.applyReceipts()
	t.checkRevisions(ops)
	t.checkWatchers(ops)
	t.checkFeeds(ops)

	byRoom := map[string][]*record.Op{}
	for _, op := range ops {
		byRoom[op.Room] = append(byRoom[op.Room], op)
	}
	var rooms []*room
	for name, ops := range byRoom {
		r := t.newRoom(name, ops)
		t.checkLockDelays(r)
		t.checkRefusals(r)
		rooms = append(rooms, r)
	}
	t.linearize(rooms, opts)
	return t.Verdict
}

func (t *checker) violate(promise, format string, args ...any) {
	t.Violations = append(t.Violations, record.Violation{Promise: promise, What: fmt.Sprintf(format, args...)})
}

// checkOutcomes looks for what is wrong whatever else happened.
func (t *checker) checkOutcomes() {
	for i := range t.Ops {
		switch op := &t.Ops[i]; {
		case op.Outcome == record.Strange:
			t.violate("answer", "a call failed in a way that it never should: %s", op.Describe())
		case op.Outcome == record.Behind && op.Kind == record.FeedEvent:
			t.violate("P14", "a feed never caught up: %s", op.Describe())
		case op.Outcome == record.Behind:
			t.violate("P9", "a watcher was never told of the latest state: %s", op.Describe())
		case op.Unconfirmed && op.Outcome != record.NoEffect:
			t.violate("P5", "a client with no lease answered: %s", op.Describe())
		case op.Kind == record.Acquire && op.Outcome == record.OK && op.Return < t.LocksBarredUntil:
			t.violate("P2", "a restored cell granted a lock that the old cell's clients may still hold: %s", op.Describe())
		case op.Kind == record.CatchUp && op.Outcome == record.OK:
			t.Checked[op.Kind]++
		}
	}
}
