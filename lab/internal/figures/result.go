package figures

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/tallowmere/bastion/lab/internal/check"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// A Result is the outcome of a run. FORMAT.md and lab/README.md define its keys.
type Result struct {
	Workload     string  `json:"workload"`
	Scale        float64 `json:"scale"`
	Rate         float64 `json:"rate"`
	Packed       bool    `json:"packed"`
	ClockErrorMs float64 `json:"clock_error_ms"`

	WorstSecondP99Ms     float64              `json:"worst_second_p99_ms"`
	WorstSecondReadP99Ms float64              `json:"worst_second_read_p99_ms"`
	SteadyP99Ms          float64              `json:"steady_p99_ms"`
	CalmP99Ms            float64              `json:"calm_p99_ms"`
	SecondP99Ms          []float64            `json:"second_p99_ms"`
	SecondReadP99Ms      []float64            `json:"second_read_p99_ms"`
	Events               []Event              `json:"events"`
	Percentiles          []Percentile         `json:"change_percentiles"`
	Held                 Held                 `json:"held"`
	LongestGapMs         float64              `json:"longest_gap_ms"`
	Ops                  map[string]OpFigures `json:"ops"`
	Errors               map[string]int       `json:"errors"`
	Publishes            []Publish            `json:"publishes"`
	WatchMs              WatchMs              `json:"watch_ms"`
	Starts               []Start              `json:"starts"`
	Phases               []Phase              `json:"phases"`
	HandoverMs           Handovers            `json:"handover_ms"`

	Violations        int                `json:"violations"`
	ViolationsByKind  map[check.Kind]int `json:"violations_by_kind"`
	ViolationExamples []string           `json:"violation_examples,omitempty"`
	CheckedOps        uint64             `json:"checked_ops"`
	StaleReads        int                `json:"stale_reads"`
	SessionsLost      int                `json:"sessions_lost"`
	LeadersLost       int                `json:"leaders_lost"`
	StaleWrites       StaleWrites        `json:"stale_writes"`
	Unfinished        bool               `json:"unfinished,omitempty"`

	Sessions           int     `json:"sessions"`
	Connections        int     `json:"connections"`
	StoredBytes        int64   `json:"stored_bytes"`
	CacheHitRatio      float64 `json:"cache_hit_ratio"`
	CachesLapsed       int     `json:"caches_lapsed"`
	CachesVoided       *uint64 `json:"caches_voided"`       // nil if the client does not count them
	EntriesRevalidated *uint64 `json:"entries_revalidated"` // likewise
	InvalidationsPerS  float64 `json:"invalidations_per_s"`
	DriverLagP99Ms     float64 `json:"driver_lag_p99_ms"`
	DriverDelayP99Ms   float64 `json:"driver_delay_p99_ms"`
	DriversKeptUp      bool    `json:"drivers_kept_up"`

	*Servers // nil unless the lab ran them
}

// Servers are the figures that only whoever runs the servers can give.
type Servers struct {
	MasterChanges       []MasterChange `json:"master_changes"`
	Rejoins             []*Rejoin      `json:"rejoins,omitempty"`
	UnprovokedElections int            `json:"unprovoked_elections"`
	CPUSeconds          float64        `json:"server_cpu_s"`
	RSSMiB              float64        `json:"server_rss_mib"`
	FinalRSSMiB         float64        `json:"server_final_rss_mib"`
	PeakRSSMiB          float64        `json:"server_peak_rss_mib"`
	ReplicaCPUSeconds   float64        `json:"replica_cpu_s"`
	ReplicaRSSMiB       float64        `json:"replica_rss_mib"`
	DriverCPUSeconds    float64        `json:"driver_cpu_s"`
	DriverRSSMiB        float64        `json:"driver_rss_mib"`
	LinkLagMs           float64        `json:"link_lag_ms,omitempty"`

	Syncs *Syncs `json:"log_syncs,omitempty"`

	MasterTraffic map[string]float64 `json:"master_traffic,omitempty"` // by kind, in a second
	MasterBusy    map[string]float64 `json:"master_busy,omitempty"`    // by goroutine, from 0 to 1
}

