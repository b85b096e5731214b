package judge

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// Each case builds two histories that differ in one thing: one that keeps the
// promises, and one that breaks the promise named. Times are in seconds.
// Sessions 1, 2 and 3 are safe until 100, and a lease and its grace are 10 each.
var stories = []struct {
	name, promise string
	tell          func(s *historyBuilder)
}{
	{"a cached read after a write", "P4", func(s *historyBuilder) {
		s.write(1, 2, 10)
		s.write(3, 4, 11)
		s.read(5, 6, either[uint64](s, 11, 10), 10)
	}},
	{"reads that go back while a write is in flight", "P4", func(s *historyBuilder) {
		s.write(1, 2, 10)
		s.write(3, 9, 11)
		s.read(4, 5, either[uint64](s, 10, 11), 10)
		s.read(6, 7, 10, 10)
	}},
	{"a read of other bytes", "P4", func(s *historyBuilder) {
		s.write(1, 2, 10)
		s.read(3, 4, 10, 10).Sum += either[uint64](s, 0, 1)
	}},
	{"a cached absence", "P4", func(s *historyBuilder) {
		s.write(2, 3, 10)
		s.add(record.Read, either(s, 1, 4), 5, 0).Outcome = record.NotFound
	}},
	{"a read of a deleted file", "P4", func(s *historyBuilder) {
		s.write(1, 2, 10)
		s.write(3, 5, 11).Steps[0].Verb = record.Delete
		s.read(either(s, 4, 6), 7, 10, 10)
	}},
	{"a listing that lacks a file", "P4", func(s *historyBuilder) {
		s.write(2, 3, 10)
		s.add(record.List, either(s, 1, 4), 5, 5)
	}},
	{"half of an atomic change", "P4", func(s *historyBuilder) {
		s.write(1, 9, 10).Steps = []record.Step{{Verb: record.Write}, {Verb: record.Write, File: 1}}
		s.add(record.List, 2, 3, 10).Names = either(s, "ab", "a")
	}},
	{"a feed passes over a change", "P14", func(s *historyBuilder) {
		s.write(1, 2, 10)
		s.tell(s.write(3, 4, 11), either[uint64](s, 10, 9))
	}},
	{"a quiet feed passes over a change", "P14", func(s *historyBuilder) {
		s.write(1, 2, 10)
		s.add(record.FeedEvent, 1, 3, either[uint64](s, 9, 10)).Since = 8
	}},
	{"a feed repeats a change", "P14", func(s *historyBuilder) {
		s.tell(s.write(1, 2, 10), either[uint64](s, 9, 10))
	}},
	{"a feed has half of a change", "P14", func(s *historyBuilder) {
		op := s.write(1, 2, 10)
		op.Steps = append(op.Steps, record.Step{Verb: record.Write, File: 1})
		s.tell(op, 9).Steps = op.Steps[:either(s, 2, 1)]
	}},
	{"an ephemeral file goes at the revision of another room's change", "P14", func(s *historyBuilder) {
		vanishing := &record.Op{Revision: 10, Steps: []record.Step{{Verb: record.Delete, File: record.Ephemeral}}}
		s.tell(vanishing, 9).Room = "left"
		s.tell(vanishing, 9).Room = "entered"
		s.write(1, 2, either[uint64](s, 9, 10))
	}},
	{"a tree is not of its revision", "P14", func(s *historyBuilder) {
		s.write(1, 4, 10)
		s.add(record.Tree, 2, 3, either[uint64](s, 9, 10)).Nodes = make([]record.Node, len(record.Files))
	}},
	{"a mirror's view is out of date", "P4", func(s *historyBuilder) {
		s.write(2, 3, 10)
		s.add(record.View, either(s, 1, 4), 5, 9).Nodes = make([]record.Node, len(record.Files))
	}},
	{"two swaps from one generation", "P4", func(s *historyBuilder) {
		s.write(1, 2, 10)
		for _, op := range []*record.Op{s.write(3, 6, 11), s.write(4, 5, 12)} {
			op.Steps[0].Swap, op.Steps[0].Expected = true, either(s, op.Revision-1, 10)
		}
	}},
	{"a conflict with nothing", "P4", func(s *historyBuilder) {
		s.write(1, 2, 10)
		s.refuse(s.write(3, 4, 0), record.Conflict).Steps[0] = record.Step{Verb: record.Write, Swap: true, Expected: either[uint64](s, 9, 10)}
	}},
	{"an unknown outcome takes effect late, or is seen though it never did", "P4", func(s *historyBuilder) {
		s.write(1, 2, 10)
		op := s.refuse(s.write(3, 4, 11), record.Unknown)
		if !s.bad {
			s.Receipts[op.Receipt] = record.Receipt{First: 11, Last: 11}
		}
		s.read(5, 6, 10, 10)
		s.read(7, 8, 11, 10)
	}},
	{"an acknowledged write that was overwritten is lost", "P1", func(s *historyBuilder) {
		if op := s.write(1, 2, 10); s.bad {
			delete(s.Receipts, op.Receipt)
		}
		s.write(3, 4, 11)
	}},
	{"a write takes effect twice", "P8", func(s *historyBuilder) {
		s.Receipts[s.write(1, 2, 10).Receipt] = record.Receipt{First: either[uint64](s, 10, 9), Last: 10}
	}},
	{"a write takes effect after a plain no", "P8", func(s *historyBuilder) {
		op := s.refuse(s.write(1, 2, 10), either(s, record.Unknown, record.NoEffect))
		s.Receipts[op.Receipt] = record.Receipt{First: 10, Last: 10}
	}},
	{"two exclusive holders", "P2", func(s *historyBuilder) {
		s.add(record.Acquire, 1, 2, 10)
		s.add(record.Acquire, 3, 5, 11).Session = 2
		s.add(record.Release, either(s, 4, 6), 7, 10)
	}},
	{"an exclusive holder beside a shared one", "P2", func(s *historyBuilder) {
		s.add(record.Acquire, 1, 2, 10).Shared = true
		s.add(record.Acquire, 3, 4, 11).Shared = !s.bad
	}},
	{"a lock moves before its holder's lease is out", "P2", func(s *historyBuilder) {
		s.add(record.Acquire, 1, 2, 10)
		s.add(record.Acquire, 3, either(s, 101, 99), 11).Session = 2
	}},
	{"a lock moves within the grace period of a failover", "P2", func(s *historyBuilder) {
		s.Faults = []record.Fault{{Blackout: at(95)}}
		s.add(record.Acquire, 1, 2, 10)
		s.add(record.Acquire, 3, either(s, 116, 114), 11).Session = 2
	}},
	{"a lock moves within its lock-delay", "P6", func(s *historyBuilder) {
		s.add(record.Acquire, 1, 2, 10).Delay = 5 * time.Second
		s.add(record.Acquire, 3, either(s, 106, 104), 11).Session = 2
	}},
	{"a live holder's sequencer is refused", "P6", func(s *historyBuilder) {
		s.add(record.Acquire, 1, 2, 10)
		s.add(record.Check, 3, either(s, 101, 4), 10).Outcome = record.Stale
	}},
	{"a stale sequencer passes a check", "P3", func(s *historyBuilder) {
		s.add(record.Acquire, 1, 2, 10)
		s.add(record.Release, 3, 5, 10)
		s.add(record.Check, either(s, 4, 6), 7, 10)
	}},
	{"an expired holder's write is accepted", "P3", func(s *historyBuilder) {
		s.add(record.Acquire, 1, 2, 10)
		s.add(record.Acquire, 3, 101, 11).Session = 2
		s.write(102, 103, 12).Steps[0].IfHeld = either[uint64](s, 11, 10)
	}},
	{"sequencers go back between rooms", "P3", func(s *historyBuilder) {
		s.add(record.Acquire, 1, 2, 10)
		s.add(record.Acquire, 3, 4, either[uint64](s, 11, 9)).Room = "other"
	}},
	{"a free lock is busy", "P4", func(s *historyBuilder) {
		s.add(record.Acquire, 1, 2, 10)
		s.add(record.Release, 3, 5, 10)
		s.add(record.Acquire, either(s, 4, 6), 7, 0).Outcome = record.Busy
	}},
	{"a free lock is busy, which only a restored cell may say", "P4", func(s *historyBuilder) {
		s.LocksBarredUntil = at(5)
		s.add(record.Acquire, either(s, 4, 6), 7, 0).Outcome = record.Busy
	}},
	{"a restored cell grants a lock too soon", "P2", func(s *historyBuilder) {
		s.LocksBarredUntil = at(5)
		s.add(record.Acquire, 1, either(s, 6, 4), 10)
	}},
	{"an ephemeral file goes before its session", "P4", func(s *historyBuilder) {
		s.write(1, 2, 10).Steps[0] = record.Step{Verb: record.Create, File: record.Ephemeral}
		s.add(record.List, 3, either(s, 101, 99), 11)
	}},
	{"an ephemeral file outlives its session", "P4", func(s *historyBuilder) {
		s.Sessions[0].Closing, s.Sessions[0].Closed = at(3), at(5)
		s.write(1, 2, 10).Steps[0] = record.Step{Verb: record.Create, File: record.Ephemeral}
		s.add(record.List, either(s, 4, 6), 7, 10).Names = "e"
	}},
	{"a lock is granted after its session has closed", "P2", func(s *historyBuilder) {
		s.Sessions[0].Closing, s.Sessions[0].Closed = at(3), at(5)
		s.add(record.Acquire, either(s, 4, 6), 7, 10)
	}},
	{"an ephemeral file is made after its session has closed", "P4", func(s *historyBuilder) {
		s.Sessions[0].Closing, s.Sessions[0].Closed = at(3), at(5)
		s.write(either(s, 4, 6), 7, 10).Steps[0] = record.Step{Verb: record.Create, File: record.Ephemeral}
	}},
	{"a session expires while it is safe", "P6", func(s *historyBuilder) {
		s.Faults = []record.Fault{{Begin: at(90), End: at(101), Silences: true}}
		s.Sessions[0].Expired = at(either(s, 101, 99))
	}},
	{"a session expires for no reason", "P6", func(s *historyBuilder) {
		s.Faults = []record.Fault{{Begin: at(90), End: at(101), Silences: !s.bad}}
		s.Sessions[0].Expired = at(101)
	}},
	{"a client in jeopardy answers from its cache", "P5", func(s *historyBuilder) {
		op := s.add(record.Read, 1, 2, 0)
		op.Unconfirmed, op.Outcome = true, either(s, record.NoEffect, record.NotFound)
	}},
	{"a watcher goes back", "P9", func(s *historyBuilder) {
		s.write(1, 2, 10)
		s.write(3, 4, 11)
		s.read(1, 5, either[uint64](s, 10, 11), 10).Kind = record.FileEvent
		s.read(1, 6, either[uint64](s, 11, 10), 10).Kind = record.FileEvent
	}},
	{"a watcher goes back to an absence", "P4", func(s *historyBuilder) {
		s.write(2, 3, 10)
		s.write(4, 5, 11).Steps[0].Verb = either(s, record.Delete, record.Write)
		s.read(1, 6, 10, 10).Kind = record.FileEvent
		s.add(record.FileEvent, 1, 7, 0).Outcome = record.NotFound
	}},
	{"a read after an event is older than the event", "P4", func(s *historyBuilder) {
		s.write(1, 2, 10)
		s.write(3, 9, 11)
		s.read(1, 5, 11, 10).Kind = record.FileEvent
		s.read(either(s, 4, 6), 7, 10, 10)
	}},
	{"a watcher never catches up", "P9", func(s *historyBuilder) {
		s.add(record.CatchUp, 1, 2, 0).Outcome = either(s, record.OK, record.Behind)
	}},
}

