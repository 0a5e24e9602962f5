package query

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// MaxGaps is how many gaps an answer lists. Further ones are only counted.
const MaxGaps = 8

// Gap is a stretch of keys and times in which an answer may lack saved rows.
type Gap struct {
	Shard            extent.Range
	MinTime, MaxTime int64
	Cause            string
	// Waiting lists the nodes whose answer might have closed the gap.
	Waiting []quorum.NodeID
	// Accepted says that an operator accepted the loss, so it refuses nothing.
	Accepted bool
	// Pending says of an accepted gap that a restore has yet to give its rows.
	Pending bool
}

// Final reports whether the rows have been given up, so that waiting would not make the answer whole.
func (g Gap) Final() bool { return g.Accepted && !g.Pending }

func (g Gap) String() string {
	text := fmt.Sprintf("rows from %s to %s may be missing in shard %v: %s",
		formatTime(g.MinTime, "the beginning"), formatTime(g.MaxTime, "now"), g.Shard, g.Cause)
	if len(g.Waiting) > 0 {
		text += "; waiting for " + joinNodes(g.Waiting)
	}
	return text
}

// formatTime writes a time, or the word for the open end of a range.
func formatTime(ms int64, open string) string {
	t := time.UnixMilli(ms).UTC()
	if t.Year() < 1 || ms >= extent.LastingDay.Start()-1 {
		return open
	}
	return t.Format(time.RFC3339Nano)
}

func joinNodes(nodes []quorum.NodeID) string {
	names := make([]string, len(nodes))
	for i, n := range nodes {
		names[i] = string(n)
	}
	return strings.Join(names, ", ")
}

// Gaps is why an answer is not whole. Omitted is zero unless List is full, and counts accepted losses before other gaps.
type Gaps struct {
	List    []Gap
	Omitted int
}

// IsEmpty reports whether the answer is whole.
func (g Gaps) IsEmpty() bool { return len(g.List) == 0 }

// Merge adds the gaps of another answer.
func (g *Gaps) Merge(o Gaps) {
	for _, gap := range o.List {
		g.add(gap)
	}
	g.Omitted += o.Omitted
}

func (g *Gaps) add(gap Gap) {
	for _, listed := range g.List {
		if listed.Shard == gap.Shard && listed.Cause == gap.Cause && listed.MinTime <= gap.MinTime && gap.MaxTime <= listed.MaxTime {
			return
		}
	}
	if len(g.List) == MaxGaps {
		yields := func(listed Gap) bool { return (listed.Accepted && !gap.Accepted) || (listed.Final() && !gap.Final()) }
		if i := slices.IndexFunc(g.List, yields); i >= 0 {
			g.List[i] = gap
		}
		g.Omitted++
		return
	}
	g.List = append(g.List, gap)
}

// Strings describes each listed gap, and then how many are not listed.
func (g Gaps) Strings() []string {
	var lines []string
	for _, gap := range g.List {
		lines = append(lines, gap.String())
	}
	if g.Omitted > 0 {
		lines = append(lines, fmt.Sprintf("and %d more gaps", g.Omitted))
	}
	return lines
}

// GapError refuses a query that could not be fully covered.
type GapError struct{ Gaps }

func (e *GapError) Error() string { return strings.Join(e.Strings(), "\n") }
