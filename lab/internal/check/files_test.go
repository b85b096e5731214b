package check_test

import (
	"testing"

	. "github.com/tallowmere/bastion/lab/internal/check"
	"github.com/tallowmere/bastion/lab/internal/history"
)

func writeA(s *historyBuilder) { s.write(10, 20, 5, "a") }

func TestReads(t *testing.T) {
	judgeAll(t, writeA, []testCase{
		{"either value during a write", "", func(s *historyBuilder) { s.write(30, 60, 6, "b"); s.read(40, 50, 6, "b"); s.read(45, 55, 5, "a") }},
		{"old value after the acknowledgement", StaleRead, func(s *historyBuilder) { s.write(30, 40, 6, "b"); s.read(41, 50, 5, "a") }},
		{"old value after another read the new", StaleRead, func(s *historyBuilder) { s.write(30, 90, 6, "b"); s.read(40, 50, 6, "b"); s.read(51, 60, 5, "a") }},
		{"old value after a later revision elsewhere", StaleRead, func(s *historyBuilder) {
			s.write(30, 90, 6, "b")
			s.change(30, 40, 7, history.Change{Path: "/other"})
			s.read(50, 60, 5, "a")
		}},
		{"acknowledged creation lost", StaleRead, func(s *historyBuilder) { s.miss(900, 910) }},
		{"absent during the creation", "", func(s *historyBuilder) { s.miss(15, 30) }},
		{"absent after the creation, among earlier absences", StaleRead, func(s *historyBuilder) {
			for _, start := range []at{1, 21, 2} {
				s.Answer(call(start, start+1), history.Read, "/d/f", history.Value{})
			}
		}},
		{"value before its write began", Future, func(s *historyBuilder) { s.read(1, 9, 5, "a") }},
		{"bytes that nobody wrote", Phantom, func(s *historyBuilder) { s.read(30, 40, 5, "x") }},
		{"version that nobody wrote", Phantom, func(s *historyBuilder) { s.read(30, 40, 9, "x") }},
		{"old bytes under the new version", Phantom, func(s *historyBuilder) { s.write(30, 40, 6, "b"); s.read(50, 60, 6, "a") }},
		{"revisions against real time", Misordered, func(s *historyBuilder) { s.write(30, 40, 4, "b") }},
		{"revision given twice", Misordered, func(s *historyBuilder) { s.write(10, 20, 5, "b") }},
	})
}

func twoAlikeSeenAs(s *historyBuilder, versions ...uint64) {
	s.attempt(30, 40, history.Unknown, "")
	s.attempt(35, 40, history.Unknown, "")
	for _, version := range versions {
		s.read(50, 60, version, "")
	}
}