type historyBuilder struct {
	record.History
	bad bool
	ops []*record.Op
}

func newHistoryBuilder(bad bool) *historyBuilder {
	s := &historyBuilder{bad: bad}
	s.Leases = record.Leases{Session: 10 * time.Second, Grace: 10 * time.Second}
	s.Receipts = map[string]record.Receipt{}
	for id := range uint64(3) {
		s.Sessions = append(s.Sessions, record.Session{ID: id + 1, Opened: at(0), SafeUntil: at(100)})
	}
	return s
}

func either[T any](s *historyBuilder, good, bad T) T {
	if s.bad {
		return bad
	}
	return good
}

func at(second int) history.Time { return history.Time(1).Add(time.Duration(second) * time.Second) }

// add has session 1 do something that succeeds.
func (s *historyBuilder) add(kind record.Kind, call, ret int, revision uint64) *record.Op {
	op := &record.Op{Kind: kind, Room: "r", Session: 1, Call: at(call), Return: at(ret), Outcome: record.OK, Revision: revision}
	s.ops = append(s.ops, op)
	return op
}

func (s *historyBuilder) write(call, ret int, revision uint64) *record.Op {
	op := s.add(record.Change, call, ret, revision)
	op.Steps, op.Receipt = []record.Step{{Verb: record.Write, Sum: revision}}, fmt.Sprint(len(s.ops))
	s.Receipts[op.Receipt] = record.Receipt{First: revision, Last: revision}
	return op
}

