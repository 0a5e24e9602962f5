package ingest

import (
	"sort"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// piece is the rows of a request that fall in one cell.
type piece struct {
	record *quorum.Record
	day    extent.Day
	batch  *rows.Batch
}

// hull returns the least range that has the keys of a batch, which must not be empty.
func hull(batch *rows.Batch) extent.Range {
	keys := extent.Range{First: batch.Series[0].Key, Last: batch.Series[0].Key}
	for _, s := range batch.Series {
		if s.Key.Less(keys.First) {
			keys.First = s.Key
		} else if keys.Last.Less(s.Key) {
			keys.Last = s.Key
		}
	}
	return keys
}

// cut divides a batch, which must not be empty, by cell. The shards must have all its keys.
func cut(shards quorum.Table, batch *rows.Batch) []piece {
	if minT, maxT := batch.Bounds(); len(shards) == 1 && extent.DayOf(minT) == extent.DayOf(maxT) {
		return []piece{{shards[0], extent.DayOf(minT), batch}}
	}
	type place struct {
		shard int32
		day   extent.Day
	}
	var (
		pieces  []piece
		sizes   []int
		pieceOf = make([]int32, batch.Len())
		index   = map[place]int32{}
		// latest has the piece of each shard's last row, plus one. Nearly always it is the next row's too.
		latest = make([]int32, len(shards))
		shard  int
	)
	for i, s := range batch.Series {
		if !shards[shard].Keys.Contains(s.Key) {
			shard = sort.Search(len(shards)-1, func(n int) bool { return !shards[n].Keys.Last.Less(s.Key) })
		}
		at, day := latest[shard]-1, extent.DayOf(batch.Times[i])
		if at < 0 || pieces[at].day != day {
			in := place{int32(shard), day}
			if _, seen := index[in]; !seen {
				index[in] = int32(len(pieces))
				pieces, sizes = append(pieces, piece{record: shards[shard], day: day}), append(sizes, 0)
			}
			at = index[in]
			latest[shard] = at + 1
		}
		pieceOf[i] = at
		sizes[at]++
	}
	for at, size := range sizes {
		pieces[at].batch = rows.NewBatch(size)
	}
	for i, at := range pieceOf {
		pieces[at].batch.Add(batch.Series[i], batch.Times[i], batch.Values[i], batch.Extra(i))
	}
	return pieces
}
