package compare

import (
	"encoding/xml"
	"errors"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/peak"
	"github.com/tallowmere/bastion/lab/internal/workload"
	"github.com/tallowmere/bastion/lab/workloads"
)

func tallowmere(t *testing.T, scale float64) *workload.Workload {
	w, err := workload.Parse(workloads.Tallowmere, scale)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

// example opens its directory afresh for every run.
func example(t *testing.T) *Comparison {
	runs := []Run{
		{Job: Main, System: "etcd", Failure: "r1 ended by itself\nwith a long log"},
		{Job: Peak, System: "etcd", Peak: &peak.Result{WritesPerS: 30_000}},
		{Job: Fanout, System: "etcd", Result: &figures.Result{Publishes: []figures.Publish{{LastWatcherMs: 900}, {LastWatcherMs: 100}, {LastWatcherMs: 150}}}},
	}
	for i, worst := range []float64{never, 200, 300} {
		runs = append(runs, Run{Job: Main, System: "bastion", Result: &figures.Result{
			Workload: "tallowmere", Scale: 0.5,
			WorstSecondP99Ms: worst, SecondP99Ms: []float64{0, 2, worst, never}, CacheHitRatio: 0.97 + float64(i)/100,
			Percentiles: []figures.Percentile{{Percent: 50, Ms: 0.5}, {Percent: 99, Ms: worst}}, Servers: new(figures.Servers),
		}})
	}
	dir := t.TempDir()
	open := func() *Comparison {
		c, err := Open(dir)
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	for _, run := range runs {
		if err := open().Add(run); err != nil {
			t.Fatal(err)
		}
	}
	return open()
}

func TestTableGivesTheMedianTheWorstAndWhatFailed(t *testing.T) {
	table := example(t).Table()
	for _, want := range []string{
		"| runs | 3 | 0, and **1 failed** |", "| `worst_second_p99_ms` | 300 (never) | – |", "| `cache_hit_ratio` | 0.98 (0.97) |",
		"A run of etcd gave no result: r1 ended by itself\n", "the median publish | 150 |", "| 30000 |",
	} {
		if !strings.Contains(table, want) {
			t.Errorf("no %q in:\n%s", want, table)
		}
	}
}

func TestRunsOfAnotherScaleAreKeptOut(t *testing.T) {
	c := example(t)
	if same, other := c.Admits(Main, tallowmere(t, c.Scale(Main))), c.Admits(Main, tallowmere(t, 0.4)); same != nil || other == nil {
		t.Errorf("the same scale: %v; another: %v", same, other)
	}
}

func TestPlotsSurviveEmptySecondsAndInfiniteWaits(t *testing.T) {
	c, w := example(t), tallowmere(t, 0.5)
	for want, svg := range map[string]string{">isolate master<": c.overTime(w).svg(), ">never<": c.overTime(w).svg(), ">99.9%<": c.byPercentile(w).svg()} {
		err := xml.Unmarshal([]byte(svg), new(struct{}))
		if err != nil || !strings.Contains(svg, want) || strings.Contains(svg, "Inf") || strings.Contains(svg, ">10 s<") {
			t.Errorf("%v; want %s, and no time above 1 s:\n%s", err, want, svg)
		}
	}
}

func TestTheScaleFallsUntilAllThatRunHoldIt(t *testing.T) {
	for name, overload := range map[string]func(*figures.Result){
		"slow":     func(r *figures.Result) { r.CalmP99Ms = 2_000 },
		"lagging":  func(r *figures.Result) { r.DriverLagP99Ms = 200 },
		"electing": func(r *figures.Result) { r.UnprovokedElections++ },
	} {
		rehearse := func(system string, file []byte, scale float64) (*figures.Result, error) {
			if w, err := workload.Parse(file, scale); err != nil || len(w.Events) > 0 || w.Duration.Duration != dryRunLength {
				t.Fatalf("%v: not a short run without faults:\n%s", err, file)
			}
			if system == "broken" {
				return nil, errors.New("it crashed")
			}
			r := &figures.Result{Servers: new(figures.Servers)}
			if system == "weak" && scale > 0.6 {
				overload(r)
			}
			return r, nil
		}
		if scale, err := LargestScale(workloads.Tallowmere, 1, []string{"broken", "weak", "strong"}, rehearse, t.Logf); scale != 0.56 || err != nil {
			t.Errorf("%s: scale %v, %v; want 0.56", name, scale, err)
		}
	}
}