func (s *historyBuilder) refuse(change *record.Op, outcome record.Outcome) *record.Op {
	change.Outcome, change.Revision = outcome, 0
	delete(s.Receipts, change.Receipt)
	return change
}

func (s *historyBuilder) read(call, ret int, generation, instance uint64) *record.Op {
	op := s.add(record.Read, call, ret, generation)
	op.Instance, op.Sum = instance, generation
	return op
}

func (s *historyBuilder) judge(t *testing.T, timeout time.Duration) Verdict {
	for _, op := range s.ops {
		s.Ops = append(s.Ops, *op)
	}
	return Judge(&s.History, Options{SearchTimeout: timeout, Pages: t.TempDir()})
}

// tell has a feed that had reached a revision tell of a change.
func (s *historyBuilder) tell(change *record.Op, since uint64) *record.Op {
	op := s.add(record.FeedEvent, 1, 9, change.Revision)
	op.Since = since
	op.Steps = change.Steps
	return op
}

func TestStories(t *testing.T) {
	for _, c := range stories {
		t.Run(c.name, func(t *testing.T) {
			good, bad := newHistoryBuilder(false), newHistoryBuilder(true)
			c.tell(good)
			c.tell(bad)
			if found := good.judge(t, time.Minute).Violations; len(found) > 0 {
				t.Errorf("the good history was faulted: %v", found)
			}
			found := bad.judge(t, time.Minute).Violations
			if !slices.ContainsFunc(found, func(v record.Violation) bool { return v.Promise == c.promise }) {
				t.Errorf("in the bad history it found %v, and no breach of %s", found, c.promise)
			}
		})
	}
}

