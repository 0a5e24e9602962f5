package compact

import (
	"iter"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// source is an opened input of a job.
type source struct {
	index  int // among the job's inputs
	reader *part.Reader
	// keys are those of its live extent. Its other blocks are damaged or
	// released, and are never read.
	keys extent.Ranges
	// purges are the rows to leave out. Only the one input of an erase has any.
	purges   tenant.Purges
	purgesOf tenant.ByTenant
}

// inputError blames one input for a job's failure.
type inputError struct {
	index int
	error
}

func (e *inputError) Unwrap() error { return e.error }

// blame marks a failure to read s. It returns nil for nil.
func (s *source) blame(err error) error {
	if err == nil {
		return nil
	}
	return &inputError{s.index, err}
}

// blocksIn returns the blocks that have a live key within keys.
func (s *source) blocksIn(keys extent.Range) []part.Block {
	return slices.DeleteFunc(slices.Clone(s.reader.Footer().BlocksIn(keys)), func(b part.Block) bool {
		shared, _ := b.Keys.Intersect(keys)
		return !s.keys.Overlaps(shared)
	})
}

// entry is one series of one block of a source.
type entry struct {
	source   *source
	contents *part.Contents
	i        int
}

func (e entry) key() extent.Key { return e.contents.Key(e.i) }

// entries yields the live series within keys, in order.
func (s *source) entries(keys extent.Range) iter.Seq2[entry, error] {
	return func(yield func(entry, error) bool) {
		for contents, err := range s.reader.Scan(s.blocksIn(keys)) {
			if err != nil {
				yield(entry{}, s.blame(err))
				return
			}
			for i := contents.Search(keys.First); i < contents.Len() && keys.Contains(contents.Key(i)); i++ {
				if s.keys.Contains(contents.Key(i)) && !yield(entry{s, contents, i}, nil) {
					return
				}
			}
		}
	}
}

// worthTrimming reports whether much of the part has been released. A block that reaches past
// either end of the live keys may be nearly all dead: a small shelf's day is a slice of one block.
func (s *source) worthTrimming() bool {
	const cutShare = 4
	footer, live := s.reader.Footer(), s.keys.Hull()
	var cut int64
	for _, b := range footer.BlocksIn(live) {
		if !live.Covers(b.Keys) {
			cut += b.Size
		}
	}
	return !footer.MostlyIn(s.keys) || cut*cutShare >= part.Bytes(footer.Blocks)
}
