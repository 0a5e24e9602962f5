package labelindex

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// numbered is a series of a block, by its number there.
type numbered struct {
	identity
	number int
}

// AddBlock is Add for the series that a block has in keys. It looks up each of
// the block's distinct labels once, however many series have it.
func (x *Index) AddBlock(block *part.Contents, keys extent.Range) error {
	table, err := block.Labels()
	if err != nil {
		return err
	}
	series, err := x.inScope(block, keys)
	if err != nil {
		return err
	}
	// places[spans[n][0]:spans[n][1]] are those of entry n, once a series has needed it.
	spans, places, entries := make([][2]int, table.Len()), []place(nil), []int(nil)
	for chunk := range slices.Chunk(series, chunkSeries) {
		x.mu.RLock()
		chunk = slices.DeleteFunc(chunk, func(s numbered) bool { return x.has(s.identity) })
		x.mu.RUnlock()
		if len(chunk) == 0 {
			continue
		}
		x.mu.Lock()
		for _, s := range chunk {
			id, fresh := x.insert(s.identity)
			if !fresh {
				continue
			}
			entries = table.AppendEntriesOf(entries[:0], s.number)
			for _, n := range entries {
				span := &spans[n]
				if span[1] == 0 {
					span[0] = len(places)
					for name, value := range rows.AllLabels(table.Entry(n)) {
						places = append(places, x.place(name, value))
					}
					span[1] = len(places)
				}
				for _, p := range places[span[0]:span[1]] {
					x.post(p, id)
				}
			}
		}
		x.unlock()
	}
	return nil
}

func (x *Index) inScope(block *part.Contents, keys extent.Range) (series []numbered, err error) {
	var borrower part.Borrower
	first := block.Search(keys.First)
	series = make([]numbered, 0, block.Len()-first)
	for i := first; i < block.Len() && keys.Contains(block.Key(i)); i++ {
		s, err := borrower.Borrow(block, i)
		if err != nil {
			return nil, err
		}
		if x.scope.contains(s) {
			series = append(series, numbered{identityOf(s), i})
		}
	}
	return series, nil
}