func TestAFailingRoomIsDrawnAndNotCounted(t *testing.T) {
	s := newHistoryBuilder(true)
	s.Faults = []record.Fault{{Kind: "kill_master", Begin: at(2), End: at(3)}}
	stories[0].tell(s)
	s.add(record.Read, 1, 2, 0).Room = "other"
	s.ops[len(s.ops)-1].Outcome = record.NotFound
	v := s.judge(t, time.Minute)
	if len(v.Violations) != 1 || v.Checked[record.Read] != 1 || !strings.Contains(v.Violations[0].What, "read a: ok @10") {
		t.Fatalf("verdict %+v", v)
	}
	page, err := os.ReadFile(v.Violations[0].Page)
	if err != nil || !strings.Contains(string(page), "read a: ok @10") || !strings.Contains(string(page), "kill_master") {
		t.Errorf("the page lacks the stale read or the fault (%v)", err)
	}
}

func TestAPanicInTheDrawingIsOnlyAnError(t *testing.T) {
	model := porcupine.Model{
		Init:              func() any { return 0 },
		Step:              func(state, _, _ any) (bool, any) { return false, state },
		DescribeOperation: func(_, _ any) string { panic("no words for it") },
	}
	_, info := porcupine.CheckOperationsVerbose(model, []porcupine.Operation{{Call: 1, Return: 2}}, 0)
	if err := drawPage(model, info, filepath.Join(t.TempDir(), "page.html")); err == nil || !strings.Contains(err.Error(), "no words for it") {
		t.Errorf("got %v", err)
	}
}

