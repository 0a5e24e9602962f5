package bench

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
)

// The plot is a grid of panels. Each has a frame, with a margin for its title and scales. Lengths are in pixels.
const (
	plotColumns             = 3
	frameWidth, frameHeight = 230, 100
	frameMargin             = 50
	panelWidth, panelHeight = frameWidth + frameMargin + 10, frameHeight + frameMargin + 5
)

// plot draws each trend from zero, over the days of a soak, as SVG. The days before the retention is reached are shaded.
func (ts trends) plot(days, retention int) []byte {
	var svg bytes.Buffer
	rows := (len(ts) + plotColumns - 1) / plotColumns
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="11">`+"\n",
		plotColumns*panelWidth+frameMargin/2, rows*panelHeight)
	svg.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	for i, t := range ts {
		left, top := i%plotColumns*panelWidth+frameMargin, i/plotColumns*panelHeight+frameMargin/2
		fmt.Fprintf(&svg, `<g transform="translate(%d %d)">`+"\n", left, top)
		t.draw(&svg, days, min(retention, days))
		svg.WriteString("</g>\n")
	}
	svg.WriteString("</svg>\n")
	return svg.Bytes()
}

func (t *trend) draw(svg *bytes.Buffer, days, retention int) {
	const below, beside = frameHeight + 14, -5
	highest := roundUp(slices.Max(t.values))
	x := func(day float64) float64 { return day / float64(days) * frameWidth }
	label := func(x, y float64, anchor, text string) {
		fmt.Fprintf(svg, `<text x="%.0f" y="%.0f" text-anchor="%s">%s</text>`+"\n", x, y, anchor, text)
	}
	fmt.Fprintf(svg, `<rect width="%.0f" height="%d" fill="#eee"/>`+"\n", x(float64(retention)), frameHeight)
	fmt.Fprintf(svg, `<rect width="%d" height="%d" fill="none" stroke="#999"/>`+"\n", frameWidth, frameHeight)
	label(0, beside, "start", strings.ReplaceAll(t.name, "_", " "))
	label(beside, 8, "end", format(highest))
	label(beside, frameHeight, "end", "0")
	label(x(float64(retention)), below, "middle", fmt.Sprint(retention))
	label(frameWidth, below, "end", fmt.Sprint(days, " days"))
	svg.WriteString(`<polyline fill="none" stroke="#1f5fa8" stroke-width="1.5" points="`)
	for i, day := range t.days {
		fmt.Fprintf(svg, "%.1f,%.1f ", x(day), frameHeight*(1-t.values[i]/highest))
	}
	svg.WriteString(`"/>` + "\n")
}

// roundUp returns the next number above v that has one significant digit, and at least 1.
func roundUp(v float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(max(v, 1))))
	return (math.Floor(v/unit) + 1) * unit
}