func TestRetriedWrites(t *testing.T) {
	judgeAll(t, writeA, []testCase{
		{"acknowledged and applied again", AppliedTwice, func(s *historyBuilder) { s.write(30, 40, 6, "b"); s.read(50, 60, 7, "a") }},
		{"unknown and never seen", "", func(s *historyBuilder) { s.attempt(30, 40, history.Unknown, "b"); s.read(50, 60, 5, "a") }},
		{"unknown and seen late", "", func(s *historyBuilder) {
			s.attempt(30, 40, history.Unknown, "b")
			s.read(50, 60, 5, "a")
			s.read(70, 80, 8, "b")
		}},
		{"unknown, seen and then undone", StaleRead, func(s *historyBuilder) {
			s.attempt(30, 40, history.Unknown, "b")
			s.read(50, 60, 8, "b")
			s.read(70, 80, 5, "a")
		}},
		{"unknown and applied twice", AppliedTwice, func(s *historyBuilder) {
			s.attempt(30, 40, history.Unknown, "b")
			s.read(50, 60, 7, "b")
			s.read(70, 80, 8, "b")
		}},
		{"unknown swap seen, though it could not win", WrongOutcome, func(s *historyBuilder) {
			s.change(30, 40, 0, history.Change{Outcome: history.Unknown, Swap: true, Expected: 3, Sum: history.SumString("")})
			s.read(50, 60, 7, "")
		}},
		{"one of two unknown swaps to the same bytes", "", func(s *historyBuilder) {
			s.change(30, 40, 0, history.Change{Outcome: history.Unknown, Swap: true, Expected: 3, Sum: history.SumString("")})
			s.change(35, 40, 0, history.Change{Outcome: history.Unknown, Swap: true, Expected: 5, Sum: history.SumString("")})
			s.read(50, 60, 7, "")
		}},
		{"two unknown swaps to the same bytes, of which neither could win", WrongOutcome, func(s *historyBuilder) {
			s.change(30, 40, 0, history.Change{Outcome: history.Unknown, Swap: true, Expected: 3, Sum: history.SumString("")})
			s.change(35, 40, 0, history.Change{Outcome: history.Unknown, Swap: true, Expected: 4, Sum: history.SumString("")})
			s.read(50, 60, 7, "")
		}},
		{"two unknown writes of the same bytes, seen twice", "", func(s *historyBuilder) { twoAlikeSeenAs(s, 7, 8) }},
		{"two unknown writes of the same bytes, seen three times", AppliedTwice, func(s *historyBuilder) { twoAlikeSeenAs(s, 7, 8, 9) }},
		{"failed and yet applied", RefusedApplied, func(s *historyBuilder) { s.attempt(30, 40, history.Failed, "b"); s.read(50, 60, 7, "b") }},
	})
}

func TestSwapsAndDeletions(t *testing.T) {
	const done, conflict, absent, unknown = history.Done, history.Conflict, history.Absent, history.Unknown
	judgeAll(t, writeA, []testCase{
		{"one of two swaps wins", "", func(s *historyBuilder) { s.swap(30, 50, 5, 6, done); s.swap(30, 40, 5, 0, conflict) }},
		{"both swaps win", WrongOutcome, func(s *historyBuilder) { s.swap(30, 50, 5, 6, done); s.swap(30, 40, 5, 7, done) }},
		{"creation of what exists", WrongOutcome, func(s *historyBuilder) { s.swap(30, 40, 0, 6, done) }},
		{"conflict with nothing", WrongOutcome, func(s *historyBuilder) { s.swap(30, 40, 5, 0, conflict) }},
		{"conflict with a write yet to begin", WrongOutcome, func(s *historyBuilder) { s.swap(30, 40, 5, 0, conflict); s.write(41, 50, 6, "b") }},
		{"conflict with an unknown write", "", func(s *historyBuilder) { s.attempt(25, 28, unknown, "b"); s.swap(30, 40, 5, 0, conflict) }},
		{"old value after a conflict showed the new", StaleRead, func(s *historyBuilder) {
			s.write(25, 90, 6, "b")
			s.swap(30, 40, 5, 0, conflict)
			s.read(50, 60, 5, "a")
		}},
		{"deleted, absent, created", "", func(s *historyBuilder) {
			s.delete(30, 40, 6, done)
			s.miss(50, 60)
			s.delete(50, 60, 0, absent)
			s.swap(70, 80, 0, 7, done)
		}},
		{"deleted twice", WrongOutcome, func(s *historyBuilder) { s.delete(30, 40, 6, done); s.delete(30, 40, 7, done) }},
		{"nothing to delete, though it exists", WrongOutcome, func(s *historyBuilder) { s.delete(30, 40, 0, absent) }},
		{"read after deletion", StaleRead, func(s *historyBuilder) { s.delete(30, 40, 6, done); s.read(50, 60, 5, "a") }},
		{"read after another saw it deleted", StaleRead, func(s *historyBuilder) { s.delete(30, 90, 6, done); s.miss(40, 45); s.read(50, 60, 5, "a") }},
		{"absent between two deletions' times", StaleRead, func(s *historyBuilder) {
			s.delete(30, 40, 6, done)
			s.write(50, 60, 7, "b")
			s.miss(70, 80)
			s.delete(90, 100, 8, done)
		}},
		{"absent after an unknown deletion", "", func(s *historyBuilder) { s.delete(30, 40, 0, unknown); s.miss(50, 60) }},
		{"absent before an unknown deletion", StaleRead, func(s *historyBuilder) { s.miss(30, 40); s.delete(50, 60, 0, unknown) }},
	})
}

