package check_test

import (
	"testing"

	. "github.com/tallowmere/bastion/lab/internal/check"
	"github.com/tallowmere/bastion/lab/internal/history"
)

const shared, exclusive = true, false

func TestExclusiveLock(t *testing.T) {
	judgeAll(t, func(s *historyBuilder) { s.hold(1, 10, 20, 5, exclusive, 100) }, []testCase{
		{"handed to a waiter", "", func(s *historyBuilder) { s.hold(1, 30, 105, 6, exclusive, never) }},
		{"granted twice", TwoHolders, func(s *historyBuilder) { s.hold(1, 30, 40, 6, exclusive, never) }},
		{"shared beside it", TwoHolders, func(s *historyBuilder) { s.hold(1, 30, 40, 6, shared, never) }},
		{"same number again", Sequencer, func(s *historyBuilder) { s.hold(1, 120, 130, 5, exclusive, never) }},
		{"busy while held", "", func(s *historyBuilder) { s.busy(5, 12, shared); s.busy(105, 120, exclusive) }},
		{"busy after the release", WrongOutcome, func(s *historyBuilder) { s.busy(111, 120, exclusive) }},
		{"busy before the grant", WrongOutcome, func(s *historyBuilder) { s.busy(1, 9, exclusive) }},
		{"valid, then stale", "", func(s *historyBuilder) {
			s.check(30, 40, 5, true)
			s.check(102, 103, 5, true)
			s.check(104, 105, 5, false)
		}},
		{"stale while held", WrongVerdict, func(s *historyBuilder) { s.check(30, 40, 5, false) }},
		{"valid after the release", WrongVerdict, func(s *historyBuilder) { s.check(111, 120, 5, true) }},
		{"stale, then valid", WrongVerdict, func(s *historyBuilder) { s.check(101, 102, 5, false); s.check(103, 104, 5, true) }},
		{"valid, though never granted", Phantom, func(s *historyBuilder) { s.check(30, 40, 4, true) }},
		{"guarded write while held", "", func(s *historyBuilder) { s.guarded(30, 40, 5, 6, history.Done) }},
		{"guarded write refused while held", WrongVerdict, func(s *historyBuilder) { s.guarded(30, 40, 5, 0, history.Stale) }},
		{"guarded write after the release", StaleWrite, func(s *historyBuilder) { s.guarded(111, 120, 5, 6, history.Done) }},
	})
}

func TestSharedLock(t *testing.T) {
	judgeAll(t, func(s *historyBuilder) { s.hold(1, 10, 20, 5, shared, 100) }, []testCase{
		{"two share it", "", func(s *historyBuilder) { s.hold(1, 30, 40, 6, shared, 50); s.check(70, 80, 5, true) }},
		{"exclusive after only the later has left", TwoHolders, func(s *historyBuilder) { s.hold(1, 30, 40, 6, shared, 50); s.hold(1, 70, 80, 7, exclusive, never) }},
		{"lower number later", Sequencer, func(s *historyBuilder) { s.hold(1, 30, 40, 4, shared, never) }},
		{"busy for a sharer", WrongOutcome, func(s *historyBuilder) { s.busy(30, 40, shared) }},
		{"busy for a sharer behind a waiter", "", func(s *historyBuilder) { s.hold(1, 25, 105, 6, exclusive, never); s.busy(30, 40, shared) }},
	})
}

func TestSilentHolder(t *testing.T) {
	opening := func(s *historyBuilder) { s.second(100, never); s.hold(2, 10, 20, 5, exclusive, never) }
	succeed := func(s *historyBuilder) { s.hold(1, 30, 150, 9, exclusive, never) }
	judgeAll(t, opening, []testCase{
		{"fenced after its lease", "", func(s *historyBuilder) { succeed(s); s.guarded(200, 210, 5, 0, history.Stale) }},
		{"robbed within its lease", TwoHolders, func(s *historyBuilder) { s.hold(1, 30, 99, 9, exclusive, never) }},
		{"valid while nobody has succeeded it", "", func(s *historyBuilder) { s.check(200, 210, 5, true) }},
		{"valid after its successor", WrongVerdict, func(s *historyBuilder) { succeed(s); s.check(200, 210, 5, true) }},
		{"writes just before its successor", "", func(s *historyBuilder) { succeed(s); s.guarded(120, 210, 5, 8, history.Done) }},
		{"writes just after its successor", StaleWrite, func(s *historyBuilder) { succeed(s); s.guarded(120, 140, 5, 10, history.Done) }},
	})

	s := new(historyBuilder)
	opening(s)
	succeed(s)
	s.guarded(200, 210, 5, 10, history.Done)
	if got := s.judge(0).StaleWritesAccepted; got != 1 {
		t.Errorf("%d stale writes accepted, want 1", got)
	}
}
