package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Stats is what happened in one run, or in several.
type Stats struct {
	// Hash is equal for equal runs.
	Hash    uint64
	Steps   int
	Elapsed time.Duration
	// Writes and Queries count requests that reached a running node. A query is served if it is answered whole.
	Writes, Queries Service
	// SlowestHeal is the longest that the cluster took to converge.
	SlowestHeal time.Duration
	// Events counts faults, and what came of them, by kind.
	Events map[string]int
}

// Share is how many requests were served.
type Share struct{ Served, Total int }

func (s *Share) count(served bool) {
	if s.Total++; served {
		s.Served++
	}
}

func (s Share) plus(o Share) Share { return Share{s.Served + o.Served, s.Total + o.Total} }

// Fraction returns the served share, from 0 to 1.
func (s Share) Fraction() float64 { return float64(s.Served) / float64(max(s.Total, 1)) }

// Add includes another run.
func (s *Stats) Add(o Stats) {
	s.Steps, s.Elapsed, s.SlowestHeal = s.Steps+o.Steps, s.Elapsed+o.Elapsed, max(s.SlowestHeal, o.SlowestHeal)
	s.Writes, s.Queries = s.Writes.plus(o.Writes), s.Queries.plus(o.Queries)
	if s.Events == nil {
		s.Events = map[string]int{}
	}
	for kind, n := range o.Events {
		s.Events[kind] += n
	}
}

func (s Stats) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%v simulated in %d steps; served %.1f%% of %d writes and %.1f%% of %d queries; slowest heal %v",
		s.Elapsed.Round(time.Second), s.Steps, 100*s.Writes.Fraction(), s.Writes.Total,
		100*s.Queries.Fraction(), s.Queries.Total, s.SlowestHeal.Round(time.Millisecond))
	for _, kind := range slices.Sorted(maps.Keys(s.Events)) {
		fmt.Fprintf(&b, "\n%9d %s", s.Events[kind], kind)
	}
	return b.String()
}
