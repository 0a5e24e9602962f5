package labelfile

import (
	"cmp"
	"errors"
	"io"
	"iter"
	"math"
	"slices"

	"github.com/bits-and-blooms/bitset"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/pattern"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// ErrTooMany ends a search whose answer would be larger than its caller allows.
var ErrTooMany = errors.New("too many series match")

// Selector chooses series.
type Selector struct {
	Tenant   string
	Matchers []*labels.Matcher
	Within   extent.Ranges
	// Err, if set, is asked after each value is matched, and during a slow match. Its error ends the search.
	Err func() error
	// Judge, if set, takes the matches that may be slow.
	Judge pattern.Judge
}

// Search returns the entries of the series that match, sorted within each section, and perhaps a few others:
// neighbours outside sel.Within, and series that are cheaper to read than to rule out. It tells take how many it is about to add, and fails if that refuses.
func (f *File) Search(from io.ReaderAt, sel Selector, take func(keys int) bool) (entries []Entry, err error) {
	for i := range f.Sections {
		if !sel.Within.Overlaps(f.Sections[i].Keys) {
			continue
		}
		s := f.open(from, f.Sections[i])
		if steps, possible := s.plan(sel); possible {
			set := s.at(sel.Within, false)
			if s.match(set, sel, steps, fewMatches); s.err == nil && !take(int(set.Count())) {
				s.fail(ErrTooMany)
			} else {
				entries = s.appendEntries(entries, set)
			}
		}
		if s.close(); s.err != nil {
			return nil, s.err
		}
	}
	return entries, nil
}

// fewMatches are quicker to read than to narrow by a look at every value of a label.
const fewMatches = 2

// step is the applying of one matcher. Series without the label match alike, so only those that differ from them are looked up.
type step struct {
	*labels.Matcher
	absent bool
	// lists are the postings of those series, which take bytes, if the matcher names their values.
	named bool
	lists []postings
	bytes int
}

// plan looks up the values that the matchers name, and puts the cheapest first. It reports false if no series can match.
func (s *section) plan(sel Selector) (steps []step, possible bool) {
	var term [128]byte
	steps = make([]step, len(sel.Matchers))
	for i, m := range sel.Matchers {
		values := valuesNamed(m)
		next := step{Matcher: m, absent: m.Matches(""), named: values != nil}
		for _, value := range values {
			next.lists = s.appendTerm(next.lists, append(appendValuePrefix(term[:0], sel.Tenant, m.Name), value...))
		}
		for _, at := range next.lists {
			next.bytes += at.to - at.from
		}
		if !next.named {
			next.bytes = math.MaxInt
		} else if !next.absent && next.bytes == 0 {
			return nil, false
		}
		steps[i] = next
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.bytes, b.bytes) })
	return steps, true
}

// match takes out of a set the tenant's series that fail a matcher. Other tenants' may stay.
// With no more than few left, it stops at the first matcher that names no values.
func (s *section) match(set *bitset.BitSet, sel Selector, steps []step, few uint) {
	differing := s.newSet()
	for _, step := range steps {
		if set.None() || (!step.named && set.Count() <= few) {
			return
		}
		if s.add(differing.ClearAll(), step.lists...); !step.named {
			s.addDiffering(differing, sel, step)
		}
		if step.absent {
			set.InPlaceDifference(differing)
		} else {
			set.InPlaceIntersection(differing)
		}
	}
}

