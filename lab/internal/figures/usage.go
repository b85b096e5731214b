package figures

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/lab/internal/usage"
)

// A Usage is what one process or machine did in a second of a phase.
type Usage struct {
	Role  string       `json:"role"`
	Name  string       `json:"name"`
	Rates usage.Counts `json:"rates"`
}

func (u Usage) cores() float64 { return u.Rates[usage.User] + u.Rates[usage.Kernel] }

// AddUsage says where the time of each phase went.
func (r *Result) AddUsage(sources []*usage.Source) {
	for i := range r.Phases {
		p := &r.Phases[i]
		for _, s := range sources {
			if rates := s.Rates(p.measured.from, p.measured.until); rates != nil {
				p.Usage = append(p.Usage, Usage{s.Role, s.Name, rates})
			}
		}
	}
}

func (r *Result) printPhases(line func(format string, args ...any)) {
	const row = "%-16s %7s %9s %9s %9s %17s %20s  %s"
	line("\nWhen each phase's work had finished, in ms; the waits of its single changes; and who had most of the last tenth:")
	line(row, "phase", "at s", "half", "90%", "last", "p50 / p99", "driver: last / all", "of")
	for _, p := range r.Phases {
		line(row, p.Name, fmt.Sprintf("%.2f", p.AtS), formatWait(p.Finish.P50), formatWait(p.Finish.P90), formatWait(p.Finish.Max),
			formatWait(p.Requests.P50)+" / "+formatWait(p.Requests.P99),
			fmt.Sprintf("%d: %.0f%% / %.0f%%", p.LastDriver, 100*p.LastShare, 100*p.UsualShare), fmt.Sprint(p.Count, " ", p.Of))
	}
	if !slices.ContainsFunc(r.Phases, func(p Phase) bool { return len(p.Usage) > 0 }) {
		return
	}
	line("\nUp to the 90%%, in cores or MiB/s, the mean of each role and its busiest:")
	var heads strings.Builder
	for _, c := range usageColumns {
		fmt.Fprintf(&heads, " %13s", c)
	}
	line("%-16s %-18s%s  busiest", "phase", "role", &heads)
	for _, p := range r.Phases {
		var roles []string
		for _, u := range p.Usage {
			if !slices.Contains(roles, u.Role) {
				roles = append(roles, u.Role)
				line("%-16s %-18s%s", p.Name, u.Role, p.describe(u))
			}
		}
	}
}

var usageColumns = []usage.Counter{usage.User, usage.Kernel, usage.RunQueue, usage.Stolen, usage.DiskStall, usage.Written, usage.Sent, usage.Resent}

// describe sums up all that have the role of one.
func (p Phase) describe(one Usage) string {
	busiest, sum, count := one, usage.Counts{}, 0.0
	for _, u := range p.Usage {
		if u.Role != one.Role {
			continue
		}
		count++
		for c, rate := range u.Rates {
			sum[c] += rate
		}
		if u.cores() > busiest.cores() {
			busiest = u
		}
	}
	var b strings.Builder
	for _, c := range usageColumns {
		text := "-"
		if total, isCounted := sum[c]; isCounted {
			text = formatRate(total/count) + " " + formatRate(busiest.Rates[c])
		}
		fmt.Fprintf(&b, " %13s", text)
	}
	return b.String() + "  " + busiest.Name
}

func formatRate(rate float64) string {
	if rate >= 100 {
		return fmt.Sprintf("%.0f", rate)
	}
	return fmt.Sprintf("%.2f", rate)
}
