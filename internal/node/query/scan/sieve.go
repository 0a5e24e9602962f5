package scan

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// sift drops those hits of one block that fail a quick matcher. A block stores each distinct label once, so this
// judges each once and puts no series' labels together. It is what makes a read without an index bearable.
func (sc *scan) sift(hits []hit, block *part.Contents) []hit {
	const judged = 1 << 63
	matchers := sc.quickMatchers()
	if matchers = matchers[:min(len(matchers), 63)]; len(matchers) == 0 || len(hits) == 0 {
		return hits
	}
	table, err := block.Labels()
	if err != nil {
		return hits // the error recurs when they are read
	}
	// A bit stands for a matcher, and says that a label makes it judge otherwise than if the label were missing.
	passes, verdicts := uint64(judged), make([]uint64, table.Len())
	for i, m := range matchers {
		if !m.Matches("") {
			passes |= 1 << i
		}
	}
	var entries []int
	return slices.DeleteFunc(hits, func(h hit) bool {
		verdict := uint64(judged)
		entries = table.AppendEntriesOf(entries[:0], h.index)
		for _, n := range entries {
			if verdicts[n] == 0 {
				verdicts[n] = judged | differences(matchers, table.Entry(n))
			}
			verdict |= verdicts[n]
		}
		return verdict != passes
	})
}

func differences(matchers []*labels.Matcher, encoded string) (bits uint64) {
	for name, value := range rows.AllLabels(encoded) {
		for i, m := range matchers {
			if m.Name == name && m.Matches(value) != m.Matches("") {
				bits |= 1 << i
			}
		}
	}
	return bits
}

// quickMatchers returns those that say more than the keys do, and only compare strings. A regular expression can take seconds.
func (sc *scan) quickMatchers() []*labels.Matcher {
	sc.quickOnce.Do(func() {
		sc.quick = slices.DeleteFunc(slices.Clone(sc.sel.Matchers), func(m *labels.Matcher) bool {
			return !narrows(m) || (m.Type != labels.MatchEqual && m.Type != labels.MatchNotEqual && len(m.SetMatches()) == 0)
		})
	})
	return sc.quick
}
