package labelfile

import (
	"errors"
	"io"
	"slices"

	"github.com/bits-and-blooms/bitset"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// ErrTooMany ends a search whose answer would be larger than its caller allows.
var ErrTooMany = errors.New("too many series match")

// Selector chooses series.
type Selector struct {
	Tenant   string
	Matchers []*labels.Matcher
	Within   extent.Ranges
	// Err, if set, is asked before each value is matched, which can take seconds. Its error ends the search.
	Err func() error
}

// Keys returns the keys of the series that match, in no order and perhaps with repeats, and a few of
// their neighbours outside sel.Within. It tells take how many it is about to add, and fails if that refuses.
func (f *File) Keys(from io.ReaderAt, sel Selector, take func(keys int) bool) (keys []extent.Key, err error) {
	for _, described := range f.Sections {
		if !sel.Within.Overlaps(described.Keys) {
			continue
		}
		s := f.open(from, described)
		set := s.at(sel.Within, false)
		if s.match(set, sel); s.err == nil && !take(int(set.Count())) {
			return nil, ErrTooMany
		}
		if keys = s.appendKeys(keys, set); s.err != nil {
			return nil, s.err
		}
	}
	return keys, nil
}

// match takes out of a set the tenant's series that fail a matcher. Other tenants' may stay.
func (s *section) match(set *bitset.BitSet, sel Selector) {
	// Matchers that name their values go first, since they read least and may leave nothing.
	for _, listed := range []bool{true, false} {
		for _, m := range sel.Matchers {
			if values := valuesNamed(m); (values != nil) == listed && set.Any() {
				s.apply(set, sel, m, values)
			}
		}
	}
}

// apply is match for one matcher. Series without the label match alike, so only those that differ from them are looked up.
func (s *section) apply(set *bitset.BitSet, sel Selector, m *labels.Matcher, values []string) {
	absent, differing := m.Matches(""), s.newSet()
	prefix := slices.Clip(appendValuePrefix(nil, sel.Tenant, m.Name))
	for _, value := range values {
		s.addTerm(differing, append(prefix, value...))
	}
	if values == nil {
		for value, at := range s.wordsAfter(prefix) {
			if sel.Err != nil && sel.Err() != nil {
				s.fail(sel.Err())
				break
			}
			if m.Matches(fields.View(value)) != absent {
				s.add(differing, at)
			}
		}
	}
	if absent {
		set.InPlaceDifference(differing)
	} else {
		set.InPlaceIntersection(differing)
	}
}

// valuesNamed returns the only values on which m differs from its verdict on a
// missing label, or nil if it cannot list them.
func valuesNamed(m *labels.Matcher) []string {
	values := []string{m.Value}
	if m.Type == labels.MatchRegexp || m.Type == labels.MatchNotRegexp {
		values = m.SetMatches()
	}
	if len(values) == 0 || slices.Contains(values, "") {
		return nil
	}
	return values
}

// Wording asks for label names or values.
type Wording struct {
	Selector
	// Name is the label whose values are the words. If it is empty, the words are label names.
	Name string
	// Found reports whether a word is known already. It must not keep the string.
	Found func(word string) bool
}

// Words calls found with each new word of a section's series that match, and fails if that refuses one.
func (f *File) Words(from io.ReaderAt, described Section, w Wording, found func(word string) bool) error {
	s := f.open(from, described)
	set, all := s.matching(w.Selector)
	if set.None() {
		return s.err
	}
	for word, at := range s.wordsAfter(w.prefix()) {
		if w.Found(fields.View(word)) {
			continue
		}
		matches := all // and then no postings are read
		if !all {
			_, matches = s.firstIn(set, at)
		}
		if matches && !found(string(word)) {
			return ErrTooMany
		}
	}
	return s.err
}

// Witnesses returns the keys of a section's matching series that have a new word: all of
// them, or else the first for each word, so that few blocks have them. As for Keys, take may refuse them.
func (f *File) Witnesses(from io.ReaderAt, described Section, w Wording, all bool, take func(keys int) bool) ([]extent.Key, error) {
	s := f.open(from, described)
	set, _ := s.matching(w.Selector)
	if set.None() {
		return nil, s.err
	}
	chosen := s.newSet()
	for word, at := range s.wordsAfter(w.prefix()) {
		switch {
		case w.Found(fields.View(word)):
		case all:
			s.add(chosen, at)
		default:
			if first, has := s.firstIn(set, at); has {
				chosen.Set(first)
			}
		}
	}
	if chosen.InPlaceIntersection(set); s.err == nil && !take(int(chosen.Count())) {
		return nil, ErrTooMany
	}
	keys := s.appendKeys(nil, chosen)
	return keys, s.err
}

func (w Wording) prefix() []byte {
	if w.Name == "" {
		return appendNamePrefix(nil, w.Tenant)
	}
	return appendValuePrefix(nil, w.Tenant, w.Name)
}

// matching returns exactly the series that match, and whether they are all that the tenant has here.
func (s *section) matching(sel Selector) (set *bitset.BitSet, all bool) {
	set = s.newSet()
	s.addTerm(set, appendAllTerm(nil, sel.Tenant))
	before := set.Count()
	if s.match(set, sel); set.Any() {
		set.InPlaceIntersection(s.at(sel.Within, true))
	}
	return set, set.Count() == before
}

// firstIn returns the first series of a term that is in a set.
func (s *section) firstIn(set *bitset.BitSet, at postings) (n uint, found bool) {
	s.eachRun(at, func(first, end uint) bool {
		if end == first+1 {
			n, found = first, set.Test(first)
			return !found
		}
		next, some := set.NextSet(first)
		n, found = next, some && next < end
		return some && !found
	})
	return n, found
}
