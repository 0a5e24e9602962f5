// Package pairs makes one series of twins: series that two or more agents scraped from one
// target, and that differ only in the label that names the agent.
//
// The twin whose agent's name sorts first leads, and the others fill its gaps. Each choice looks
// only at the rows nearby, so it hardly depends on where a query begins. The package is pure.
package pairs

import (
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// DefaultLabel names the agent, unless a tenant has chosen another label.
const DefaultLabel = "__replica__"

// Split returns the agent that a label names in an encoded set, or "", and the set without that label.
func Split(encoded, label string) (agent, shared string) {
	for rest := encoded; ; {
		name, value, after, ok := rows.CutLabel(rest)
		if !ok || name > label {
			return "", encoded
		}
		if name == label {
			return value, encoded[:len(encoded)-len(rest)] + after
		}
		rest = after
	}
}

// Series has encoded labels, and normalized samples.
type Series struct {
	Labels string
	*rows.Samples
}

// Reading says which rows were read, and what for.
type Reading struct {
	// MinTime and MaxTime are inclusive. That a twin has no rows beyond them is no gap.
	MinTime, MaxTime int64
	// If Step is set, only windows were read: the Width milliseconds up to Start, and up to each Step after it.
	Start, Step, Width int64
	// Counter says that the rows are for a function that takes a fall for a reset.
	Counter bool
}

// Twins is the rows of one series from each agent, in the order of the agents' names.
type Twins struct {
	// Labels lacks the agent's label.
	Labels  string
	Members []Series
}

// Group sorts series into twins. A series without it is the twin of those that differ only in having it.
func Group(all []Series, label string) (groups []Twins) {
	type member struct {
		agent, shared string
		series        Series
	}
	members := make([]member, len(all))
	for i, s := range all {
		agent, shared := Split(s.Labels, label)
		members[i] = member{agent, shared, s}
	}
	slices.SortFunc(members, func(a, b member) int {
		if order := strings.Compare(a.shared, b.shared); order != 0 {
			return order
		}
		return strings.Compare(a.agent, b.agent)
	})
	for i, m := range members {
		if i == 0 || m.shared != members[i-1].shared {
			groups = append(groups, Twins{Labels: m.shared})
		}
		last := &groups[len(groups)-1]
		last.Members = append(last.Members, m.series)
	}
	return groups
}

// Has reports whether an encoded set has a label.
func Has(encoded, label string) bool {
	agent, _ := Split(encoded, label)
	return agent != ""
}

// Settle leaves each twin one value for each time, and returns those that it passed over.
func (t Twins) Settle() (conflicts rows.Conflicts) {
	for _, s := range t.Members {
		conflicts.Merge(rows.FindConflicts(s.Labels, s.Samples))
		s.OnePerTime()
	}
	return conflicts
}

// Join returns settled twins as one series. It does not change their rows, and may return one of them.
func (t Twins) Join(r Reading) *rows.Samples {
	if len(t.Members) == 1 {
		return t.Members[0].Samples
	}
	rest, window := make([]rows.Samples, len(t.Members)), make([]*rows.Samples, len(t.Members))
	for i, s := range t.Members {
		rest[i], window[i] = *s.Samples, new(*s.Samples)
	}
	joined := new(rows.Samples)
	if r.Step == 0 {
		newSpan(window, r).appendTo(joined)
		return joined
	}
	// The rows between windows were dropped, and must not be taken for gaps.
	for {
		first, ok := earliest(rest)
		if !ok {
			return joined
		}
		r.MaxTime = r.Start + (max(first, r.Start)-r.Start+r.Step-1)/r.Step*r.Step
		r.MinTime = r.MaxTime - r.Width + 1
		for i := range rest {
			n := firstAfter(rest[i].Times, r.MaxTime)
			*window[i], rest[i] = slice(&rest[i], 0, n), slice(&rest[i], n, rest[i].Len())
		}
		newSpan(window, r).appendTo(joined)
	}
}

func earliest(all []rows.Samples) (t int64, found bool) {
	for _, s := range all {
		if s.Len() > 0 && (!found || s.Times[0] < t) {
			t, found = s.Times[0], true
		}
	}
	return t, found
}

func slice(s *rows.Samples, from, to int) rows.Samples {
	part := rows.Samples{Times: s.Times[from:to], Values: s.Values[from:to]}
	if len(s.Extras) > 0 {
		part.Extras = s.Extras[from:to]
	}
	return part
}

// firstAfter returns the index of the first time after t.
func firstAfter(times []int64, t int64) int {
	i, _ := slices.BinarySearch(times, t+1)
	return i
}
