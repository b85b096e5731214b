package compare

import (
	"fmt"
	"math"
	"strings"

	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// colours can be told apart by the colour-blind (Okabe and Ito).
var colours = map[string]string{"bastion": "#0072b2", "etcd": "#d55e00", "zookeeper": "#009e73"}

// curves draws each system's typical run. The first system goes on top.
func (c *Comparison) curves(points func(*figures.Result) []point) (all []curve) {
	for _, system := range c.systems() {
		if r := c.typical(system); r != nil {
			family, tuned := strings.CutSuffix(system, "-tuned")
			stroke := `stroke-width="1.6"`
			if tuned {
				stroke = `stroke-width="1.3" stroke-dasharray="4 2"`
			} else if system == "bastion" {
				stroke = `stroke-width="2.8"`
			}
			all = append(all, curve{name: system, colour: colours[family], stroke: stroke, points: points(r)})
		}
	}
	return all
}

func title(what string, w *workload.Workload) string {
	return fmt.Sprintf("%s: %s at scale %g, %d sessions", what, w.Name, w.Scale, w.Sessions())
}

func (c *Comparison) overTime(w *workload.Workload) chart {
	ch := chart{title: title("Each second's p99 of changes", w), xLabel: "seconds after the warm-up", xMax: w.Duration.Seconds()}
	for x, step := 0.0, 5*math.Ceil(ch.xMax/80); x <= ch.xMax; x += step {
		ch.ticks = append(ch.ticks, tick{x, fmt.Sprint(x)})
	}
	for _, o := range w.Schedule() {
		m := mark{from: o.Begin.Seconds(), until: o.Begin.Seconds(), label: strings.ReplaceAll(string(o.Do), "_", " ")}
		if o.Do.StrikesServers() {
			m.until = min(o.End.Seconds(), ch.xMax)
		}
		ch.marks = append(ch.marks, m)
	}
	ch.curves = c.curves(func(r *figures.Result) (points []point) {
		for second, p99 := range r.SecondP99Ms {
			if p99 > 0 { // or nothing was due
				points = append(points, point{min(float64(second)+0.5, ch.xMax), p99})
			}
		}
		return points
	})
	return ch
}

// byPercentile gives each nine the same width.
func (c *Comparison) byPercentile(w *workload.Workload) chart {
	nines := func(percent float64) float64 { return -math.Log10(1 - percent/100) }
	ch := chart{title: title("Latency of changes, faults included", w), xLabel: "percentile", xMax: nines(99.99)}
	for _, percent := range []float64{0, 50, 90, 99, 99.9, 99.99} {
		ch.ticks = append(ch.ticks, tick{nines(percent), fmt.Sprint(percent, "%")})
	}
	ch.curves = c.curves(func(r *figures.Result) (points []point) {
		for _, p := range r.Percentiles {
			if p.Ms > 0 {
				points = append(points, point{nines(p.Percent), p.Ms})
			}
		}
		return points
	})
	return ch
}
