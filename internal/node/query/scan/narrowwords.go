package scan

import (
	"context"
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
)

// moreWitnesses are read for a word whose first has no row in range, before all are.
const moreWitnesses = 16

// readWords takes what words it can straight from label files, and reads one series for each other that they list.
// Where that series has no row in range, it reads more of those with the word, and in the end all.
func (sc *scan) readWords(ctx context.Context, keys extent.Range) *Page {
	sc.findFiles(ctx)
	sc.narrow(ctx, func(s *search, from *searcher) ([]labelfile.Entry, error) {
		return nil, sc.takeSettled(ctx, s, from)
	})
	var p *Page
	for _, most := range []int{1, moreWitnesses, math.MaxInt} {
		done := slices.DeleteFunc(slices.Clone(sc.sources), func(src *source) bool { return p == nil || src.indexed })
		sc.narrow(ctx, func(s *search, from *searcher) ([]labelfile.Entry, error) {
			return sc.witnesses(ctx, s, from, most)
		})
		for _, src := range done { // which have been read whole
			src.narrowed = true
		}
		if p == nil {
			sc.declineIfCold(ctx)
		} else if !sc.hasWitnesses() {
			break
		}
		if sc.open(ctx); p == nil {
			p = sc.sweep(ctx, keys)
		} else {
			p.Merge(sc.sweep(ctx, keys))
		}
		for _, src := range sc.sources {
			src.newest = nil
		}
	}
	return p
}

// hasWitnesses reports whether any word is still in question. A file may name only series of a source that has
// been read whole, and have more with that word at the keys of another.
func (sc *scan) hasWitnesses() bool {
	return slices.ContainsFunc(sc.searches, func(s *search) bool { return !s.failed && len(s.found) > 0 }) ||
		slices.ContainsFunc(sc.sources, func(src *source) bool { return !src.narrowed })
}

// takeSettled takes the words of every section that answers for itself. That is one of a whole file, whose rows
// are all in the time range, and all still held here: a write that was dropped leaves its labels in the file.
func (sc *scan) takeSettled(ctx context.Context, s *search, from *searcher) error {
	file := s.File()
	exact := file.Delta == nil && sc.store.Held(s.keys.Hull(), s.day, s.day).On(s.day).Contains(file.Extent.ClipTo(s.keys))
	for _, section := range file.Sections {
		switch {
		case !s.keys.Overlaps(section.Keys):
		case file.Delta == nil && !sc.sel.Overlaps(section.MinTime, section.MaxTime):
		case !exact || section.MinTime < sc.sel.MinTime || sc.sel.MaxTime < section.MaxTime || sc.mayListDeleted(s, from, section):
			s.unsettled = append(s.unsettled, section)
		default:
			if err := file.Words(from, section, sc.wording(ctx, s, from), sc.takeWord); err != nil {
				return err
			}
		}
	}
	return nil
}

func (sc *scan) wording(ctx context.Context, s *search, from *searcher) labelfile.Wording {
	sel := labelfile.Selector{Tenant: sc.sel.Tenant, Matchers: sc.sel.Matchers, Within: s.keys, Err: from.pausing(ctx)}
	return labelfile.Wording{Selector: sel, Name: sc.sel.Label, Found: sc.foundWords.has}
}

func (sc *scan) takeWord(word string) bool {
	const wordBytes = 64 // in a map, and then in a page
	if !sc.allowed.take((wordBytes + len(word)) / keyBytes) {
		return false
	}
	sc.foundWords.add(map[string]struct{}{word: {}})
	return true
}

// witnesses returns up to most series of each unsettled section for each word that is not found yet. If most is 1, one of the whole file is enough.
func (sc *scan) witnesses(ctx context.Context, s *search, from *searcher, most int) (entries []labelfile.Entry, err error) {
	w, seen := sc.wording(ctx, s, from), map[string]bool{}
	w.Found = func(word string) bool { return seen[word] || sc.foundWords.has(word) }
	see := func(word []byte) {
		if most == 1 && len(s.unsettled) > 1 {
			seen[string(word)] = true
		}
	}
	for _, section := range s.unsettled {
		more, err := s.File().Witnesses(from, section, w, most, see, sc.allowed.take)
		if err != nil {
			return nil, err
		}
		entries = append(entries, more...)
	}
	return entries, nil
}
