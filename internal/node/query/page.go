package query

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// page is a selection's answer on the keys up to last.
//
// It has every selected row of the writes in read, and may have others. No
// series in it lies past last.
type page struct {
	last extent.Key
	read coverage
	// series is in the order of rows.Compare, each series once.
	series []Series
	// words are label names or values: sorted, each once.
	words []string
	// rolled takes the place of series if the replica applied the selection's plan.
	rolled *rolled
}

// merge makes p the set union of both pages, on the keys that both reach.
func (p *page) merge(o *page) {
	if o.last.Less(p.last) {
		p.last = o.last
	}
	p.read = union(p.read, o.read)
	p.words = unionWords(p.words, o.words)
	p.series = unionSeries(p.series, o.series)
	for len(p.series) > 0 && p.last.Less(p.series[len(p.series)-1].Key) {
		p.series = p.series[:len(p.series)-1]
	}
}

func (p *page) cost() Cost {
	if p.rolled != nil {
		return Cost{Samples: p.rolled.Samples, Series: p.rolled.Series}
	}
	cost := Cost{Series: int64(len(p.series) + len(p.words))}
	for i := range p.series {
		s := &p.series[i]
		cost.Samples += int64(s.Len())
		cost.Bytes += rowBytes * sizeInRows(s.Series, &s.Samples)
	}
	for _, word := range p.words {
		cost.Bytes += rowBytes + int64(len(word))
	}
	return cost
}

func unionWords(a, b []string) []string {
	if len(a) == 0 {
		return b
	}
	all := slices.Concat(a, b)
	slices.Sort(all)
	return slices.Compact(all)
}

func unionSeries(a, b []Series) []Series {
	if len(a) == 0 {
		return b
	}
	all := make([]Series, 0, max(len(a), len(b)))
	for len(a) > 0 && len(b) > 0 {
		switch order := rows.Compare(a[0].Series, b[0].Series); {
		case order < 0:
			all, a = append(all, a[0]), a[1:]
		case order > 0:
			all, b = append(all, b[0]), b[1:]
		default:
			a[0].Merge(&b[0].Samples)
			all, a, b = append(all, a[0]), a[1:], b[1:]
		}
	}
	return append(append(all, a...), b...)
}
