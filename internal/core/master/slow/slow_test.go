package slow

import (
	"fmt"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

const start = clock.Instant(time.Hour)

func write(path string) *pb.Command {
	return &pb.Command{Request: 1, Change: &pb.Change{Txn: &pb.Txn{Ops: []*pb.Op{{Kind: pb.Op_WRITE, Path: path}}}}}
}

func newLog(name string, epoch uint64) *Log {
	l := NewLog(name, nil)
	l.TakeOffice(0, epoch)
	return l
}

// answer has a change end at a time, having waited for one cause.
func answer(l *Log, now clock.Instant, path string, cause Cause, took time.Duration) {
	var t Trace
	t.Take(now.Add(-took), 7, "alice")
	t.Lap(now, cause)
	var rs Replies
	rs.Hold(l, now, Confirmation{Poll: 1}, []Reply{t.Reply(write(path))})
	rs.Sent(l, now, Everything)
}

func describe(changes []*pb.SlowChange) string {
	var rows []string
	for _, c := range changes {
		row := fmt.Sprintf("%s×%d", c.Name, c.Changes)
		for _, p := range c.Parts {
			row += fmt.Sprintf(" %s=%g", p.Cause, p.Seconds)
		}
		rows = append(rows, row)
	}
	return strings.Join(rows, "; ")
}

func want(t *testing.T, changes []*pb.SlowChange, text string) {
	t.Helper()
	if got := describe(changes); got != text {
		t.Errorf("the records are %q, not %q", got, text)
	}
}

func TestOneRecordStandsForASecondOfOneCause(t *testing.T) {
	l := newLog("a", 1)
	answer(l, start, "/quick", Commit, Threshold-1)
	answer(l, start, "/a", Commit, 200*time.Millisecond)
	answer(l, start+1, "/b", Commit, 300*time.Millisecond)
	answer(l, start+2, "/c", Commit, Threshold)
	answer(l, start+3, "/d", Share, time.Second)
	answer(l, start.Add(recordSpan), "/e", Commit, Threshold)
	want(t, l.Report(start.Add(time.Minute)).RecentChanges, "/e×1 commit=0.1; /d×1 share=1; /b×3 commit=0.3")
	if got := l.Counts(); got != (Counts{Commit: 4, Share: 1}) {
		t.Errorf("the counts are %v", got)
	}
}

func TestAFloodPushesOutNoneOfTheWorst(t *testing.T) {
	l, now := newLog("a", 1), start
	flood := func(d time.Duration) {
		for end := now.Add(d); now < end; now = now.Add(300 * time.Millisecond) {
			answer(l, now, "/flood", Commit, 200*time.Millisecond+time.Duration(now%97)*time.Millisecond)
			answer(l, now, "/flood", Share, 9*time.Second-time.Duration(now-start)/1000)
		}
	}
	answer(l, now, "/night", Commit, 8*time.Second)
	answer(l, now, "/frozen", Cachers, Threshold)
	flood(10 * time.Minute)
	answer(l, now, "/today", Commit, 2*time.Second)
	flood(10 * time.Minute)
	worst := describe(l.Report(now).WorstChanges)
	for _, path := range []string{"/night", "/frozen", "/today"} {
		if !strings.Contains(worst, path) {
			t.Errorf("%s is not among %s", path, worst)
		}
	}
	if len(l.changes) > MaxRecent+2*maxWorst+1 {
		t.Errorf("it keeps %d records", len(l.changes))
	}
	want(t, l.Report(now.Add(worstFor+time.Second)).WorstChanges, "")
}

func TestRepliesThatWaitForAPollAreSlow(t *testing.T) {
	l := newLog("a", 1)
	var rs Replies
	for i := range 1000 {
		var trace Trace
		now := start.Add(time.Duration(i) * time.Millisecond)
		trace.Take(now.Add(-2*time.Millisecond), 7, "alice")
		trace.Lap(now, Commit)
		rs.Hold(l, now, Confirmation{Poll: 1}, []Reply{trace.Reply(write(fmt.Sprint("/", i)))})
		rs.Sent(l, now, Confirmation{})
	}
	if len(rs.held) > 100 || len(rs.overdue) > 10 {
		t.Errorf("it keeps %d requests, and %d summaries", len(rs.held), len(rs.overdue))
	}
	now := start.Add(2 * time.Second)
	rs.Sent(l, now, Everything)
	want(t, l.Report(now).RecentChanges, "/0×1000 commit=0.002 poll=2")
}

func TestTriesOfOneChangeAddUp(t *testing.T) {
	l, why := newLog("a", 1), pb.Errorf(pb.Code_OVERLOADED, "no room")
	var rs Refusals
	try := func(after time.Duration, call *pb.Call) *Trace {
		trace := &Trace{}
		trace.Start(call)
		trace.Take(start.Add(after), 7, "alice")
		return trace
	}
	rs.Refuse(try(0, &pb.Call{EarlierMillis: 50}), 1, why)
	second := try(200*time.Millisecond, &pb.Call{})
	rs.Refuse(second, 1, why)
	l.NoteUnfinished(second, write("/f"))
	if got := l.Report(start).RecentChanges; len(got) != 1 || !got[0].Unfinished || l.Counts() != (Counts{}) {
		t.Errorf("a change that is still refused gives %v and %v", got, l.Counts())
	}
	other, last := try(time.Second, &pb.Call{}), try(time.Second, &pb.Call{QueuedMillis: 10})
	rs.Admit(other, 2)
	rs.Admit(last, 1)
	var replies Replies
	replies.Hold(l, last.lapped, Confirmation{Poll: 1}, []Reply{other.Reply(write("/other")), last.Reply(write("/f"))})
	replies.Sent(l, last.lapped, Everything)
	got := l.Report(start).RecentChanges
	want(t, got, "/f×1 failover=0.05 refused=0.99 queue=0.01")
	if got[0].Refusal != "no room" || got[0].Unfinished {
		t.Errorf("the record is %v", got[0])
	}
}

func TestEvidencePassesByAnyPathAndComesToRest(t *testing.T) {
	logs := []*Log{newLog("a", 1), newLog("b", 2), NewLog("c", nil)}
	var told [3][3]uint64
	exchange := func(now clock.Instant, pairs ...[2]int) (isQuiet bool) {
		isQuiet = true
		for _, p := range pairs {
			var news *pb.SlowEvidence
			if news, told[p[0]][p[1]] = logs[p[0]].News(now, told[p[0]][p[1]]); news != nil {
				logs[p[1]].Hear(now.Add(time.Duration(p[1]-p[0])*time.Minute), news) // their clocks differ
				isQuiet = false
			}
		}
		return isQuiet
	}
	logs[0].NoteInvalidation(start, &pb.SlowWrite{Name: "/cached", WaitedSeconds: 3})
	answer(logs[0], start, "/a", Commit, time.Second)
	exchange(start, [2]int{0, 1})
	answer(logs[0], start+1, "/b", Commit, 2*time.Second)
	exchange(start.Add(time.Second), [2]int{0, 1})
	for round := 0; !exchange(start.Add(5*time.Second), [2]int{1, 2}, [2]int{2, 1}, [2]int{1, 0}); round++ {
		if round > 3 {
			t.Fatal("the replicas never stop telling one another")
		}
	}
	got := logs[2].Report(start.Add(2*time.Minute + 10*time.Second))
	want(t, got.RecentChanges, "/b×2 commit=2")
	if len(got.Recent) != 1 || got.Recent[0].Epoch != 1 || got.Recent[0].EndedSecondsAgo < 9 {
		t.Errorf("the invalidations are %v", got.Recent)
	}
}

func TestLongPathIsCutToText(t *testing.T) {
	l := newLog("a", 1)
	answer(l, start, "/"+strings.Repeat("é", maxName), Commit, time.Second)
	if name := l.Report(start).RecentChanges[0].Name; len(name) > maxName+len("…") || !utf8.ValidString(name) {
		t.Errorf("the name is %q", name)
	}
}

// quickChange takes one all the way.
func quickChange(l *Log, refusals *Refusals, rs *Replies, trace *Trace, call *pb.Call, c *pb.Command) {
	*trace = Trace{}
	trace.Start(call)
	trace.Arrive(start)
	trace.Take(start+1000, 7, "alice")
	refusals.Admit(trace, 1)
	for i, cause := range [...]Cause{Queue, Cachers, Entry, Commit, Apply} {
		trace.Lap(start+clock.Instant(2000+1000*i), cause)
	}
	rs.Hold(l, start+7000, Confirmation{Poll: 1}, []Reply{trace.Reply(c)})
	rs.Sent(l, start+8000, Everything)
}

func TestQuickChangeAllocatesNothing(t *testing.T) {
	l, refusals, rs, trace, call, c := newLog("a", 1), &Refusals{}, &Replies{}, &Trace{}, &pb.Call{}, write("/f")
	if n := testing.AllocsPerRun(100, func() { quickChange(l, refusals, rs, trace, call, c) }); n != 0 {
		t.Errorf("it allocates %v times", n)
	}
}

func BenchmarkQuickChange(b *testing.B) {
	l, refusals, rs, trace, call, c := newLog("a", 1), &Refusals{}, &Replies{}, &Trace{}, &pb.Call{}, write("/f")
	for b.Loop() {
		quickChange(l, refusals, rs, trace, call, c)
	}
}
