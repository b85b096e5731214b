package compare

import (
	"slices"

	"github.com/tallowmere/bastion/lab/internal/figures"
)

// A row is one figure. Higher is worse, unless it says otherwise.
type row struct {
	name, meaning string
	of            func(Run) float64
	lowerIsWorse  bool
}

// A section is the rows of one job.
type section struct {
	job  Job
	rows []row
}

var (
	violations = row{name: "violations", of: func(r Run) float64 { return float64(r.Result.Violations) }}
	lost       = row{name: "sessions_lost", of: func(r Run) float64 { return float64(r.Result.SessionsLost) }}
	failed     = row{name: "ops.*.failed", of: func(r Run) float64 { return float64(r.Result.Failed()) }}
	lag        = row{name: "driver_lag_p99_ms", of: func(r Run) float64 { return r.Result.DriverLagP99Ms }}
)

var sections = []section{
	{Main, []row{
		{name: "worst_second_p99_ms", of: func(r Run) float64 { return r.Result.WorstSecondP99Ms }},
		{name: "steady_p99_ms", meaning: "all but 5 s after each fault", of: func(r Run) float64 { return r.Result.SteadyP99Ms }},
		{name: "calm_p99_ms", meaning: "before the first fault", of: func(r Run) float64 { return r.Result.CalmP99Ms }},
		{name: "longest_gap_ms", of: func(r Run) float64 { return r.Result.LongestGapMs }},
		{name: "held.max_ms", of: func(r Run) float64 { return r.Result.Held.MaxMs }},
		{name: "ops.write.p50_ms", of: func(r Run) float64 { return r.Result.Ops["write"].P50Ms }},
		{name: "ops.read.p99_ms", of: func(r Run) float64 { return r.Result.Ops["read"].P99Ms }},
		{name: "cache_hit_ratio", of: func(r Run) float64 { return r.Result.CacheHitRatio }, lowerIsWorse: true},
		{name: "handover_ms.resigned.p50", of: func(r Run) float64 { return r.Result.HandoverMs.Resigned.P50 }},
		{name: "server_cpu_s", of: func(r Run) float64 { return r.Result.CPUSeconds }},
		{name: "server_rss_mib", of: func(r Run) float64 { return r.Result.RSSMiB }},
		{name: "stale_reads", of: func(r Run) float64 { return float64(r.Result.StaleReads) }},
		{name: "unprovoked_elections", of: func(r Run) float64 { return float64(r.Result.UnprovokedElections) }},
		{name: "leaders_lost", of: func(r Run) float64 { return float64(r.Result.LeadersLost) }},
		violations, lost, failed, lag,
	}},
	{Fanout, []row{
		{name: "last_watcher_ms", meaning: "the median publish", of: medianPublish(func(p figures.Publish) float64 { return p.LastWatcherMs })},
		{name: "ack_ms", meaning: "only Bastion waits for caches", of: medianPublish(func(p figures.Publish) float64 { return p.AckMs })},
		violations, lost, failed, lag,
	}},
	{Peak, []row{
		{name: "writes_per_s", meaning: "1 KiB, with p99 under 100 ms", of: func(r Run) float64 { return r.Peak.WritesPerS }, lowerIsWorse: true},
		{name: "violations", of: func(r Run) float64 { return float64(r.Peak.Violations) }},
	}},
}

func medianPublish(of func(figures.Publish) float64) func(Run) float64 {
	return func(r Run) float64 {
		var values []float64
		for _, p := range r.Result.Publishes {
			values = append(values, of(p))
		}
		slices.Sort(values)
		return values[len(values)/2]
	}
}
