package compare

import (
	"fmt"
	"html"
	"math"
	"slices"
	"strings"
)

// The picture's size, and the edges of the plot in it.
const (
	width, height            = 960, 480
	left, right, top, bottom = 70, 930, 100, 425
)

// A chart plots milliseconds on a logarithmic axis.
type chart struct {
	title, xLabel string
	xMax          float64
	ticks         []tick
	marks         []mark
	curves        []curve
}

type point struct{ x, ms float64 }

type tick struct {
	x     float64
	label string
}

// A mark is an event. One that lasts is shaded.
type mark struct {
	from, until float64
	label       string
}

type curve struct {
	name, colour string
	stroke       string // SVG attributes
	points       []point
}

// A canvas is a chart being drawn.
type canvas struct {
	chart
	strings.Builder
	low, high float64 // the powers of ten at the bottom and the top
	endless   bool    // the top stands for what never succeeded
}

func (ch chart) svg() string {
	c := &canvas{chart: ch, low: 0, high: 1}
	for _, curve := range c.curves {
		for _, p := range curve.points {
			if p.ms >= never {
				c.endless = true
			} else {
				c.low, c.high = min(c.low, math.Floor(math.Log10(p.ms))), max(c.high, math.Ceil(math.Log10(p.ms)))
			}
		}
	}
	if c.endless {
		c.high++
	}
	c.draw(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="13">`, width, height)
	c.draw(`<rect width="%d" height="%d" fill="white"/>`, width, height)
	c.draw(`<text x="%d" y="24" font-size="16" font-weight="bold">%s</text>`, left, html.EscapeString(c.title))
	c.drawMarks()
	c.drawAxes()
	c.drawCurves()
	c.draw(`</svg>`)
	return c.String()
}

func (c *canvas) draw(format string, args ...any) { fmt.Fprintf(c, format+"\n", args...) }

func (c *canvas) x(v float64) float64 { return left + v/c.xMax*(right-left) }

// y puts what never succeeded at the top edge.
func (c *canvas) y(ms float64) float64 {
	return bottom - min((math.Log10(ms)-c.low)/(c.high-c.low), 1)*(bottom-top)
}

func (c *canvas) text(x, y float64, anchor, text string) {
	c.draw(`<text x="%.1f" y="%.1f" text-anchor="%s">%s</text>`, x, y, anchor, html.EscapeString(text))
}

// drawMarks writes each label on the first of two lines that has room for it.
func (c *canvas) drawMarks() {
	const letter, leading = 7, 15
	var filled [2]float64
	for _, m := range c.marks {
		x := c.x(m.from)
		c.draw(`<rect x="%.1f" y="%d" width="%.1f" height="%d" fill="#000" fill-opacity="0.07"/>`, x, top, c.x(m.until)-x, bottom-top)
		c.draw(`<path d="M%.1f %d V%d" stroke="#888"/>`, x, top, bottom)
		if line := slices.IndexFunc(filled[:], func(until float64) bool { return until <= x }); line >= 0 {
			c.text(x, float64(top-6-line*leading), "start", m.label)
			filled[line] = x + float64(letter*len(m.label))
		}
	}
}

func (c *canvas) drawAxes() {
	for power := c.low; power <= c.high; power++ {
		ms := math.Pow(10, power)
		label := fmt.Sprintf("%.3g ms", ms)
		if c.endless && power == c.high {
			label = "never"
		} else if ms >= 1000 {
			label = fmt.Sprint(ms/1000, " s")
		}
		c.draw(`<path d="M%d %.1f H%d" stroke="#ddd"/>`, left, c.y(ms), right)
		c.text(left-8, c.y(ms)+4, "end", label)
	}
	for _, t := range c.ticks {
		c.draw(`<path d="M%.1f %d v5" stroke="#444"/>`, c.x(t.x), bottom)
		c.text(c.x(t.x), bottom+20, "middle", t.label)
	}
	c.draw(`<path d="M%d %d V%d H%d" fill="none" stroke="#444"/>`, left, top, bottom, right)
	c.text((left+right)/2, bottom+42, "middle", c.xLabel)
}

func (c *canvas) drawCurves() {
	const keyY, keyWidth = 48, 165
	for i, curve := range slices.Backward(c.curves) {
		pen := fmt.Sprintf(`fill="none" stroke="%s" stroke-linejoin="round" %s`, curve.colour, curve.stroke)
		var points []string
		for _, p := range curve.points {
			points = append(points, fmt.Sprintf("%.1f,%.1f", c.x(p.x), c.y(p.ms)))
		}
		c.draw(`<polyline points="%s" %s/>`, strings.Join(points, " "), pen)
		c.draw(`<path d="M%d %d h28" %s/>`, left+i*keyWidth, keyY, pen)
		c.text(float64(left+i*keyWidth+34), keyY+4, "start", curve.name)
	}
}
