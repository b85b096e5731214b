package compare

import (
	"fmt"
	"runtime"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// never is the wait, in milliseconds, of what did not succeed.
const never = 1e9

// A row is one figure. Higher is worse, unless it says otherwise.
type row struct {
	name         string
	of           func(*figures.Result) float64
	lowerIsWorse bool
}

func (c *Comparison) rows() []row {
	type result = *figures.Result
	rows := []row{
		{name: "worst_second_p99_ms", of: func(r result) float64 { return r.WorstSecondP99Ms }},
		{name: "steady_p99_ms", of: func(r result) float64 { return r.SteadyP99Ms }},
		{name: "longest_gap_ms", of: func(r result) float64 { return r.LongestGapMs }},
		{name: "held.max_ms", of: func(r result) float64 { return r.Held.MaxMs }},
		{name: "ops.write.p50_ms", of: func(r result) float64 { return r.Ops["write"].P50Ms }},
		{name: "ops.read.p99_ms", of: func(r result) float64 { return r.Ops["read"].P99Ms }},
		{name: "cache_hit_ratio", of: func(r result) float64 { return r.CacheHitRatio }, lowerIsWorse: true},
		{name: "handover_ms.resigned.p50", of: func(r result) float64 { return r.HandoverMs.Resigned.P50 }},
	}
	if c.w.Has(workload.Publish) {
		rows = append(rows,
			row{name: "publishes[].ack_ms", of: medianPublish(func(p figures.Publish) float64 { return p.AckMs })},
			row{name: "publishes[].last_watcher_ms", of: medianPublish(func(p figures.Publish) float64 { return p.LastWatcherMs })})
	}
	return append(rows, []row{
		{name: "server_cpu_s", of: func(r result) float64 { return r.CPUSeconds }},
		{name: "server_rss_mib", of: func(r result) float64 { return r.RSSMiB }},
		{name: "stale_reads", of: func(r result) float64 { return float64(r.StaleReads) }},
		{name: "violations", of: func(r result) float64 { return float64(r.Violations) }},
		{name: "sessions_lost", of: func(r result) float64 { return float64(r.SessionsLost) }},
		{name: "unprovoked_elections", of: func(r result) float64 { return float64(r.UnprovokedElections) }},
		{name: "ops.*.failed", of: func(r result) float64 { return float64(r.Failed()) }},
		{name: "connections", of: func(r result) float64 { return float64(r.Connections) }, lowerIsWorse: true},
		{name: "driver_lag_p99_ms", of: func(r result) float64 { return r.DriverLagP99Ms }},
	}...)
}

func medianPublish(of func(figures.Publish) float64) func(*figures.Result) float64 {
	return func(r *figures.Result) float64 {
		var values []float64
		for _, p := range r.Publishes {
			values = append(values, of(p))
		}
		slices.Sort(values)
		return values[len(values)/2]
	}
}

// Table returns the figures as Markdown.
func (c *Comparison) Table() string {
	var b strings.Builder
	fmt.Fprintf(&b, "# %s at scale %g\n\n%d sessions; servers and clients on one machine with %d cores. ", c.w.Name, c.w.Scale, c.w.Sessions(), runtime.NumCPU())
	b.WriteString("Each figure is the median of the runs, with the worst in brackets if it differs.\n\n")
	line := func(first string, cell func(contender) string) {
		b.WriteString("| " + first + " |")
		for _, k := range c.contenders {
			b.WriteString(" " + cell(k) + " |")
		}
		b.WriteString("\n")
	}
	line("", func(k contender) string { return k.name })
	line("---", func(contender) string { return "---:" })
	line("runs", func(k contender) string { return fmt.Sprint(len(k.results)) })
	for _, r := range c.rows() {
		line("`"+r.name+"`", r.cell)
	}
	for _, k := range c.contenders {
		for _, err := range k.failures {
			why, _, _ := strings.Cut(err.Error(), "\n")
			fmt.Fprintf(&b, "\nA run of %s gave no result: %s\n", k.name, why)
		}
	}
	return b.String()
}

func (r row) cell(k contender) string {
	if len(k.results) == 0 {
		return ""
	}
	var values []float64
	for _, result := range k.results {
		values = append(values, r.of(result))
	}
	if slices.Sort(values); r.lowerIsWorse {
		slices.Reverse(values)
	}
	median, worst := number(values[len(values)/2]), number(values[len(values)-1])
	if median == worst {
		return median
	}
	return median + " (" + worst + ")"
}

func number(v float64) string {
	switch {
	case v >= never:
		return "never"
	case v >= 100:
		return fmt.Sprintf("%.0f", v)
	default:
		return fmt.Sprintf("%.3g", v)
	}
}
