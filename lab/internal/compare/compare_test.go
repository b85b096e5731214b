package compare

import (
	"encoding/xml"
	"errors"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/workload"
	"github.com/tallowmere/bastion/lab/workloads"
)

func example(t *testing.T) *Comparison {
	w, err := workload.Parse(workloads.Tallowmere, 1)
	if err != nil {
		t.Fatal(err)
	}
	c := New(w, []string{"bastion", "etcd"})
	for i, worst := range []float64{never, 200, 300} {
		c.Add(0, &figures.Result{
			WorstSecondP99Ms: worst, SecondP99Ms: []float64{0, 2, worst, never}, CacheHitRatio: 0.97 + float64(i)/100,
			Percentiles: []figures.Percentile{{Percent: 50, Ms: 0.5}, {Percent: 99, Ms: worst}}, Servers: new(figures.Servers),
		}, nil)
	}
	c.Add(1, nil, errors.New("r1 ended by itself\nwith a long log"))
	return c
}

func TestTableGivesTheMedianTheWorstAndWhatFailed(t *testing.T) {
	table := example(t).Table()
	for _, want := range []string{
		"| runs | 3 | 0 |", "| `worst_second_p99_ms` | 300 (never) |  |", "| `cache_hit_ratio` | 0.98 (0.97) |",
		"A run of etcd gave no result: r1 ended by itself\n",
	} {
		if !strings.Contains(table, want) {
			t.Errorf("no %q in:\n%s", want, table)
		}
	}
}

func TestPlotsSurviveEmptySecondsAndInfiniteWaits(t *testing.T) {
	c := example(t)
	for want, svg := range map[string]string{">isolate master<": c.overTime().svg(), ">never<": c.overTime().svg(), ">99.9%<": c.byPercentile().svg()} {
		err := xml.Unmarshal([]byte(svg), new(struct{}))
		if err != nil || !strings.Contains(svg, want) || strings.Contains(svg, "Inf") || strings.Contains(svg, ">10s<") {
			t.Errorf("%v; want %s, and no time above 1s:\n%s", err, want, svg)
		}
	}
}
