package bench

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

// writeTable gives each figure of each trial that has run: its median on each
// system, every run, and Stemma's median over the others'.
func writeTable(w io.Writer, trials []trial, results *results) {
	fmt.Fprint(w, "| Trial | Figure | Stemma | Peer | ÷ peer | Baseline | ÷ baseline |\n|---|---|---|---|---|---|---|\n")
	for _, t := range trials {
		our, peer, old := results.of(t.name, ours), results.of(t.name, t.peer), results.of(t.name, baseline)
		if len(our)+len(peer)+len(old) == 0 {
			continue
		}
		for _, figure := range t.figures {
			theirs := peer.describe(figure)
			if theirs != "" {
				theirs = t.peer + " " + theirs
			}
			fmt.Fprintf(w, "| %s | `%s` | %s | %s | %s | %s | %s |\n", t.name, figure,
				our.describe(figure), theirs, our.over(peer, figure), old.describe(figure), our.over(old, figure))
		}
	}
	var seconds float64
	for _, r := range results.all {
		if seconds += r.Seconds; r.Failure != "" {
			reason, _, _ := strings.Cut(r.Failure, "\n")
			fmt.Fprintf(w, "\n%s failed on %s: %s\n", r.Trial, r.System, reason)
		}
	}
	fmt.Fprintf(w, "\n%d runs took %v.\n", len(results.all), time.Duration(seconds)*time.Second)
}

// runs is the results of one trial on one system.
type runs []result

func (rs runs) median(figure string) (median float64, ok bool) {
	var values []float64
	for _, r := range rs {
		if v, ok := r.Figures[figure]; ok {
			values = append(values, v)
		}
	}
	if len(values) == 0 {
		return 0, false
	}
	slices.Sort(values)
	return (values[len(values)/2] + values[(len(values)-1)/2]) / 2, true
}

// describe gives every run in order, after their median if there are several.
func (rs runs) describe(figure string) string {
	var each []string
	for _, r := range rs {
		if v, ok := r.Figures[figure]; ok {
			each = append(each, format(v))
		} else if r.Failure != "" {
			each = append(each, "failed")
		}
	}
	all := strings.Join(each, ", ")
	if median, ok := rs.median(figure); ok && len(each) > 1 {
		return fmt.Sprintf("%s (%s)", format(median), all)
	}
	return all
}

func (rs runs) over(other runs, figure string) string {
	our, ok := rs.median(figure)
	if theirs, _ := other.median(figure); ok && theirs != 0 {
		return fmt.Sprintf("%.2f", our/theirs)
	}
	return ""
}
