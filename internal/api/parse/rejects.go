package parse

import (
	"fmt"
	"iter"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// Reason is why a row was rejected.
type Reason uint8

// The reasons for rejecting a row. None goes away on an immediate retry.
const (
	accepted Reason = iota
	TooOld
	TooNew
	BadLabels
	LabelLimit
	TooManySeries
	BadHistogram
	// Untranslatable is an OTLP point that has no form as rows.
	Untranslatable
	// BadLine is a line of an import, which counts as one row.
	BadLine
	TooManyOfMetric
	// Merged is a series that a relabelling has made equal to another.
	Merged
	// Blocked is a row that a deletion of series covers, and keeps out.
	Blocked
	reasonCount
)

// String returns the reason's name in metrics and messages.
func (r Reason) String() string {
	return [reasonCount]string{
		"accepted", "too_old", "too_new", "bad_labels", "label_limit",
		"active_series", "bad_histogram", "untranslatable", "bad_line",
		"series_per_metric", "merged_series", "blocked",
	}[r]
}

const (
	// examplesPerReason keeps one common fault from hiding the others.
	examplesPerReason = 3
	maxShownLabels    = 12
)

// Rejects counts a request's bad rows and describes the first few of each kind.
type Rejects struct {
	// Dropped counts the rows that the tenant's relabelling has left out, which are not bad. DroppedHistograms are among them.
	Dropped, DroppedHistograms int
	// DroppedExemplars counts those of the series that it has left out.
	DroppedExemplars int

	rows      [reasonCount]int
	described [reasonCount]uint8
	examples  []string
	// points has the numbers of the OTLP points that lost a row.
	points map[int]struct{}
}

// Points returns how many OTLP data points lost a row. One point of a histogram or a summary is several rows.
func (r *Rejects) Points() int { return len(r.points) }

// addPoint notes that a point lost a row. Number 0 is no point.
func (r *Rejects) addPoint(point int) {
	if point == 0 {
		return
	}
	if r.points == nil {
		r.points = map[int]struct{}{}
	}
	r.points[point] = struct{}{}
}

// Len returns the number of rejected rows.
func (r *Rejects) Len() int {
	total := 0
	for _, n := range r.rows {
		total += n
	}
	return total
}

// Counts yields each reason that occurred, with its number of rows.
func (r *Rejects) Counts() iter.Seq2[Reason, int] {
	return func(yield func(Reason, int) bool) {
		for reason, n := range r.rows {
			if n > 0 && !yield(Reason(reason), n) {
				return
			}
		}
	}
}

// String returns a line of totals, and then a line for each example.
func (r *Rejects) String() string {
	var totals []string
	for reason, n := range r.Counts() {
		totals = append(totals, fmt.Sprintf("%s: %d", reason, n))
	}
	return fmt.Sprintf("rejected %d (%s)\n%s", r.Len(), strings.Join(totals, ", "), strings.Join(r.examples, "\n"))
}

// add counts rows, and calls describe only if another example is wanted.
func (r *Rejects) add(reason Reason, rows int, describe func() string) {
	r.rows[reason] += rows
	if r.described[reason] < examplesPerReason {
		r.described[reason]++
		r.examples = append(r.examples, describe())
	}
}

// rejectRow rejects one row of the current series.
func (c *Collector) rejectRow(reason Reason, why func() string) {
	series := c.currentLabels()
	if c.limits.Quota.Relabels() { // the reply must not quote what a list drops
		stored, _ := c.relabelCurrent()
		if series = fields.View(stored); stored == nil {
			c.rejects.Dropped++
			return
		}
	}
	c.rejects.add(reason, 1, func() string { return describeSeries(series) + ": " + why() })
}

// describeSeries prints labels, which may be invalid or huge, on a short line.
func describeSeries(encoded string) string {
	var shown []string
	for name, value := range rows.AllLabels(encoded) {
		if len(shown) == maxShownLabels {
			shown = append(shown, "...")
			break
		}
		quotedName := fmt.Sprintf("%.40q", name)
		shown = append(shown, fmt.Sprintf("%s=%.60q", quotedName[1:len(quotedName)-1], value))
	}
	return "{" + strings.Join(shown, ", ") + "}"
}
