package fleet

import (
	"fmt"
	"html"
	"math"
	"slices"
	"strings"
)

// Label goes with every figure that this package gives.
const Label = "From shared connections: many sessions to a link, on one machine"

// A Report is the results for several sizes of fleet, smallest first.
type Report struct {
	Label   string    `json:"label"`
	Results []*Result `json:"results"`
}

// Add takes the next size. Resident memory is compared with the smallest fleet's,
// for a cell with no sessions yet is swollen by the garbage of creating its files.
func (rep *Report) Add(r *Result) {
	rep.Results = append(rep.Results, r)
	if least := rep.Results[0]; r.Sessions > least.Sessions {
		r.RSSPerSession = (r.RSSMiB - least.RSSMiB) * (1 << 20) / float64(r.Sessions-least.Sessions)
	}
}

// A series is one figure, for any size.
type series struct {
	name string
	of   func(*Result) float64
}

// A panel is the series of one unit.
type panel struct {
	title  string
	series []series
}

var plotted = []panel{
	{"Failover, ms", []series{
		{"gap", func(r *Result) float64 { return r.GapMs }},
		{"worst second's p99", func(r *Result) float64 { return r.Writers.WorstSecondP99Ms }},
		{"steady p99", func(r *Result) float64 { return r.Writers.SteadyP99Ms }},
	}},
	{"Master's CPU, cores", loads(func(l Load) float64 { return l.Cores })},
	{"Master's memory, MiB", []series{
		{"live heap", func(r *Result) float64 { return r.HeapMiB }},
		{"resident", func(r *Result) float64 { return r.RSSMiB }},
		{"the log, of those", func(r *Result) float64 { return r.LogMiB }},
	}},
	{"Master to proxies, MB/s", loads(func(l Load) float64 { return l.OutBytesPerS / 1e6 })},
}

var tabled = []panel{
	{"Bytes a session", []series{
		{"live heap", func(r *Result) float64 { return r.HeapPerSession }},
		{"resident, over the smallest", func(r *Result) float64 { return r.RSSPerSession }},
	}},
	{"A second", []series{
		{"sessions opened", func(r *Result) float64 { return r.OpenedPerS }},
		{"renewals", func(r *Result) float64 { return r.Steady.RenewalsPerS }},
		{"invalidations", func(r *Result) float64 { return r.Steady.InvalidationsPerS }},
	}},
	{"Count", []series{
		{"unprovoked elections", func(r *Result) float64 { return float64(r.Writers.UnprovokedElections) }},
		{"caches lapsed", func(r *Result) float64 { return float64(r.CachesLapsed) }},
		{"violations", func(r *Result) float64 { return float64(r.Writers.Violations) }},
		{"sessions lost", func(r *Result) float64 { return float64(r.SessionsLost) }},
	}},
}

func loads(of func(Load) float64) []series {
	return []series{
		{"KeepAlives alone", func(r *Result) float64 { return of(r.KeepAlives) }},
		{"steady", func(r *Result) float64 { return of(r.Steady) }},
		{"second after failover", func(r *Result) float64 { return of(r.Failover) }},
	}
}

func number(v float64) string {
	if math.Abs(v) >= 100 {
		return fmt.Sprintf("%.0f", v)
	}
	return fmt.Sprintf("%.3g", v)
}

// Table returns the figures as Markdown, with a column for each size.
func (rep Report) Table() string {
	var b strings.Builder
	row := func(name string, cell func(*Result) string) {
		fmt.Fprintf(&b, "| %-46s |", name)
		for _, r := range rep.Results {
			fmt.Fprintf(&b, " %8s |", cell(r))
		}
		b.WriteString("\n")
	}
	b.WriteString(rep.Label + ".\n\n")
	row("sessions", func(r *Result) string { return fmt.Sprint(r.Sessions) })
	row("---", func(*Result) string { return "---:" })
	for _, p := range slices.Concat(plotted, tabled) {
		for _, s := range p.series {
			row(p.title+": "+s.name, func(r *Result) string { return number(s.of(r)) })
		}
	}
	return b.String()
}

// The size of a panel's cell in the picture, and of the plot in that.
const (
	cellWidth, cellHeight = 480, 290
	plotWidth, plotHeight = 380, 180
	plotLeft, plotTop     = 60, 70
	heading               = 30
)

// colours can be told apart by the colour-blind (Okabe and Ito).
var colours = []string{"#0072b2", "#d55e00", "#009e73"}

type picture struct {
	Report
	strings.Builder
}

// SVG plots the main figures from zero, against the logarithm of the number of sessions.
func (rep Report) SVG() string {
	pic := &picture{Report: rep}
	pic.draw(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`, 2*cellWidth, heading+2*cellHeight)
	pic.draw(`<rect width="100%%" height="100%%" fill="white"/>`)
	pic.draw(`<text x="%d" y="24" font-size="16" font-weight="bold">%s</text>`, plotLeft, html.EscapeString(rep.Label))
	for i, p := range plotted {
		pic.draw(`<g transform="translate(%d %d)">`, i%2*cellWidth+plotLeft, heading+i/2*cellHeight+plotTop)
		pic.drawPanel(p)
		pic.draw(`</g>`)
	}
	pic.draw(`</svg>`)
	return pic.String()
}

func (pic *picture) draw(format string, args ...any) { fmt.Fprintf(pic, format+"\n", args...) }

func (pic *picture) x(r *Result) float64 {
	least, most := float64(pic.Results[0].Sessions), float64(pic.Results[len(pic.Results)-1].Sessions)
	return plotWidth * math.Log(float64(r.Sessions)/least) / max(math.Log(most/least), 1)
}

func (pic *picture) drawPanel(p panel) {
	const lines, letter = 4, 6.5
	top := pic.ceiling(p)
	pic.draw(`<text y="-40" font-size="14" font-weight="bold">%s</text>`, html.EscapeString(p.title))
	for i := range lines + 1 {
		y := plotHeight - i*plotHeight/lines
		pic.draw(`<path d="M0 %d h%d" stroke="#ddd"/><text x="-8" y="%d" text-anchor="end">%s</text>`, y, plotWidth, y+4, number(top*float64(i)/lines))
	}
	for _, r := range pic.Results {
		pic.draw(`<text x="%.1f" y="%d" text-anchor="middle">%d</text>`, pic.x(r), plotHeight+18, r.Sessions)
	}
	pic.draw(`<text x="%d" y="%d" text-anchor="middle">sessions</text>`, plotWidth/2, plotHeight+34)
	key := 0.0
	for i, s := range p.series {
		var points []string
		for _, r := range pic.Results {
			x, y := pic.x(r), plotHeight*(1-s.of(r)/top)
			points = append(points, fmt.Sprintf("%.1f,%.1f", x, y))
			pic.draw(`<circle cx="%.1f" cy="%.1f" r="3" fill="%s"/>`, x, y, colours[i])
		}
		pic.draw(`<polyline points="%s" fill="none" stroke="%s" stroke-width="2"/>`, strings.Join(points, " "), colours[i])
		pic.draw(`<text x="%.0f" y="-18" fill="%s">● %s</text>`, key, colours[i], html.EscapeString(s.name))
		key += letter * float64(len(s.name)+4)
	}
}

// ceiling returns a round number above every figure in the panel.
func (pic *picture) ceiling(p panel) float64 {
	most := 0.01
	for _, s := range p.series {
		for _, r := range pic.Results {
			most = max(most, s.of(r))
		}
	}
	step := 2 * math.Pow(10, math.Floor(math.Log10(most)))
	return step * math.Ceil(most/step)
}
