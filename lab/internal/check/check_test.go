package check_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	. "github.com/tallowmere/bastion/lab/internal/check"
	"github.com/tallowmere/bastion/lab/internal/history"
)

type at = history.Time

const never = history.Never

// A historyBuilder is a history told by hand, about the file /d/f and the lock /l.
// Session 1 lives throughout; a test gives session 2 whatever life it needs.
type historyBuilder struct {
	history.Recorder
	allow Allowances
}

func call(start, end at) history.Call { return history.Call{Session: 1, Start: start, End: end} }

func (s *historyBuilder) change(start, end at, revision uint64, c history.Change) {
	c.Start, c.End, c.Revision, c.Session = start, end, revision, max(c.Session, 1)
	if c.Path == "" {
		c.Path = "/d/f"
	}
	s.Change(c)
}

func (s *historyBuilder) write(start, end at, revision uint64, value string) {
	s.change(start, end, revision, history.Change{Sum: history.SumString(value)})
}

func (s *historyBuilder) attempt(start, end at, outcome history.Outcome, value string) {
	s.change(start, end, 0, history.Change{Outcome: outcome, Sum: history.SumString(value)})
}

func (s *historyBuilder) swap(start, end at, expected, revision uint64, outcome history.Outcome) {
	s.change(start, end, revision, history.Change{Swap: true, Expected: expected, Outcome: outcome})
}

func (s *historyBuilder) delete(start, end at, revision uint64, outcome history.Outcome) {
	s.change(start, end, revision, history.Change{Delete: true, Outcome: outcome})
}

func (s *historyBuilder) read(start, end at, version uint64, value string) {
	s.Answer(call(start, end), history.Read, "/d/f", history.Value{Version: version, Sum: history.SumString(value)})
}

func (s *historyBuilder) miss(start, end at) { s.Absence(call(start, end), history.Read, "/d/f") }

func (s *historyBuilder) list(start, end at, version uint64, names ...string) {
	s.Listing(call(start, end), "/d", version, slices.Values(names))
}

func (s *historyBuilder) second(safeUntil, closed at) {
	s.Session(history.Session{ID: 2, SafeUntil: safeUntil, Closed: closed})
}

func (s *historyBuilder) ephemeral(start, end at, revision uint64) {
	s.change(start, end, revision, history.Change{Session: 2, Ephemeral: true, Sum: history.SumString("e")})
}

func lock(number uint64) history.Grant { return history.Grant{Lock: "/l", Number: number} }

// hold is a grant whose release takes ten ticks.
func (s *historyBuilder) hold(session uint64, start, end at, number uint64, shared bool, release at) {
	s.Claim(history.Claim{
		Grant: lock(number), Session: session, Shared: shared, Start: start, End: end,
		ReleaseStart: release, ReleaseEnd: min(release+10, never),
	})
}

func (s *historyBuilder) busy(start, end at, shared bool) {
	s.Claim(history.Claim{Grant: lock(0), Session: 1, Shared: shared, Start: start, End: end, Outcome: history.Busy, ReleaseStart: never, ReleaseEnd: never})
}

func (s *historyBuilder) check(start, end at, number uint64, valid bool) {
	s.Verdict(call(start, end), lock(number), valid)
}

func (s *historyBuilder) guarded(start, end at, number, revision uint64, outcome history.Outcome) {
	s.change(start, end, revision, history.Change{Guard: lock(number), Outcome: outcome, Woken: true})
}

func (s *historyBuilder) judge(clockError time.Duration) *Report {
	s.Session(history.Session{ID: 1, SafeUntil: 1000, Closed: 1010})
	return Histories([]*history.History{s.History()}, clockError, s.allow)
}

// A testCase is a history and the only kind of violation in it, if any.
type testCase struct {
	name string
	want Kind
	tell func(*historyBuilder)
}

func judgeAll(t *testing.T, opening func(*historyBuilder), cases []testCase) {
	t.Helper()
	for _, tc := range cases {
		t.Run(tc.name, func(t *testing.T) {
			s := new(historyBuilder)
			opening(s)
			tc.tell(s)
			report := s.judge(0)
			var want []Kind
			if tc.want != "" {
				want = []Kind{tc.want}
			}
			if got := slices.Collect(maps.Keys(report.Violations)); !slices.Equal(got, want) {
				t.Errorf("found %v, want %v: %q", got, want, report.Examples)
			}
		})
	}
}

func TestClockErrorExcusesOnlyWhatItCouldExplain(t *testing.T) {
	for clockError, want := range map[time.Duration]int{9: 1, 10: 0} {
		s := new(historyBuilder)
		s.write(10, 20, 5, "a")
		s.write(30, 40, 6, "b")
		s.read(50, 51, 5, "a")
		if got := s.judge(clockError).Total(); got != want {
			t.Errorf("a read 10ns stale, with a clock error of %v: %d violations, want %d", clockError, got, want)
		}
	}
}

func TestOneStaleHitAmongManyIsFound(t *testing.T) {
	s := new(historyBuilder)
	s.write(10, 20, 5, "a")
	s.write(500, 510, 6, "b")
	for i := range at(400) {
		if s.read(30+i, 31+i, 5, "a"); i == 200 {
			s.read(511, 512, 5, "a")
		}
	}
	if r := s.judge(0); r.Violations[StaleRead] != 1 || r.Checked != 403 {
		t.Errorf("violations %v among %d answers, want one stale read among 403", r.Violations, r.Checked)
	}
}

func TestProcessesAreCheckedAgainstEachOther(t *testing.T) {
	var writer, reader historyBuilder
	writer.write(10, 20, 5, "a")
	writer.write(30, 40, 6, "b")
	reader.read(50, 60, 5, "a")
	if r := Histories([]*history.History{reader.History(), writer.History()}, 0, Allowances{}); r.Violations[StaleRead] != 1 {
		t.Errorf("violations %v, want one stale read", r.Violations)
	}
}
