package figures

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/lab/internal/history"
	"github.com/tallowmere/bastion/lab/internal/usage"
)

func phase(t *testing.T, r *Result, name string) Phase {
	t.Helper()
	i := slices.IndexFunc(r.Phases, func(p Phase) bool { return p.Name == name })
	if i < 0 {
		t.Fatalf("there is no phase %q in %+v", name, r.Phases)
	}
	return r.Phases[i]
}

func TestAFailoverIsTimedFromItsGapEvenIfTheFaultIsLate(t *testing.T) {
	r := merge(t, func(p *Part) {
		p.Changes = []Timing{
			change("/before", 49, 49.5), change("/before", 50, 50.125),
			change("/caught", 50, 50.625), change("/caught", 50.5, 50.75),
			change("/after", 50.75, 50.875),
		}
	})
	p := phase(t, r, "kill_master")
	if p.AtS != 50.125 || p.Count != 2 || p.Finish != (Spread{500, 625, 625, 625}) || p.Requests.P50 != 250 {
		t.Errorf("the failover is %+v", p)
	}
	if p := phase(t, r, "steady"); p.Count != 1 || p.Finish.Max != 500 {
		t.Errorf("before it the run is %+v", p)
	}
}

func TestTheFirstStartNamesItsLastDriverAndIsMeasuredToNineTenths(t *testing.T) {
	quick, slow := part(0, 2), part(1, 2)
	quick.Batches = []Batch{{Occurrence: FirstStart, Due: second(-20)}}
	quick.FirstCurrent = slices.Repeat([]history.Time{second(-19)}, 8)
	slow.FirstCurrent = []history.Time{second(-16), second(-10)}
	r, err := Merge([]*Part{quick, slow, part(0, 0)}, nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	r.AddUsage([]*usage.Source{{Role: "proxy", Name: "p1", Samples: []usage.Sample{
		{At: second(-20), Counts: usage.Counts{usage.User: 0}},
		{At: second(-16), Counts: usage.Counts{usage.User: 6}},
		{At: second(-10), Counts: usage.Counts{usage.User: 6}},
	}}})
	p := phase(t, r, "first start")
	if p.Finish != (Spread{1000, 4000, 10000, 10000}) || p.LastDriver != 1 || p.LastShare != 1 || p.UsualShare != 0.2 {
		t.Errorf("the first start is %+v", p)
	}
	var report strings.Builder
	if err := r.Print(&report); err != nil || !strings.Contains(report.String(), "1.50 1.50") {
		t.Errorf("the report lacks the proxy's 1.5 cores (%v):\n%s", err, &report)
	}
}

func TestTheWidestFanOutTimesEachWatcher(t *testing.T) {
	r := merge(t, func(p *Part) {
		p.Changes = []Timing{{"/narrow", second(1), second(2), 5}, {"/wide", second(3), second(3.25), 6}}
		for path, times := range map[string][]float64{"/narrow": {9}, "/wide": {3.5, 4}} {
			for _, at := range times {
				p.Watchers = append(p.Watchers, Watcher{Path: path, Until: history.Never, Sightings: []Sighting{{second(at), 6}}})
			}
		}
	})
	if p := phase(t, r, "widest fan-out"); p.Count != 2 || p.Finish.P50 != 500 || p.Finish.Max != 1000 || p.Requests.P50 != 250 {
		t.Errorf("the fan-out is %+v", p)
	}
}
