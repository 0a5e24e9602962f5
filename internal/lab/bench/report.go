// Package bench measures Stemma, and its peers, on real processes. Every
// benchmark checks the answers it gets, and fails on a wrong one.
package bench

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"

	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// Report is what one benchmark found. A figure's name ends in its unit, if it has one.
type Report struct {
	Name    string
	Figures []Figure
	// Misses names the guards and targets that the run did not meet.
	Misses []string
	// Timeline is what clients saw in each second, if the benchmark keeps that.
	Timeline Timeline
	// Headline names the figures that are repeated on the last line.
	Headline []string
}

// Figure is one measurement.
type Figure struct {
	Name  string
	Value float64
}

// add records a figure, unless it is the result of dividing by zero.
func (r *Report) add(name string, value float64) {
	if !math.IsNaN(value) && !math.IsInf(value, 0) {
		r.Figures = append(r.Figures, Figure{name, value})
	}
}

// Get returns a figure by name.
func (r *Report) Get(name string) (float64, bool) {
	i := slices.IndexFunc(r.Figures, func(f Figure) bool { return f.Name == name })
	if i < 0 {
		return 0, false
	}
	return r.Figures[i].Value, true
}

// atMost records a figure, and a miss if it is above a limit.
func (r *Report) atMost(name string, value, limit float64) {
	r.add(name, value)
	if value > limit {
		r.Misses = append(r.Misses, fmt.Sprintf("%s is %s, above %s", name, format(value), format(limit)))
	}
}

// atLeast records a figure, and a miss if it is below a limit.
func (r *Report) atLeast(name string, value, limit float64) {
	r.add(name, value)
	if value < limit {
		r.Misses = append(r.Misses, fmt.Sprintf("%s is %s, below %s", name, format(value), format(limit)))
	}
}

// addRequests records how some requests fared, and a miss if under minServed were served whole.
func (r *Report) addRequests(prefix string, s loadgen.Summary, minServed float64) {
	if s.Requests == 0 {
		return
	}
	r.add(prefix+"_count", float64(s.Requests))
	r.atLeast(prefix+"_served_share", s.Served(), minServed)
	if s.Served() < minServed {
		r.Misses[len(r.Misses)-1] += fmt.Sprintf("; first of %d failures: %s", s.Failed, s.FirstError)
	}
	r.add(prefix+"_p50_ms", s.P50)
	r.add(prefix+"_p99_ms", s.P99)
	r.add(prefix+"_max_ms", s.Max)
}

// format gives a whole number in full, and any other to four digits.
func format(v float64) string {
	if v == math.Trunc(v) || math.Abs(v) >= 1000 {
		return strconv.FormatFloat(v, 'f', 0, 64)
	}
	return strconv.FormatFloat(v, 'g', 4, 64)
}

// Print writes the report for a person.
func (r *Report) Print(w io.Writer) {
	fmt.Fprintln(w, r.Name)
	for _, f := range r.Figures {
		fmt.Fprintf(w, "  %-48s %12s\n", f.Name, format(f.Value))
	}
	for _, miss := range r.Misses {
		fmt.Fprintln(w, "  missed:", miss)
	}
	if len(r.Headline) > 0 {
		fmt.Fprint(w, r.Name, ":")
		for _, name := range r.Headline {
			if value, ok := r.Get(name); ok {
				fmt.Fprintf(w, " %s=%s", name, format(value))
			}
		}
		fmt.Fprintln(w)
	}
}

// MarshalJSON returns one flat object: "name", each figure in order, and "misses".
func (r *Report) MarshalJSON() ([]byte, error) {
	misses, err := json.Marshal(append([]string{}, r.Misses...))
	var b bytes.Buffer
	fmt.Fprintf(&b, `{"name":%q`, r.Name)
	for _, f := range r.Figures {
		fmt.Fprintf(&b, `,%q:%v`, f.Name, f.Value)
	}
	fmt.Fprintf(&b, `,"misses":%s}`, misses)
	return b.Bytes(), err
}