// A Percentile is the wait that some share of all changes, but the held, did not exceed.
type Percentile struct {
	Percent float64 `json:"percent"`
	Ms      float64 `json:"ms"`
}

// Held sums up the changes that a silent session's cache held up.
type Held struct {
	Count int     `json:"count"`
	Share float64 `json:"share"` // of all changes
	P99Ms float64 `json:"p99_ms"`
	MaxMs float64 `json:"max_ms"`
}

// OpFigures sum up one kind of operation.
type OpFigures struct {
	Offered   int64   `json:"offered"`
	Completed int64   `json:"completed"`
	Failed    int64   `json:"failed"`
	P50Ms     float64 `json:"p50_ms"`
	P99Ms     float64 `json:"p99_ms"`
	P999Ms    float64 `json:"p999_ms"`
	MaxMs     float64 `json:"max_ms"`
}

// A Publish is the timing of one publish event.
type Publish struct {
	AckMs         float64 `json:"ack_ms"`
	LastWatcherMs float64 `json:"last_watcher_ms"`
	Watchers      int     `json:"watchers"`
}

// WatchMs sums up how long the changes that were not held took to reach their last live watcher.
type WatchMs struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
}

// A Start is how long a batch of sessions took to become current.
type Start struct {
	AtS      float64 `json:"at_s"`
	Sessions int     `json:"sessions"`
	CurrentS float64 `json:"current_s"`
}

// Handovers sum up the changes of elected holders, by how the last one left.
type Handovers struct {
	Resigned Handover `json:"resigned"`
	Silent   Handover `json:"silent"`
}

// A Handover sums up the handovers of one kind.
type Handover struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50"`
	Max   float64 `json:"max"`
}

// StaleWrites counts the writes by woken holders, and those accepted although
// the lock had been lost.
type StaleWrites struct {
	Attempted int `json:"attempted"`
	Accepted  int `json:"accepted"`
}

// Err says why the run is a failure, if it is one.
func (r *Result) Err() error {
	var broken, unfinished error
	if r.Violations+r.SessionsLost+r.LeadersLost > 0 {
		broken = fmt.Errorf("%d violations, %d lost sessions and %d lost leaders", r.Violations, r.SessionsLost, r.LeadersLost)
	}
	if r.Unfinished {
		unfinished = errors.New("the cell stopped answering before all had been read back")
	}
	return errors.Join(broken, unfinished)
}

// Failed counts the operations of live sessions that never succeeded.
func (r *Result) Failed() (n int64) {
	for _, o := range r.Ops {
		n += o.Failed
	}
	return n
}

// Label says what was run.
func Label(name string, scale, rate float64, packed bool) string {
	label := fmt.Sprintf("%s at scale %g", name, scale)
	if rate != 1 {
		label += fmt.Sprintf(" and rate %g", rate)
	}
	if packed {
		label += ", packed"
	}
	return label
}

func (r *Result) printTraffic(line func(string, ...any)) {
	var kinds []string
	for _, kind := range workload.Names(r.MasterTraffic) {
		kinds = append(kinds, fmt.Sprintf("%.0f %s", r.MasterTraffic[kind], kind))
	}
	if len(kinds) > 0 {
		line("at the master, in a second: %s", strings.Join(kinds, ", "))
	}
}