func TestEveryFailingStoryCanBeDrawn(t *testing.T) {
	for _, c := range stories {
		s := newHistoryBuilder(true)
		c.tell(s)
		for _, v := range s.judge(t, time.Minute).Violations {
			if strings.HasPrefix(v.What, "no order of events explains") && v.Page == "" {
				t.Errorf("%s: %s", c.name, v.What)
			}
		}
	}
}

// Sixty releases at once have more orders than can be tried, and none will do.
func TestASearchThatTimesOutIsNoPass(t *testing.T) {
	s := newHistoryBuilder(true)
	for grant := range uint64(60) {
		s.add(record.Acquire, 1, 2, 10+grant).Shared = true
		s.add(record.Release, 3, 6, 10+grant)
	}
	s.add(record.Check, 4, 5, 9)
	if found := s.judge(t, 50*time.Millisecond).Violations; len(found) != 1 || found[0].Promise != "unfinished" {
		t.Errorf("found %v", found)
	}
}

// A write that is tried too soon must not be followed by every subset of the
// checks that are open, whether or not the history has an order.
func TestOpenReadsAreCheap(t *testing.T) {
	for _, bad := range []bool{false, true} {
		s := newHistoryBuilder(bad)
		s.write(1, 6, 10)
		for range 60 {
			s.add(record.Check, 2, 5, 9).Outcome = record.Stale
		}
		s.add(record.Read, either(s, 3, 7), 8, 0).Outcome = record.NotFound
		found := s.judge(t, time.Minute).Violations
		if len(found) != either(s, 0, 1) || bad && found[0].Promise != "P4" {
			t.Errorf("bad %v: found %v", bad, found)
		}
	}
}

// Each write could be tried, with every subset of its events, before each read.
func TestWritesThatWaitLongAreCheap(t *testing.T) {
	s := newHistoryBuilder(false)
	s.write(1, 2, 10)
	for revision := uint64(11); revision < 20; revision++ {
		s.write(3, 90, revision)
		for watcher := range 8 {
			event := s.read(1, 91, revision, 10)
			event.Kind, event.Watcher = record.FileEvent, watcher
		}
	}
	for second := 4; second < 80; second += 2 {
		s.read(second, second+1, 10, 10)
	}
	if found := s.judge(t, time.Minute).Violations; len(found) > 0 {
		t.Errorf("found %v", found)
	}
}

func TestWithoutReceiptsTheRoomsThatNeedNoneAreJudged(t *testing.T) {
	for _, bad := range []bool{false, true} {
		s := newHistoryBuilder(bad)
		stories[0].tell(s)
		s.refuse(s.write(7, 8, 12), record.Unknown).Room = "in doubt"
		s.read(9, 10, 12, 12).Room = "in doubt"
		s.Receipts = nil
		found := s.judge(t, time.Minute).Violations
		if len(found) != either(s, 0, 1) || bad && found[0].Promise != "P4" {
			t.Errorf("bad %v: found %v", bad, found)
		}
	}
}
