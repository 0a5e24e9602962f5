package verify

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// Holders of a closed day may each have rows that the others lack, so the count of none is that of all.

// countRows returns how many distinct rows the nodes have up to last, given their sums.
// It reads the rows themselves only where two of them have some and disagree.
func (c *comparer) countRows(ctx context.Context, sums []*sumsReply, last extent.Key) int64 {
	tallies := tallySums(sums, last)
	var total int64
	for at, v := range tallies { // the order makes no difference
		if v.agreeing == v.voters {
			total += v.rows
			delete(tallies, at)
		}
	}
	for batches := batchesOf(tallies); len(batches) > 0; {
		batch := batches[0]
		batches = batches[1:]
		shown, ok := scanAll(ctx, c, rowsMethod, c.req.Nodes, batch)
		if !ok {
			break
		}
		if tooMany(shown) {
			first, second := batch.halves()
			batches = append(batches, first, second)
			continue
		}
		union, _ := unionOfRows(shown)
		for i := range union {
			total += int64(union[i].Samples.Len())
		}
	}
	return total
}
