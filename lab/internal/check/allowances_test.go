package check_test

import (
	"testing"

	. "github.com/tallowmere/bastion/lab/internal/check"
	"github.com/tallowmere/bastion/lab/internal/history"
)

func TestLaggingReads(t *testing.T) {
	opening := func(s *historyBuilder) { s.allow.LaggingReads = true; s.write(10, 20, 5, "a"); s.write(30, 40, 6, "b") }
	judgeAll(t, opening, []testCase{
		{"bytes that nobody wrote", Phantom, func(s *historyBuilder) { s.read(50, 60, 5, "x") }},
		{"value before its write began", Future, func(s *historyBuilder) { s.read(21, 29, 6, "b") }},
		{"write lost", StaleRead, func(s *historyBuilder) {
			s.Answer(call(50, 60), history.Fetch, "/d/f", history.Value{Version: 5, Sum: history.SumString("a")})
		}},
		{"creation lost", StaleRead, func(s *historyBuilder) { s.Absence(call(50, 60), history.Fetch, "/d/f") }},
		{"an old absence does not show a later deletion", "", func(s *historyBuilder) {
			s.delete(45, 200, 9, history.Done)
			s.miss(50, 60)
			s.write(70, 80, 7, "c")
		}},
	})

	s := new(historyBuilder)
	opening(s)
	s.read(50, 60, 5, "a")
	s.read(50, 60, 6, "b")
	s.miss(50, 60)
	if r := s.judge(0); r.StaleReads != 2 || r.Total() != 0 {
		t.Errorf("%d stale reads and violations %v, want 2 and none", r.StaleReads, r.Violations)
	}
}

func TestQueuedLocksWithLaggingChecks(t *testing.T) {
	judgeAll(t, func(s *historyBuilder) {
		s.allow = Allowances{QueuedLocks: true, LaggingChecks: true}
		s.second(100, never)
		s.hold(2, 10, 20, 5, exclusive, never)
		s.hold(1, 30, 150, 6, exclusive, never)
	}, []testCase{
		{"writes while another waits", "", func(s *historyBuilder) { s.guarded(120, 130, 5, 7, history.Done) }},
		{"writes after its successor", StaleWrite, func(s *historyBuilder) { s.guarded(160, 170, 5, 7, history.Done) }},
		{"checks valid after its successor", "", func(s *historyBuilder) { s.check(160, 170, 5, true) }},
		{"a check that was behind binds no write", "", func(s *historyBuilder) { s.check(101, 102, 5, false); s.guarded(120, 130, 5, 7, history.Done) }},
		{"granted twice", TwoHolders, func(s *historyBuilder) { s.hold(1, 160, 170, 8, exclusive, never) }},
	})
}

func TestReusedVersions(t *testing.T) {
	judgeAll(t, func(s *historyBuilder) { s.allow.ReusedVersions = true; writeA(s) }, []testCase{
		{"swap over a write", WrongOutcome, func(s *historyBuilder) { s.write(30, 40, 6, "b"); s.swap(70, 80, 5, 8, history.Done) }},
		{"swap over a new life", "", func(s *historyBuilder) {
			s.delete(30, 40, 6, history.Done)
			s.write(50, 60, 7, "b")
			s.swap(70, 80, 5, 8, history.Done)
		}},
	})
}
