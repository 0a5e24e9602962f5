package engine

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"
)

// group_left and group_right split a series wherever the labels that it takes from the other side change.

// losing returns f without some more of its stored labels: those listed, or with keep set all others.
func (f footprint) losing(names []string, keep bool) footprint {
	earlier := f.loses
	f.loses = func(name string) bool { return slices.Contains(names, name) != keep || earlier != nil && earlier(name) }
	return f
}

// keeps reports whether each of f's series has a label as it was stored.
func (f footprint) keeps(name string) bool {
	_, made := f.made[name]
	return !made && !schema.IsMetadataLabel(name) && name != labels.BucketLabel && (f.loses == nil || !f.loses(name))
}

// splits bounds the sets of included labels that f has for one match. Matching labels that it
// has not kept are left out, which can only make one match of several.
func (f footprint) splits(matching *parser.VectorMatching) float64 {
	made := slices.ContainsFunc(matching.Include, func(name string) bool { _, is := f.made[name]; return is })
	if made && f.multiplied {
		return f.series
	}
	var (
		hash    = hasherOf(matching, f.keeps)
		buf     []byte
		include = slices.Sorted(slices.Values(matching.Include))
		seen    = map[[2]uint64]bool{}
		sets    = map[uint64]float64{}
		most    = 1.0
		serial  uint64
	)
	for _, source := range f.sources {
		for i := range source.series {
			stored := source.series[i].labels
			serial++
			key := [2]uint64{hash(stored), serial} // a label that is made may differ for each series
			if !made {
				key[1], buf = stored.HashForLabels(buf, include...)
			}
			if !seen[key] {
				seen[key], sets[key[0]] = true, sets[key[0]]+1
				most = max(most, sets[key[0]])
			}
		}
	}
	return most
}

// hasherOf returns a function that hashes those matching labels of a stored series that are kept.
func hasherOf(matching *parser.VectorMatching, keeps func(name string) bool) func(labels.Labels) uint64 {
	var kept labels.ScratchBuilder
	return func(stored labels.Labels) uint64 {
		kept.Reset()
		stored.Range(func(l labels.Label) {
			if slices.Contains(matching.MatchingLabels, l.Name) == matching.On && keeps(l.Name) {
				kept.Add(l.Name, l.Value)
			}
		})
		return kept.Labels().Hash()
	}
}