// Print writes the result for people, with the main figures last.
func (r *Result) Print(w io.Writer) error {
	var b strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&b, format+"\n", args...) }
	for _, example := range r.ViolationExamples {
		line("VIOLATION %s", example)
	}
	for _, problem := range workload.Names(r.Errors) {
		line("failed %d times: %s", r.Errors[problem], problem)
	}
	line("\n%s: %d sessions, %d connections, %.0f MiB stored", Label(r.Workload, r.Scale, r.Rate, r.Packed), r.Sessions, r.Connections, float64(r.StoredBytes)/(1<<20))
	line("\n%-12s %10s %10s %8s %10s %10s %10s %10s", "op", "offered", "completed", "failed", "p50 ms", "p99 ms", "p99.9 ms", "max ms")
	for _, name := range workload.Names(r.Ops) {
		o := r.Ops[name]
		line("%-12s %10d %10d %8d %10.2f %10.2f %10.2f %10.2f", name, o.Offered, o.Completed, o.Failed, o.P50Ms, o.P99Ms, o.P999Ms, o.MaxMs)
	}
	r.printPhases(line)
	r.printEvents(line)
	line("")
	for i, p := range r.Publishes {
		line("publish %d: acknowledged in %.1f ms, the last of %d watchers current in %.1f ms", i+1, p.AckMs, p.Watchers, p.LastWatcherMs)
	}
	for i, h := range []Handover{r.HandoverMs.Resigned, r.HandoverMs.Silent} {
		if h.Count > 0 {
			line("%d handovers after %s: p50 %.1f ms, max %.1f ms", h.Count, []string{"a resignation", "silence"}[i], h.P50, h.Max)
		}
	}
	for _, s := range r.Starts {
		line("%d sessions started at %.1f s were current in %.1f s", s.Sessions, s.AtS, s.CurrentS)
	}
	line("%d changes reached their last watcher: p50 %.1f ms, p99 %.1f ms, max %.1f ms", r.WatchMs.Count, r.WatchMs.P50, r.WatchMs.P99, r.WatchMs.Max)
	line("%d changes held by silent cachers (%.2f%%): p99 %.1f ms, max %.1f ms", r.Held.Count, 100*r.Held.Share, r.Held.P99Ms, r.Held.MaxMs)
	line("cache hit ratio %.3f, %d caches lapsed, %.0f invalidations/s, %d stale reads, driver lag p99 %.2f ms",
		r.CacheHitRatio, r.CachesLapsed, r.InvalidationsPerS, r.StaleReads, r.DriverLagP99Ms)
	if r.CachesVoided != nil {
		line("%d caches voided, %d entries revalidated", *r.CachesVoided, *r.EntriesRevalidated)
	}
	if !r.DriversKeptUp {
		line("THE DRIVERS DID NOT KEEP UP: they delayed their own work by %.1f ms at p99, which the waits include", r.DriverDelayP99Ms)
	}
	if r.Servers != nil {
		for _, j := range r.Rejoins {
			line("%s", j.describe())
		}
		line("servers: %.1f s of CPU, %.0f MiB, %d unprovoked elections", r.CPUSeconds, r.RSSMiB, r.UnprovokedElections)
		line("their memory: %.0f MiB at the end, and %.0f at each one's peak, with the set-up", r.FinalRSSMiB, r.PeakRSSMiB)
		line("replicas alone: %.1f s of CPU, %.0f MiB", r.ReplicaCPUSeconds, r.ReplicaRSSMiB)
		line("drivers: %.1f s of CPU, %.0f MiB, a delay of %.1f ms at p99", r.DriverCPUSeconds, r.DriverRSSMiB, r.DriverDelayP99Ms)
		r.printTraffic(line)
		r.Syncs.print(line)
		if r.LinkLagMs > 0 {
			line("slowed packets came %.2f ms later than was asked for, on average", r.LinkLagMs)
		}
	}
	line("%d failed operations, %d of %d writes by woken holders accepted stale", r.Failed(), r.StaleWrites.Accepted, r.StaleWrites.Attempted)
	if r.Packed {
		line("\nThese are packed figures: the sessions had no sockets, and the proxies were inside the drivers.")
	}
	line("\nchecked_ops          %d\nviolations           %d\nsessions_lost        %d", r.CheckedOps, r.Violations, r.SessionsLost)
	line("leaders_lost         %d\nworst_second_read_p99_ms %.1f", r.LeadersLost, r.WorstSecondReadP99Ms)
	line("longest_gap_ms       %.1f\ncalm_p99_ms          %.1f", r.LongestGapMs, r.CalmP99Ms)
	line("steady_p99_ms        %.1f\nworst_second_p99_ms  %.1f", r.SteadyP99Ms, r.WorstSecondP99Ms)
	_, err := io.WriteString(w, b.String())
	return err
}
