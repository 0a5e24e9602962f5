package billing

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// gapsOf names the requests that the spans of a day's books may leave out. Before has the spans of the day before,
// and present the last sheet of each node that has just been asked.
func gapsOf(spans, before []span, present map[quorum.NodeID]mark) (gaps []string) {
	spans = slices.SortedFunc(slices.Values(spans), func(a, b span) int {
		return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.Life, b.Life), cmp.Compare(a.First, b.First))
	})
	type start struct {
		node  quorum.NodeID
		count uint64
	}
	seen := map[start]bool{}
	for _, s := range slices.Concat(before, spans) {
		seen[start{s.Node, s.Start}] = true
	}
	lacks := func(s span, when string, times ...any) {
		gaps = append(gaps, fmt.Sprintf("it may lack what %s served ", s.Node)+fmt.Sprintf(when, times...))
	}
	same := func(i, j int) bool {
		return i >= 0 && j < len(spans) && spans[i].Node == spans[j].Node && spans[i].Life == spans[j].Life
	}
	for i, s := range spans {
		switch {
		case same(i-1, i):
			if last := spans[i-1]; last.Last+1 != s.First && (!last.Closes || !s.Opens) {
				lacks(s, "from %s to %s", clock(last.To), clock(s.From))
			}
		case !s.Opens, s.First == 1 && s.Start > 1 && !seen[start{s.Node, s.Start - 1}]:
			lacks(s, "before %s", clock(s.From))
		}
		if !same(i, i+1) && s.endsEarly(present) {
			lacks(s, "after %s, until it stopped or was next heard", clock(s.To))
		}
	}
	for _, node := range cutShort(before, spans, present) {
		lacks(span{Node: node}, "from midnight, if it still ran then")
	}
	return gaps
}

// endsEarly reports whether a process may have served more on the span's day, given the sheets that nodes have just handed over.
func (s span) endsEarly(present map[quorum.NodeID]mark) bool {
	now := present[s.Node]
	return !s.Closes && (now.Life != s.Life || now.Number > s.Last)
}

// cutShort returns the nodes that had a process on the day before which may have run into this day, and has no span of it.
func cutShort(before, spans []span, present map[quorum.NodeID]mark) (nodes []quorum.NodeID) {
	heard, last := map[process]bool{}, map[quorum.NodeID]span{}
	for _, s := range spans {
		heard[process{s.Node, s.Life}] = true
	}
	for _, s := range before {
		if l := last[s.Node]; cmp.Or(cmp.Compare(s.Start, l.Start), cmp.Compare(s.Last, l.Last)) > 0 {
			last[s.Node] = s
		}
	}
	for _, s := range before {
		sawMidnight := s.To == extent.DayOf(s.To).End() && present[s.Node].Life != s.Life
		if !heard[process{s.Node, s.Life}] && (sawMidnight || s == last[s.Node] && s.endsEarly(present)) {
			nodes = append(nodes, s.Node)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func timeOf(ms int64) time.Time { return time.UnixMilli(ms).UTC() }

func clock(ms int64) string { return timeOf(ms).Format("15:04:05Z") }
