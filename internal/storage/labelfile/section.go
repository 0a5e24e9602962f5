package labelfile

import (
	"bytes"
	"cmp"
	"io"
	"iter"
	"slices"
	"sort"
	"sync"

	"github.com/bits-and-blooms/bitset"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// section is one task's reading of a Section. The first error is kept in err, and
// everything reads as empty from then on, so callers check only once.
type section struct {
	Section
	*head
	file *File
	from io.ReaderAt
	err  error

	run keyRun
	// page is that of postings which was loaded last, from pageAt. Neighbouring terms share it.
	page   []byte
	pageAt piece
	// sets are the words of the sets that close gives back.
	sets []*setWords
}

// head lists the pages of a section. It is immutable.
type head struct {
	keyPages  []keyPage
	termPages []termPage
}

type keyPage struct {
	first extent.Key
	keys  piece
}

type termPage struct {
	from            []byte
	terms, postings piece
}

// open reads a section's head.
func (f *File) open(from io.ReaderAt, described Section) *section {
	s := &section{Section: described, head: described.decoded, file: f, from: from}
	if s.head != nil {
		return s
	}
	keyPages := (s.Series + keysPerPage - 1) / keysPerPage
	if entry, _ := f.cache.Get(s.headAt); entry.head != nil && len(entry.head.keyPages) == keyPages {
		s.head = entry.head
		return s
	}
	plain := s.load(s.headAt)
	c := cursorAt(plain)
	s.head = &head{keyPages: make([]keyPage, keyPages)}
	for i := range s.keyPages {
		s.keyPages[i] = keyPage{c.key(), c.piece()}
	}
	const usualEntryBytes = 40
	s.termPages = make([]termPage, 0, len(c.Rest)/usualEntryBytes)
	for len(c.Rest) > 0 {
		s.termPages = append(s.termPages, termPage{c.Sized(), c.piece(), c.piece()})
	}
	if c.Failed {
		s.fail(damaged("malformed head of a section"))
	}
	if s.err == nil {
		f.keep(s.headAt, cached{plain, s.head})
	}
	return s
}

func (s *section) fail(err error) { s.err = cmp.Or(s.err, err) }

func (s *section) load(p piece) []byte {
	if s.err != nil {
		return nil
	}
	plain, err := s.file.load(s.from, p, s.shift)
	s.fail(err)
	return plain
}

// appendEntries appends those of the series in a set, in order.
func (s *section) appendEntries(entries []Entry, set *bitset.BitSet) []Entry {
	entries = slices.Grow(entries, int(set.Count()))
	for n := range set.EachSet() {
		entries = append(entries, s.entry(int(n)))
	}
	return entries
}

// at returns the series whose keys are in ranges. Unless exact is set it
// adds their neighbours in the same pages, which saves reading those.
func (s *section) at(ranges extent.Ranges, exact bool) *bitset.BitSet {
	set := s.newSet()
	for _, r := range ranges {
		if !r.Overlaps(s.Keys) {
			continue
		}
		first, end := max(s.pageBefore(r.First), 0)*keysPerPage, s.Series
		if exact && s.Keys.First.Less(r.First) {
			first = s.seek(first, r.First)
		}
		if exact && r.Last.Less(s.Keys.Last) {
			end = s.seek(first, r.Last.Next())
		} else if r.Last.Less(s.Keys.Last) {
			end = min((s.pageBefore(r.Last.Next())+1)*keysPerPage, end)
		}
		setRun(set, uint(first), uint(end))
	}
	return set
}

// setWords has a bit for each series of the largest section.
type setWords [maxSectionSeries / wordBits]uint64

var spareSets = sync.Pool{New: func() any { return new(setWords) }}

// newSet returns an empty set of the section's series, which is valid until close.
func (s *section) newSet() *bitset.BitSet {
	all := spareSets.Get().(*setWords)
	s.sets = append(s.sets, all)
	words := all[:(s.Series+wordBits-1)/wordBits]
	clear(words)
	return bitset.FromWithLength(uint(s.Series), words)
}

func (s *section) close() {
	for _, words := range s.sets {
		spareSets.Put(words)
	}
	s.sets = nil
}

// postings locates the series of a term.
type postings struct {
	piece    piece
	from, to int
}

// termsFrom yields the terms from first on, in order, for as long as more holds for them.
// A term is valid until the next one.
func (s *section) termsFrom(first []byte, more func(term []byte) bool) iter.Seq2[[]byte, postings] {
	return func(yield func([]byte, postings) bool) {
		next := sort.Search(len(s.termPages), func(i int) bool { return bytes.Compare(s.termPages[i].from, first) > 0 })
		var term []byte
		for i := max(next-1, 0); i < len(s.termPages) && (i < next || more(s.termPages[i].from)); i++ {
			c, at := cursorAt(s.load(s.termPages[i].terms)), postings{piece: s.termPages[i].postings}
			for term = term[:0]; len(c.Rest) > 0 && s.err == nil; {
				term = append(term[:c.Count(len(term))], c.Sized()...)
				at.from, at.to = at.to, at.to+c.Count(maxPostingsBytes)
				switch {
				case c.Failed:
					s.fail(damaged("malformed terms"))
				case bytes.Compare(term, first) < 0:
				case !more(term) || !yield(term, at):
					return
				}
			}
		}
	}
}

// maxPostingsBytes is more than the postings of any term take.
const maxPostingsBytes = 4 * maxSectionSeries

// wordsAfter yields what follows prefix in each term that begins with it.
func (s *section) wordsAfter(prefix []byte) iter.Seq2[[]byte, postings] {
	return func(yield func([]byte, postings) bool) {
		for term, at := range s.termsFrom(prefix, func(term []byte) bool { return bytes.HasPrefix(term, prefix) }) {
			if !yield(term[len(prefix):], at) {
				return
			}
		}
	}
}

// appendTerm appends the postings of a term, if the section has it.
func (s *section) appendTerm(found []postings, term []byte) []postings {
	for _, at := range s.termsFrom(term, func(other []byte) bool { return bytes.Equal(other, term) }) {
		return append(found, at)
	}
	return found
}

// tenantSet returns all the series of a tenant.
func (s *section) tenantSet(tenant string) *bitset.BitSet {
	set := s.newSet()
	s.add(set, s.appendTerm(nil, appendAllTerm(nil, tenant))...)
	return set
}

func (s *section) add(set *bitset.BitSet, lists ...postings) {
	words := set.Words()
	for _, at := range lists {
		s.eachWord(at, func(i uint, bits uint64) bool {
			words[i] |= bits
			return true
		})
	}
}

func (s *section) eachWord(at postings, f func(i uint, bits uint64) bool) {
	if s.page == nil || s.pageAt != at.piece {
		s.page, s.pageAt = s.load(at.piece), at.piece
	}
	if at.to > len(s.page) {
		s.fail(damaged("postings lie outside their page"))
	} else {
		s.fail(eachWord(s.page[at.from:at.to], s.Series, f))
	}
}
