package query

import (
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// lexicon is the label names or values that the finished slices of a scan have found.
type lexicon struct {
	mu    sync.RWMutex
	words map[string]struct{}
}

func (l *lexicon) add(words map[string]struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.words == nil {
		l.words = words
	} else {
		maps.Copy(l.words, words)
	}
}

func (l *lexicon) sorted() []string {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return slices.Sorted(maps.Keys(l.words))
}

func (s *selection) readsWords() bool { return s.Yield == yieldNames || s.Yield == yieldValues }

// wordsIn yields the names or values that the selection asks for, of some encoded labels.
func (s *selection) wordsIn(labels string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for name, value := range rows.AllLabels(labels) {
			if (s.Yield == yieldNames && !yield(name)) || (s.Yield == yieldValues && name == s.Label && !yield(value)) {
				return
			}
		}
	}
}

// hasNews reports whether a block has a word that has not been found yet. That
// takes a look at each distinct label, and at no series.
func (g *gather) hasNews(block *part.Contents) bool {
	cells, err := block.Labels()
	if err != nil {
		return true // the error recurs when the block is read
	}
	g.lexicon.mu.RLock()
	defer g.lexicon.mu.RUnlock()
	for n := range cells.Len() {
		for word := range g.sel.wordsIn(cells.Cell(n)) {
			if _, found := g.lexicon.words[word]; !found {
				if _, found = g.words[word]; !found {
					return true
				}
			}
		}
	}
	return false
}
