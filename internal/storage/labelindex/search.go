package labelindex

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/bits-and-blooms/bitset"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// checkCost is how many values could be matched in the time that a reader takes to check one series.
const checkCost = 8

// Keys returns sorted keys among which is every series that matches. It reports
// false if they would be most of the index, which a plain scan reads faster.
func (x *Index) Keys(ctx context.Context, matchers []*labels.Matcher) ([]extent.Key, bool) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	ids, narrowed := x.search(ctx, matchers)
	if !narrowed || len(ids) > len(x.keys)/2+1 {
		return nil, false
	}
	return x.sortedKeys(ids), true
}

// Wording says which words a label call wants, and which it has found.
type Wording struct {
	Matchers []*labels.Matcher
	// Name is the label whose values are the words. If it is empty, the words are label names.
	Name string
	// Within is the keys being read.
	Within extent.Ranges
	// Found is sorted.
	Found []string
}

// Witnesses returns sorted keys of series that may bear out the words not yet
// found. With all set they include every such series. Otherwise there is one for
// each word: the newest, which is the likeliest to have recent rows.
func (x *Index) Witnesses(ctx context.Context, w Wording, all bool) []extent.Key {
	x.mu.RLock()
	defer x.mu.RUnlock()
	var matching *bitset.BitSet
	if ids, narrowed := x.search(ctx, w.Matchers); narrowed {
		matching = x.newSet(ids)
	}
	chosen := new(bitset.BitSet)
	var witnesses []seriesID
	choose := func(word string, postings ...[]seriesID) {
		if _, found := slices.BinarySearch(w.Found, word); found {
			return
		}
		for i := range postings {
			list := postings[len(postings)-1-i]
			for j := range list {
				id := list[len(list)-1-j]
				if (matching != nil && !matching.Test(uint(id))) || !w.Within.Contains(x.keys[id]) {
					continue
				}
				if !all {
					witnesses = append(witnesses, id)
					return
				}
				if !chosen.Test(uint(id)) {
					chosen.Set(uint(id))
					witnesses = append(witnesses, id)
				}
			}
		}
	}
	if w.Name == "" {
		for _, name := range slices.Sorted(maps.Keys(x.labels)) {
			choose(name, x.labels[name].postings...)
		}
	} else if l := x.labels[w.Name]; l != nil {
		for i, value := range l.values {
			choose(value, l.postings[i])
		}
	}
	return x.sortedKeys(witnesses)
}

func (x *Index) sortedKeys(ids []seriesID) []extent.Key {
	keys := make([]extent.Key, len(ids))
	for i, id := range ids {
		keys[i] = x.keys[id]
	}
	slices.SortFunc(keys, extent.Key.Compare)
	return slices.Compact(keys)
}

// search returns ids among which is every series that matches, or false for all
// of them. It skips a matcher that is dearer than checking the series that are left, and gives up when ctx ends.
func (x *Index) search(ctx context.Context, matchers []*labels.Matcher) (ids []seriesID, narrowed bool) {
	var exact [][]seriesID
	var loose []*labels.Matcher
	for _, m := range matchers {
		switch l := x.labels[m.Name]; {
		case l == nil && !m.Matches(""):
			return nil, true
		case l == nil:
		case m.Type != labels.MatchEqual || m.Value == "":
			loose = append(loose, m)
		case len(l.with(m.Value)) < len(x.keys):
			exact = append(exact, l.with(m.Value))
		}
	}
	slices.SortFunc(exact, func(a, b []seriesID) int { return cmp.Compare(len(a), len(b)) })
	for _, list := range exact {
		if !narrowed {
			ids, narrowed = slices.Clone(list), true
			continue
		}
		ids = slices.DeleteFunc(ids, func(id seriesID) bool {
			at, found := slices.BinarySearch(list, id)
			list = list[at:]
			return !found
		})
	}
	if len(loose) == 0 {
		return ids, narrowed
	}
	slices.SortStableFunc(loose, func(a, b *labels.Matcher) int { return cmp.Compare(x.cost(a), x.cost(b)) })
	if narrowed && len(ids)*checkCost < x.cost(loose[0]) {
		return ids, true
	}
	left := x.newSet(ids)
	if !narrowed {
		left.FlipRange(0, uint(len(x.keys)))
	}
	for i, m := range loose {
		if i > 0 && int(left.Count())*checkCost < x.cost(m) {
			break
		}
		// Series without the label match alike, so only those that differ from them are listed.
		absent := m.Matches("")
		postings := x.labels[m.Name].differing(ctx, m, absent)
		if ctx.Err() != nil {
			return nil, false
		}
		if differing := x.newSet(postings...); absent {
			left.InPlaceDifference(differing)
		} else {
			left.InPlaceIntersection(differing)
		}
	}
	ids = ids[:0]
	for id := range left.EachSet() {
		ids = append(ids, seriesID(id))
	}
	return ids, true
}

// cost estimates the work of applying m, in values matched.
func (x *Index) cost(m *labels.Matcher) int {
	const idsPerValue = 32
	l := x.labels[m.Name]
	if set := m.SetMatches(); len(set) > 0 {
		return len(set) + len(set)*l.series/len(l.values)/idsPerValue
	}
	return len(l.values) + l.series/idsPerValue
}

func (l *label) with(value string) []seriesID {
	if at, ok := l.position[value]; ok {
		return l.postings[at]
	}
	return nil
}

// differing returns the postings of the values for which m does not give absent. It stops when ctx ends, since one value can take seconds.
func (l *label) differing(ctx context.Context, m *labels.Matcher, absent bool) (postings [][]seriesID) {
	if set := m.SetMatches(); len(set) > 0 && !slices.Contains(set, "") {
		for _, value := range set {
			postings = append(postings, l.with(value))
		}
		return postings
	}
	for i, value := range l.values {
		if ctx.Err() != nil {
			break
		}
		if m.Matches(value) != absent {
			postings = append(postings, l.postings[i])
		}
	}
	return postings
}

// newSet returns a bit for each series of the index, set for those in the lists.
func (x *Index) newSet(lists ...[]seriesID) *bitset.BitSet {
	set := bitset.New(uint(len(x.keys)))
	for _, list := range lists {
		for _, id := range list {
			set.Set(uint(id))
		}
	}
	return set
}
