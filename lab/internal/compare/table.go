package compare

import (
	"fmt"
	"slices"
	"strings"
)

// never is the wait, in milliseconds, of what did not succeed.
const never = 1e9

// Table returns the figures as Markdown.
func (c *Comparison) Table() string {
	var b strings.Builder
	b.WriteString("Each figure is the median of the runs, with the worst in brackets if it differs.\n")
	for _, s := range sections {
		if runs := slices.DeleteFunc(slices.Clone(c.runs), func(run Run) bool { return run.Job != s.job }); len(runs) > 0 {
			(&Comparison{runs: runs}).tabulate(&b, s)
		}
	}
	return b.String()
}

// tabulate writes the table of a comparison whose runs are all of one job.
func (c *Comparison) tabulate(b *strings.Builder, s section) {
	fmt.Fprintf(b, "\n**%s**, with servers and clients on one machine of %d cores\n\n", c.subject(), c.runs[0].Cores)
	line := func(first string, cell func(system string) string) {
		b.WriteString("| " + first + " |")
		for _, system := range c.systems() {
			b.WriteString(" " + cell(system) + " |")
		}
		b.WriteString("\n")
	}
	line("", func(system string) string { return system })
	line("---", func(string) string { return "---:" })
	line("runs", func(system string) string { return count(c.outcomes(s.job, system)) })
	for _, r := range s.rows {
		line(strings.TrimSuffix("`"+r.name+"`, "+r.meaning, ", "), func(system string) string {
			runs, _ := c.outcomes(s.job, system)
			return r.cell(runs)
		})
	}
	for _, run := range c.runs {
		if why, _, _ := strings.Cut(run.Failure, "\n"); why != "" {
			fmt.Fprintf(b, "\nA run of %s gave no result: %s\n", run.System, why)
		}
	}
}

func (c *Comparison) subject() string {
	for _, run := range c.runs {
		if r := run.Result; r != nil {
			return fmt.Sprintf("%s at scale %g, %d sessions", r.Workload, r.Scale, r.Sessions)
		}
	}
	return string(c.runs[0].Job)
}

func count(done []Run, failed int) string {
	if failed > 0 {
		return fmt.Sprintf("%d, and **%d failed**", len(done), failed)
	}
	return fmt.Sprint(len(done))
}

func (r row) cell(runs []Run) string {
	if len(runs) == 0 {
		return "–"
	}
	var values []float64
	for _, run := range runs {
		values = append(values, r.of(run))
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