func (s *section) addDiffering(set *bitset.BitSet, sel Selector, step step) {
	matcher, pay := pattern.Guard(step.Matcher).JudgedBy(sel.Judge), func(int) error {
		if sel.Err == nil {
			return nil
		}
		return sel.Err()
	}
	for value, at := range s.wordsAfter(appendValuePrefix(nil, sel.Tenant, step.Name)) {
		matches, err := matcher.Matches(fields.View(value), pay)
		if err = cmp.Or(err, pay(0)); err != nil {
			s.fail(err)
			return
		}
		if matches != step.absent {
			s.add(set, at)
		}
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
	defer s.close()
	set, all := s.matching(w.Selector)
	if set.None() {
		return s.err
	}
	for word, at := range s.newWords(w, set, all) {
		matches := all || s.choose(nil, set, at, 1) // with all, no postings are read
		if matches && !found(string(word)) {
			return ErrTooMany
		}
	}
	return s.err
}

// Witnesses returns the entries of a section's matching series that have a new word: the first most
// for each word, so that few blocks have them. It tells seen each word that has any. As for Search, take may refuse them.
func (f *File) Witnesses(from io.ReaderAt, described Section, w Wording, most int, seen func(word []byte), take func(keys int) bool) ([]Entry, error) {
	s := f.open(from, described)
	defer s.close()
	set, all := s.matching(w.Selector)
	if set.None() {
		return nil, s.err
	}
	chosen := s.newSet()
	for word, at := range s.newWords(w, set, all) {
		if s.choose(chosen, set, at, most) {
			seen(word)
		}
	}
	if s.err == nil && !take(int(chosen.Count())) {
		return nil, ErrTooMany
	}
	entries := s.appendEntries(nil, chosen)
	return entries, s.err
}

// newWords yields the words that are not found yet, unless it is plain that no series in a set has any. all is as matching returns it.
//
// To show that a word has no series in the set takes all its postings. But a series has one value of a label,
// and after the first section the few values that were found usually account for the whole set.
func (s *section) newWords(w Wording, set *bitset.BitSet, all bool) iter.Seq2[[]byte, postings] {
	return func(yield func([]byte, postings) bool) {
		if w.Name != "" && !all && s.accountedFor(w, set) {
			return
		}
		for word, at := range s.wordsAfter(w.prefix()) {
			if !w.Found(fields.View(word)) && !yield(word, at) {
				return
			}
		}
	}
}

// accountedFor reports whether each series in a set lacks the label or has a value that is found. It gives up if those are most of the postings.
func (s *section) accountedFor(w Wording, set *bitset.BitSet) bool {
	var (
		found                []postings
		foundBytes, newBytes int
	)
	for word, at := range s.wordsAfter(w.prefix()) {
		if w.Found(fields.View(word)) {
			found, foundBytes = append(found, at), foundBytes+at.to-at.from
		} else {
			newBytes += at.to - at.from
		}
	}
	if foundBytes >= newBytes {
		return newBytes == 0
	}
	left, known := s.newSet(), s.newSet()
	s.add(left, s.appendTerm(nil, append(appendNamePrefix(nil, w.Tenant), w.Name...))...)
	s.add(known, found...)
	left.InPlaceDifference(known)
	return left.IntersectionCardinality(set) == 0
}

func (w Wording) prefix() []byte {
	if w.Name == "" {
		return appendNamePrefix(nil, w.Tenant)
	}
	return appendValuePrefix(nil, w.Tenant, w.Name)
}

// matching returns exactly the series that match, and whether they are all that the tenant has here.
func (s *section) matching(sel Selector) (set *bitset.BitSet, all bool) {
	set = s.tenantSet(sel.Tenant)
	steps, possible := s.plan(sel)
	if !possible {
		return set.ClearAll(), false
	}
	before := set.Count()
	if s.match(set, sel, steps, 0); set.Any() {
		set.InPlaceIntersection(s.at(sel.Within.Intersect(extent.Ranges{s.valid}), true))
	}
	return set, set.Count() == before
}

// choose reports whether a term has series that are in a set. It adds the first most of them to chosen, unless that is nil.
func (s *section) choose(chosen, set *bitset.BitSet, at postings, most int) bool {
	words, left := set.Words(), most
	s.eachWord(at, func(i uint, bits uint64) bool {
		for bits &= words[i]; bits != 0 && left > 0; bits, left = bits&(bits-1), left-1 {
			if chosen != nil {
				chosen.Words()[i] |= bits & -bits
			}
		}
		return left > 0
	})
	return left < most
}
