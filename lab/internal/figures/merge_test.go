package figures

import (
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/system"
)

const plan = `
duration: 100s
groups: {g: {sessions: 1}}
events: [{at: 50s, do: kill_master}]
`

var shipped = system.Bastion{}.Timeouts(0)

// second returns a time in a run that starts at second 0.
func second(s float64) history.Time {
	return history.Time(time.Hour + time.Duration(s*1000)*time.Millisecond)
}

func part(shard, shards int) *Part {
	return &Part{
		Workload: []byte(plan), Scale: 1, Shard: shard, Shards: shards, Start: second(0),
		History: new(history.History), Lag: NewHistogram().Export(),
	}
}

func merge(t *testing.T, fill func(*Part)) *Result {
	t.Helper()
	shard := part(0, 1)
	fill(shard)
	result, err := Merge([]*Part{shard, part(0, 0)}, nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func change(path string, due, end float64) Timing {
	return Timing{Path: path, Due: second(due), End: second(end)}
}

func TestChangesAreGroupedByWhenTheyWereDue(t *testing.T) {
	r := merge(t, func(p *Part) {
		p.Changes = []Timing{change("/a", 49, 49.25), change("/a", 50.5, 53), change("/a", 55.5, 56)}
	})
	if r.WorstSecondP99Ms != 2500 || r.SecondP99Ms[50] != 2500 || r.SteadyP99Ms != 500 || r.LongestGapMs != 3750 {
		t.Errorf("worst %v, steady %v, gap %v; want 2500, 500, 3750", r.WorstSecondP99Ms, r.SteadyP99Ms, r.LongestGapMs)
	}
	if r.CalmP99Ms != 250 {
		t.Errorf("before the fault the p99 is %v, want 250", r.CalmP99Ms)
	}
}

func TestFailuresAreInfinitelySlow(t *testing.T) {
	r := merge(t, func(p *Part) {
		waits := NewHistogram()
		if err := waits.RecordValues(1000, 995); err != nil {
			t.Fatal(err)
		}
		p.Ops = map[string]*OpCounts{"write": {Offered: 1000, Completed: 995, Failed: 5, Waits: waits.Export()}}
		p.Changes = []Timing{{Path: "/a", Due: second(1), End: history.Never}}
	})
	if o := r.Ops["write"]; o.P99Ms != 0.001 || o.P999Ms != infinite || r.WorstSecondP99Ms != infinite || r.LongestGapMs != 99_000 {
		t.Errorf("write %+v, worst second %v, gap %v", o, r.WorstSecondP99Ms, r.LongestGapMs)
	}
}

func TestAStallAfterTheLastChangeIsDueIsAGapUnlessItIsHeld(t *testing.T) {
	for path, want := range map[string]float64{"/cached": 1500, "/other": 3500} {
		r := merge(t, func(p *Part) {
			p.Silences = []Silence{{From: second(97), Until: history.Never, Timeouts: shipped, Cached: []string{"/cached"}}}
			p.Changes = []Timing{change(path, 98, 103), change("/a", 99, 99.5)}
		})
		if r.LongestGapMs != want {
			t.Errorf("with a late change to %s the gap is %v, want %v", path, r.LongestGapMs, want)
		}
	}
}

func TestHeldChanges(t *testing.T) {
	for _, c := range []struct {
		name        string
		from, until history.Time
		change      Timing
		held        int
	}{
		{"cached", second(10), second(16), change("/d/a", 11, 14), 1},
		{"not cached", second(10), second(16), change("/b", 11, 14), 0},
		{"before the silence", second(10), second(16), change("/d/a", 8, 9), 0},
		{"after waking", second(10), second(16), change("/d/a", 17, 18), 0},
		{"after expiry", second(10), history.Never, change("/d/a", 23, 24), 0},
		{"under way at the silence", second(10), second(16), change("/d/a", 9.9, 12), 1},
		{"due long before the silence", second(10), second(16), change("/d/a", 7, 12), 0},
		{"after the cache lease", second(10), history.Never, change("/d/a", 12.4, 14), 0},
		{"after waking within the cache lease", second(10), second(11), change("/d/a", 11.5, 12), 0},
		{"just after a failover", second(45), history.Never, change("/d/a", 52, 53), 1},
		{"after a failover that it did not live to see", second(30), history.Never, change("/d/a", 52, 53), 0},
		{"later in a failover's grace", second(45), history.Never, change("/d/a", 53, 54), 0},
		{"a creation in a listed directory", second(10), second(16), Timing{"/d/c", second(11), second(14), 7}, 1},
		{"a rewrite in a listed directory", second(10), second(16), Timing{"/d/c", second(11), second(14), 8}, 0},
	} {
		r := merge(t, func(p *Part) {
			p.Silences = []Silence{{From: c.from, Until: c.until, Timeouts: shipped, Cached: []string{"/d/a", "/d"}}}
			p.History.Changes = []history.Change{{Path: "/d/c", Revision: 7}, {Path: "/d/c", Revision: 8}}
			p.Changes = []Timing{c.change}
		})
		if r.Held.Count != c.held || (r.WorstSecondP99Ms == 0) != (c.held == 1) {
			t.Errorf("%s: %d held, want %d; worst second %v", c.name, r.Held.Count, c.held, r.WorstSecondP99Ms)
		}
	}
}

func TestPublishWaitsForLiveWatchersOnly(t *testing.T) {
	r := merge(t, func(p *Part) {
		p.Publications = []Timing{{"/a", second(10), second(11), 7}}
		p.Silences = []Silence{{Session: 2, From: second(9), Until: second(20)}}
		p.Watchers = []Watcher{
			{1, "/a", second(0), second(101), []Sighting{{second(1), 3}, {second(12), 8}}},
			{2, "/a", second(0), second(101), []Sighting{{second(21), 8}}},
			{3, "/a", second(30), second(101), []Sighting{{second(31), 8}}},
		}
	})
	if want := (Publish{AckMs: 1000, LastWatcherMs: 2000, Watchers: 1}); len(r.Publishes) != 1 || r.Publishes[0] != want {
		t.Errorf("publishes %+v, want %+v", r.Publishes, want)
	}
}

func TestHandovers(t *testing.T) {
	r := merge(t, func(p *Part) {
		term := func(session uint64, won float64, resigned, released history.Time) {
			p.History.Sessions = append(p.History.Sessions, history.Session{ID: session, Closed: history.Never})
			p.History.Claims = append(p.History.Claims, history.Claim{
				Grant: history.Grant{Lock: "/l", Number: session}, Session: session, Elected: true,
				End: second(won), Announced: second(won + 1), ReleaseStart: resigned, ReleaseEnd: released,
			})
		}
		term(1, 0, second(10), second(10.5))
		term(2, 11, second(80), history.Never)
		term(3, 32, history.Never, history.Never)
		p.Silences = []Silence{{Session: 2, From: second(20), Until: second(80)}}
	})
	if want := (Handovers{Handover{1, 2000, 2000}, Handover{1, 13_000, 13_000}}); r.HandoverMs != want {
		t.Errorf("handovers %+v, want %+v", r.HandoverMs, want)
	}
}

func TestMergeNeedsEveryPartOfOneRun(t *testing.T) {
	late := part(1, 2)
	late.Start++
	for want, parts := range map[string][]*Part{
		"the setup":   {part(0, 2), part(1, 2)},
		"once":        {part(0, 0), part(0, 2)},
		"another run": {part(0, 0), part(0, 2), late},
	} {
		if _, err := Merge(parts, nil, 0); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("error %v, want %q", err, want)
		}
	}
}

func TestAHoldBeginsAgainAtEachChangeOfMasterWithinTheSessionsGrace(t *testing.T) {
	for grace, want := range map[time.Duration]int{45 * time.Second: 2, 5 * time.Second: 1} {
		shard, timeouts := part(0, 1), shipped
		timeouts.Grace = grace
		shard.Silences = []Silence{{From: second(10), Until: history.Never, Timeouts: timeouts, Cached: []string{"/a"}}}
		shard.Changes = []Timing{change("/a", 21, 22), change("/a", 51, 52), change("/a", 61, 62)}
		r, err := Merge([]*Part{shard, part(0, 0)}, &Servers{MasterChanges: []MasterChange{{AtS: 20}, {AtS: 60}}}, 0)
		if err != nil || r.Held.Count != want {
			t.Errorf("with a grace period of %v: %+v and %v, want %d held", grace, r.Held, err, want)
		}
	}
}