func TestListings(t *testing.T) {
	judgeAll(t, writeA, []testCase{
		{"before, between and after", "", func(s *historyBuilder) {
			s.list(1, 2, 2)
			s.write(22, 24, 6, "b")
			s.list(25, 26, 5, "f")
			s.delete(30, 40, 7, history.Done)
			s.list(50, 60, 7)
		}},
		{"old listing after a creation", StaleRead, func(s *historyBuilder) { s.list(30, 40, 2) }},
		{"old listing after a deletion", StaleRead, func(s *historyBuilder) { s.delete(30, 40, 6, history.Done); s.list(50, 60, 5, "f") }},
		{"new version without the name", WrongListing, func(s *historyBuilder) { s.list(30, 40, 5) }},
		{"name that nobody made", WrongListing, func(s *historyBuilder) { s.list(30, 40, 5, "f", "g") }},
		{"name twice", WrongListing, func(s *historyBuilder) { s.list(30, 40, 5, "f", "f") }},
		{"name before its creation began", Misordered, func(s *historyBuilder) { s.list(1, 9, 5, "f") }},
		{"name of an unknown write", "", func(s *historyBuilder) {
			s.change(25, 28, 0, history.Change{Path: "/d/g", Outcome: history.Unknown})
			s.list(30, 40, 8, "f", "g")
		}},
	})
}

func TestEphemeralFiles(t *testing.T) {
	judgeAll(t, func(s *historyBuilder) { s.ephemeral(10, 20, 5) }, []testCase{
		{"there until the close", "", func(s *historyBuilder) {
			s.second(100, 110)
			s.list(105, 106, 5, "f")
			s.list(107, 108, 9)
			s.miss(120, 130)
		}},
		{"missing from a listing", Ephemeral, func(s *historyBuilder) { s.second(100, never); s.list(50, 60, 9) }},
		{"missing when read", Ephemeral, func(s *historyBuilder) { s.second(100, never); s.miss(50, 60) }},
		{"listed after the close", Ephemeral, func(s *historyBuilder) { s.second(100, 110); s.list(120, 130, 5, "f") }},
		{"read after the close", Ephemeral, func(s *historyBuilder) { s.second(100, 110); s.read(120, 130, 5, "e") }},
		{"back after its expiry", Ephemeral, func(s *historyBuilder) { s.second(100, never); s.list(120, 130, 9); s.list(140, 150, 11, "f") }},
		{"old listing after its expiry was seen", StaleRead, func(s *historyBuilder) { s.second(100, never); s.list(120, 130, 9); s.list(140, 150, 5, "f") }},
	})
}

func TestWatchers(t *testing.T) {
	last := func(s *historyBuilder, source history.Source, path string, v history.Value) {
		s.Answer(call(900, 910), source, path, v)
	}
	a := history.Value{Version: 5, Sum: history.SumString("a")}
	judgeAll(t, writeA, []testCase{
		{"current", "", func(s *historyBuilder) {
			last(s, history.FileWatch, "/d/f", a)
			last(s, history.DirWatch, "/d", history.Value{Version: 5})
		}},
		{"a late event", "", func(s *historyBuilder) { s.write(30, 40, 6, "b"); s.read(0, 500, 5, "a") }},
		{"missed a write", StaleWatcher, func(s *historyBuilder) { s.write(30, 40, 6, "b"); last(s, history.FileWatch, "/d/f", a) }},
		{"missed the creation", StaleWatcher, func(s *historyBuilder) { last(s, history.FileWatch, "/d/f", history.Value{}) }},
		{"missed a child", StaleWatcher, func(s *historyBuilder) { last(s, history.DirWatch, "/d", history.Value{Version: 2}) }},
	})
}
