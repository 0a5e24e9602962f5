// Package pairs makes one series of twins: series that two or more agents scraped from one
// target, and that differ only in the label that names the agent.
//
// A window is taken from the twin with the most rows in it, and the others fill the time that it missed. One twin's value is never
// subtracted from another's. Each window is joined from its own rows alone, so no step depends on where its query begins. The package is pure.
package pairs

import (
	"math"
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

// Times returns the earliest and the latest time of the twins' rows. Each must have some.
func (t Twins) Times() (minT, maxT int64) {
	minT, maxT = math.MaxInt64, math.MinInt64
	for _, s := range t.Members {
		minT, maxT = min(minT, s.Times[0]), max(maxT, s.Times[s.Len()-1])
	}
	return minT, maxT
}
