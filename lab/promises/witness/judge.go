package witness

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
	"time"
)

const (
	never       = time.Duration(math.MaxInt64)
	maxExamples = 3
)

// A Rule is one thing that a promise implies of the record, and how it fared.
type Rule struct {
	Promise, Text   string
	Checked, Broken int
	Examples        []string // the first few times that it was broken
}

// Held reports whether the rule was put to the test, and never broken.
func (r *Rule) Held() bool { return r.Checked > 0 && r.Broken == 0 }

// expect counts one test of the rule, with the events that show it broken if it is.
func (r *Rule) expect(held bool, evidence ...*Event) {
	r.Checked++
	if held {
		return
	}
	if r.Broken++; len(r.Examples) < maxExamples {
		r.Examples = append(r.Examples, fmt.Sprint(evidence))
	}
}

// A trial is the merged records, indexed, and the rules tried on them so far.
type trial struct {
	events []*Event
	paths  map[string][]*Event
	keeps  map[uint64]time.Duration // until when each session was sure of what it had
	audits []audit
	rules  []*Rule
}

// An audit is what one master said was left.
type audit struct {
	*Event
	files map[string]*Event
}

// Judge tries every rule on the events of all witnesses and audits. The
// undisturbed are the witnesses that were never frozen or cut off.
func Judge(events []Event, undisturbed []int) []*Rule {
	t := newTrial(events)
	t.judgeVersions()
	t.judgeCaches()
	t.judgeOrigins()
	t.judgeLives()
	t.judgeLedger()
	t.judgeAudits()
	t.judgeWatches()
	t.judgeLocks()
	t.judgeSessions(undisturbed)
	slices.SortStableFunc(t.rules, func(a, b *Rule) int { return cmp.Compare(a.Promise, b.Promise) })
	return t.rules
}

func newTrial(events []Event) *trial {
	t := &trial{paths: map[string][]*Event{}, keeps: map[uint64]time.Duration{}}
	audited := map[uint64]map[string]*Event{}
	for i := range events {
		e := &events[i]
		t.events, t.paths[e.Path] = append(t.events, e), append(t.paths[e.Path], e)
		switch e.Verb {
		case isRenewed:
			t.keeps[e.Session] = max(t.keeps[e.Session], e.Until)
		case closes:
			t.keeps[e.Session] = min(t.keeps[e.Session], e.Began)
		case audits:
			if audited[e.Session] == nil {
				audited[e.Session] = map[string]*Event{}
			}
			audited[e.Session][e.Path] = e
		case auditsAll:
			t.audits = append(t.audits, audit{e, audited[e.Session]})
		}
	}
	return t
}

func (t *trial) rule(promise, text string) *Rule {
	r := &Rule{Promise: promise, Text: text}
	t.rules = append(t.rules, r)
	return r
}

// under returns the events of each path at or below any of dirs, in order of path.
func (t *trial) under(dirs ...string) (histories [][]*Event) {
	for _, path := range slices.Sorted(maps.Keys(t.paths)) {
		if slices.ContainsFunc(dirs, func(dir string) bool { return strings.HasPrefix(path, dir) }) {
			histories = append(histories, t.paths[path])
		}
	}
	return histories
}

func those(events []*Event, test func(*Event) bool) []*Event {
	return slices.DeleteFunc(slices.Clone(events), func(e *Event) bool { return !test(e) })
}

// did returns a test for calls of those verbs that succeeded.
func did(verbs ...verb) func(*Event) bool {
	return func(e *Event) bool { return e.Outcome == done && slices.Contains(verbs, e.Verb) }
}

// mayHaveActed reports whether a change was not refused.
func mayHaveActed(e *Event) bool { return e.Outcome == done || e.Outcome == unknown }

// A floor says which of some events ranked highest, of those that had ended by a given time.
type floor struct {
	ended   []time.Duration
	highest []*Event
}

func newFloor(events []*Event, rank func(*Event) uint64) (f floor) {
	best := new(Event)
	for _, e := range slices.SortedFunc(slices.Values(events), func(a, b *Event) int { return cmp.Compare(a.Ended, b.Ended) }) {
		if rank(e) > rank(best) {
			best = e
			f.ended, f.highest = append(f.ended, e.Ended), append(f.highest, e)
		}
	}
	return f
}

// before returns the zero Event if none had ended.
func (f floor) before(when time.Duration) *Event {
	if n := sort.Search(len(f.ended), func(i int) bool { return f.ended[i] >= when }); n > 0 {
		return f.highest[n-1]
	}
	return new(Event)
}

func version(e *Event) uint64 { return e.Version }
func number(e *Event) uint64  { return e.Number }

func (t *trial) judgeSessions(undisturbed []int) {
	early := t.rule("P6", "no session ends before the time that it was promised")
	lost := t.rule("P6", "no session of an undisturbed witness expires")
	plain := t.rule("P8", "every error is one that its call may get")
	for _, e := range t.events {
		plain.expect(!strings.HasPrefix(string(e.Outcome), "error"), e)
		if e.Verb != closes && e.Verb != expires {
			continue
		}
		early.expect(e.Ended >= t.keeps[e.Session], e)
		if slices.Contains(undisturbed, e.Witness) {
			lost.expect(e.Verb == closes, e)
		}
	}
}
