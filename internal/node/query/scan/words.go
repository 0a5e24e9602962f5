package scan

import (
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// foundWords is the label names or values that the finished slices of a scan have found.
type foundWords struct {
	mu    sync.RWMutex
	words map[string]struct{}
}

func (l *foundWords) add(words map[string]struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.words == nil {
		l.words = words
	} else {
		maps.Copy(l.words, words)
	}
}

func (l *foundWords) has(word string) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	_, found := l.words[word]
	return found
}

func (l *foundWords) sorted() []string {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return slices.Sorted(maps.Keys(l.words))
}

func (s *Selection) readsWords() bool { return s.Yield == YieldNames || s.Yield == YieldValues }

// wordsIn yields the names or values that the selection asks for, of some encoded labels.
func (s *Selection) wordsIn(labels string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for name, value := range rows.AllLabels(labels) {
			if (s.Yield == YieldNames && !yield(name)) || (s.Yield == YieldValues && name == s.Label && !yield(value)) {
				return
			}
		}
	}
}

// hasNews reports whether a block has a word that has not been found yet. That
// takes a look at each distinct label, and at no series.
func (g *gather) hasNews(block *part.Contents) bool {
	entries, err := block.Labels()
	if err != nil {
		return true // the error recurs when the block is read
	}
	g.foundWords.mu.RLock()
	defer g.foundWords.mu.RUnlock()
	for n := range entries.Len() {
		for word := range g.sel.wordsIn(entries.Entry(n)) {
			if _, found := g.foundWords.words[word]; !found {
				if _, found = g.words[word]; !found {
					return true
				}
			}
		}
	}
	return false
}
