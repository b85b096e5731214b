package judge

import (
	"testing"
	"time"

	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

func spans(seconds ...int) (list []record.Span) {
	for i := 0; i < len(seconds); i += 2 {
		list = append(list, record.Span{From: at(seconds[i]), To: at(seconds[i+1])})
	}
	return list
}

// The fault lasts from 10 s to 30 s. A lease is 8 s, and the grace period 10 s.
func TestTrials(t *testing.T) {
	for _, c := range []struct {
		name    string
		probe   record.Probe
		stalls  record.Stalls
		broken  string
		excused int
	}{
		{name: "a wait of 5 s", probe: record.Probe{Waits: spans(10, 15)}},
		{name: "a wait of 6 s", probe: record.Probe{Waits: spans(10, 16)}, broken: "P10"},
		{name: "a long wait late in the fault", probe: record.Probe{Waits: spans(10, 11, 20, 26)}, broken: "P10"},
		{name: "a wait that a stall explains", probe: record.Probe{Waits: spans(10, 17)}, stalls: spans(11, 13), excused: 1},
		{name: "an outage with a stall in it", probe: record.Probe{Waits: spans(10, 18)}, stalls: spans(11, 13), broken: "P10"},
		{name: "stalls at other times", probe: record.Probe{Waits: spans(12, 18)}, stalls: spans(5, 12, 18, 25), broken: "P10"},
		{name: "overlapping stalls count once", probe: record.Probe{Waits: spans(10, 19)}, stalls: spans(11, 14, 12, 13, 12, 14), broken: "P10"},
		{name: "a stranded client waits out the fault", probe: record.Probe{Stranded: true, Waits: spans(10, 35)}},
		{name: "and for too long after it", probe: record.Probe{Stranded: true, Waits: spans(10, 36)}, broken: "P10"},
		{name: "a wait behind a silent cacher", probe: record.Probe{Allowance: 2 * time.Second, Waits: spans(10, 17)}},
		{name: "and one that is too long", probe: record.Probe{Allowance: 2 * time.Second, Waits: spans(10, 18)}, broken: "P10"},

		{name: "a lost session", probe: record.Probe{SafeUntil: at(18), Lost: at(29)}, broken: "P10"},
		{name: "one lost to a stall", probe: record.Probe{SafeUntil: at(18), Lost: at(19)}, stalls: spans(12, 14), excused: 1},
		{name: "one lost beside a short stall", probe: record.Probe{SafeUntil: at(18), Lost: at(19)}, stalls: spans(12, 13, 18, 25), broken: "P10"},
		{name: "no stall shortens a lease", probe: record.Probe{SafeUntil: at(18), Lost: at(17)}, stalls: spans(10, 17), broken: "P10"},
		{name: "a stranded holder has its grace period", probe: record.Probe{Stranded: true, SafeUntil: at(18), Lost: at(28)}},
		{name: "or has it cut short", probe: record.Probe{Stranded: true, SafeUntil: at(18), Lost: at(27)}, broken: "P6"},
		{name: "no stall shortens that", probe: record.Probe{Stranded: true, SafeUntil: at(18), Lost: at(19)}, stalls: spans(12, 16), broken: "P6"},
		{name: "unless it put off the fault", probe: record.Probe{Stranded: true, SafeUntil: at(18), Lost: at(19)}, stalls: spans(10, 18), excused: 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			c.probe.Lease = 8 * time.Second
			checker := record.Trial{Fault: record.Fault{Begin: at(10), End: at(30)}, Probes: []record.Probe{c.probe}, Stalls: c.stalls}
			got := Trials([]record.Trial{checker}, 10*time.Second)
			broken := ""
			for _, v := range got.Violations {
				broken += v.Promise
			}
			if broken != c.broken || got.Excused != c.excused {
				t.Errorf("got %+v, want %q broken and %d excused", got, c.broken, c.excused)
			}
		})
	}
}
