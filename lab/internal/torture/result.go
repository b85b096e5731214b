package torture

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/lab/internal/torture/judge"
	"github.com/tallowmere/bastion/lab/internal/torture/nemesis"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// maxListed is how many violations of each promise are described. One bug may cause thousands.
const maxListed = 5

// A Result is what a run found.
type Result struct {
	Seed   uint64 `json:"seed"`
	Timing string `json:"timing"`

	Violations int `json:"violations"`
	CheckedOps int `json:"checked_ops"`
	Faults     int `json:"faults"`
	// TwinOps is how many more operations were checked in cells that were restored beside the run's own.
	TwinOps int `json:"checked_ops_in_restored_cells"`

	ViolationsByPromise map[string]int      `json:"violations_by_promise"`
	ViolationList       []record.Violation  `json:"violation_list,omitempty"`
	CheckedByKind       map[record.Kind]int `json:"checked_ops_by_kind"`
	FaultsByKind        map[string]int      `json:"faults_by_kind"`
	NotPermitted        []string            `json:"faults_not_permitted,omitempty"`

	// These are of the trials of P10: see judge.Liveness.
	Trials            int            `json:"trials"`
	TrialsNotJudged   int            `json:"trials_not_judged"`
	LongestWaitMillis map[string]int `json:"longest_wait_ms_by_trial"`
	StalledSeconds    float64        `json:"machine_stalled_in_trials_s"`
	Excused           int            `json:"excused_by_stalls"`

	// These show how hard the run was.
	Outcomes        map[string]int `json:"outcomes"`
	CacheHits       uint64         `json:"cache_hits"`
	UnknownOutcomes int            `json:"unknown_outcomes"`
	UnknownDone     int            `json:"unknown_outcomes_that_took_effect"`
	Sessions        int            `json:"sessions"`
	SessionsExpired int            `json:"sessions_expired"` // of clients that lived to hear it
	RecoverySeconds float64        `json:"slowest_recovery_s"`

	Kept string `json:"kept,omitempty"` // the directory of logs and pages
}

func (r *Result) violate(violations ...record.Violation) {
	for _, v := range violations {
		r.Violations++
		if r.ViolationsByPromise[v.Promise]++; r.ViolationsByPromise[v.Promise] <= maxListed {
			r.ViolationList = append(r.ViolationList, v)
		}
	}
}

func (r *Result) add(found nemesis.Findings) {
	r.violate(found.Violations...)
	r.Faults, r.RecoverySeconds = len(found.Faults), found.SlowestRecovery.Seconds()
	r.Trials, r.TrialsNotJudged = len(found.Trials), found.TrialsNotJudged
	for _, f := range found.Faults {
		r.FaultsByKind[f.Kind]++
	}
}

func (r *Result) addLiveness(l judge.Liveness) {
	r.violate(l.Violations...)
	r.StalledSeconds, r.Excused = l.Stalled.Seconds(), l.Excused
	r.LongestWaitMillis = map[string]int{}
	for kind, wait := range l.LongestWait {
		r.LongestWaitMillis[kind] = int(wait.Milliseconds())
	}
}

func (r *Result) countOps(h *record.History, v judge.Verdict) {
	r.violate(v.Violations...)
	r.CheckedByKind, r.UnknownOutcomes, r.UnknownDone = v.Checked, v.Unknown, v.UnknownDone
	for _, n := range v.Checked {
		r.CheckedOps += n
	}
	if h.Receipts == nil {
		r.violate(record.Violation{Promise: "unfinished", What: "the receipts were not read, so rooms with a change of unknown outcome were not judged"})
	} else if len(h.Receipts) == 0 {
		r.violate(record.Violation{Promise: "unfinished", What: "no change was ever made, so nothing has been shown"})
	}
	r.Outcomes = map[string]int{}
	for i := range h.Ops {
		r.Outcomes[fmt.Sprint(h.Ops[i].Kind, ": ", h.Ops[i].Outcome)]++
	}
	r.Sessions = len(h.Sessions)
	for _, s := range h.Sessions {
		if r.CacheHits += s.CacheHits; s.Expired != 0 {
			r.SessionsExpired++
		}
	}
}

// String has the main figures last.
func (r *Result) String() string {
	var text strings.Builder
	for _, v := range r.ViolationList {
		fmt.Fprintf(&text, "VIOLATION (%s): %s\n", v.Promise, v.What)
		if v.Page != "" {
			fmt.Fprintf(&text, "  drawn in %s\n", v.Page)
		}
	}
	if r.Kept != "" {
		fmt.Fprintf(&text, "logs are in %s\n", r.Kept)
	}
	fmt.Fprintf(&text, "faults done: %s\n", breakdown(r.FaultsByKind))
	if len(r.NotPermitted) > 0 {
		fmt.Fprintf(&text, "not permitted on this machine: %s\n", strings.Join(r.NotPermitted, ", "))
	}
	if r.Trials > 0 {
		fmt.Fprintf(&text, "%d trials, in which the machine stalled for %.1f s and that excused %d waits or losses; longest waits in ms: %s\n",
			r.Trials, r.StalledSeconds, r.Excused, breakdown(r.LongestWaitMillis))
	}
	if r.TrialsNotJudged > 0 {
		fmt.Fprintf(&text, "%d more trials were not judged, since a replica found its disk damaged\n", r.TrialsNotJudged)
	}
	fmt.Fprintf(&text, "operations checked: %s\n", breakdown(r.CheckedByKind))
	if r.TwinOps > 0 {
		fmt.Fprintf(&text, "%d more operations checked in restored cells\n", r.TwinOps)
	}
	fmt.Fprintf(&text, "%d cache hits; %d unknown outcomes, of which %d took effect; %d sessions, of which %d expired; slowest recovery %.1f s\n",
		r.CacheHits, r.UnknownOutcomes, r.UnknownDone, r.Sessions, r.SessionsExpired, r.RecoverySeconds)
	fmt.Fprintf(&text, "seed %d: faults %d, checked_ops %d, violations %d\n", r.Seed, r.Faults, r.CheckedOps, r.Violations)
	return text.String()
}

func breakdown[K ~string](counts map[K]int) string {
	var parts []string
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprint(kind, " ", counts[kind]))
	}
	if parts == nil {
		return "none"
	}
	return strings.Join(parts, ", ")
}
