package labelfile

import (
	"bytes"
	"cmp"
	"io"
	"iter"
	"sort"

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

	// keys are those of the page that was decoded last, whose number is keysOf.
	keys   []extent.Key
	keysOf int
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
	s := &section{Section: described, file: f, from: from, keysOf: -1}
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
	plain, err := s.file.load(s.from, p)
	s.fail(err)
	return plain
}

// pageOfKeys returns the keys of one page, until the next call. It has the right length even after an error.
func (s *section) pageOfKeys(page int) []extent.Key {
	if s.keysOf == page {
		return s.keys
	}
	if s.keys == nil {
		s.keys = make([]extent.Key, min(keysPerPage, s.Series))
	}
	s.keys, s.keysOf = s.keys[:min(keysPerPage, s.Series-page*keysPerPage)], page
	c, rest := cursorAt(s.load(s.keyPages[page].keys)), s.keys
	for len(c.Rest) > 0 {
		n, hi := c.Count(len(rest)), c.Uint64()
		for i := range n {
			rest[i] = extent.Key{Hi: hi, Lo: c.Uint64()}
		}
		rest = rest[n:]
	}
	if c.Failed || len(rest) > 0 {
		s.fail(damaged("malformed keys"))
	}
	return s.keys
}

// appendKeys appends the keys of the series in a set, in order.
func (s *section) appendKeys(keys []extent.Key, set *bitset.BitSet) []extent.Key {
	for n := range set.EachSet() {
		keys = append(keys, s.pageOfKeys(int(n / keysPerPage))[n%keysPerPage])
	}
	return keys
}

// at returns the series whose keys are in ranges. Unless exact is set it
// adds their neighbours in the same pages, which saves reading those.
func (s *section) at(ranges extent.Ranges, exact bool) *bitset.BitSet {
	set := s.newSet()
	for _, r := range ranges {
		if !r.Overlaps(s.Keys) {
			continue
		}
		first, _ := s.boundary(func(k extent.Key) bool { return !k.Less(r.First) }, exact)
		_, end := s.boundary(r.Last.Less, exact)
		setRun(set, first, end)
	}
	return set
}

// boundary returns the least and the greatest ordinal at which the keys may begin to be past some point.
func (s *section) boundary(past func(extent.Key) bool, exact bool) (low, high uint) {
	if !past(s.Keys.Last) {
		return uint(s.Series), uint(s.Series)
	}
	page := sort.Search(len(s.keyPages), func(i int) bool { return past(s.keyPages[i].first) }) - 1
	if page < 0 {
		return 0, 0
	}
	low = uint(page * keysPerPage)
	if !exact {
		return low, min(low+keysPerPage, uint(s.Series))
	}
	keys := s.pageOfKeys(page)
	low += uint(sort.Search(len(keys), func(i int) bool { return past(keys[i]) }))
	return low, low
}

func (s *section) newSet() *bitset.BitSet { return bitset.New(uint(s.Series)) }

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

// addTerm adds the series of one term to a set.
func (s *section) addTerm(set *bitset.BitSet, term []byte) {
	for _, at := range s.termsFrom(term, func(other []byte) bool { return bytes.Equal(other, term) }) {
		s.add(set, at)
	}
}

func (s *section) add(set *bitset.BitSet, at postings) {
	s.eachRun(at, func(first, end uint) bool {
		setRun(set, first, end)
		return true
	})
}

func (s *section) eachRun(at postings, f func(first, end uint) bool) {
	if page := s.load(at.piece); at.to > len(page) {
		s.fail(damaged("postings lie outside their page"))
	} else {
		s.fail(eachRun(page[at.from:at.to], s.Series, f))
	}
}
