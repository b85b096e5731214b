package figures

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tallowmere/bastion/lab/internal/workload"
)

// recovery is how long after an event ends its effects are taken to last.
const recovery = 5 * time.Second

// An Event is what one occurrence of an event cost. Its times are seconds from
// the end of the warm-up. Events that overlap share their figures.
type Event struct {
	Do     workload.Action `json:"do"`
	AtS    float64         `json:"at_s"`
	UntilS float64         `json:"until_s"`

	// Each of these is nil if the run has no such second. The last two stop where the next event begins.
	FirstSecond *WorstSecond `json:"first_second"` // the one in which it began
	During      *WorstSecond `json:"during"`       // that one, and the others in which it lasted
	Recovery    *WorstSecond `json:"recovery"`     // the five after those
	Afterwards  *WorstSecond `json:"afterwards"`   // the rest

	// MasterChanges counts those seen during it and its recovery. It is nil unless the lab ran the servers.
	MasterChanges *int    `json:"master_changes,omitempty"`
	recoveredS    float64 // when its recovery ends
}

// A WorstSecond is the highest p99 of some seconds, of changes and of reads.
type WorstSecond struct {
	P99Ms     float64 `json:"p99_ms"`
	ReadP99Ms float64 `json:"read_p99_ms"`
}

// A MasterChange is an election, as the lab saw it: up to 200 ms late.
type MasterChange struct {
	AtS      float64 `json:"at_s"`
	Master   string  `json:"master"`
	Provoked bool    `json:"provoked"`
}

// sumEvents follows sumChanges and sumReads.
func (r *run) sumEvents(result *Result) {
	schedule := r.Schedule()
	result.Events = []Event{}
	for i, o := range schedule {
		if o.Do == workload.Publish {
			o.End = o.Begin
		}
		next := r.Duration.Duration + time.Second
		for _, later := range schedule[i+1:] {
			if later.Begin >= o.End && later.Begin > o.Begin {
				next = min(next, later.Begin)
			}
		}
		first, last := int(o.Begin/time.Second), int(next/time.Second)
		ended := max(first+1, int(math.Ceil(o.End.Seconds())))
		recovered := ended + int(recovery/time.Second)
		result.Events = append(result.Events, Event{
			Do: o.Do, AtS: o.Begin.Seconds(), UntilS: o.End.Seconds(),
			FirstSecond: result.worstSecond(first, first+1),
			During:      result.worstSecond(first, ended),
			Recovery:    result.worstSecond(ended, min(recovered, last)),
			Afterwards:  result.worstSecond(recovered, last),
			recoveredS:  min(o.End+recovery, next).Seconds(),
		})
	}
	if r.servers != nil {
		result.countMasterChanges()
	}
}

// worstSecond looks at the seconds from one up to, but not including, another.
func (r *Result) worstSecond(from, until int) *WorstSecond {
	until = min(until, len(r.SecondP99Ms))
	if from >= until {
		return nil
	}
	return &WorstSecond{slices.Max(r.SecondP99Ms[from:until]), slices.Max(r.SecondReadP99Ms[from:until])}
}

func (r *Result) countMasterChanges() {
	for i, e := range r.Events {
		n := 0
		for _, c := range r.MasterChanges {
			if c.AtS >= e.AtS && c.AtS < e.recoveredS {
				n++
			}
		}
		r.Events[i].MasterChanges = &n
	}
}

func (r *Result) printEvents(line func(format string, args ...any)) {
	if len(r.Events) == 0 {
		return
	}
	const row = "%-24s %13s %19s %19s %19s %19s %8s"
	line("\nThe worst second's p99 in ms, of changes / of reads, and the changes of master:")
	line(row, "event", "s", "first second", "during", "5 s of recovery", "afterwards", "masters")
	for _, e := range r.Events {
		changes := "-"
		if e.MasterChanges != nil {
			changes = fmt.Sprint(*e.MasterChanges)
		}
		line(row, e.Do, fmt.Sprintf("%g-%g", e.AtS, e.UntilS), e.FirstSecond, e.During, e.Recovery, e.Afterwards, changes)
	}
}

func (w *WorstSecond) String() string {
	if w == nil {
		return "-"
	}
	return formatWait(w.P99Ms) + " / " + formatWait(w.ReadP99Ms)
}

func formatWait(ms float64) string {
	if ms >= infinite {
		return "failed"
	}
	return fmt.Sprintf("%.1f", ms)
}
