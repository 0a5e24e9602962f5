package labelindex_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/labelindex"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
)

func addPart(t require.TestingT, index *labelindex.Index, r *part.Reader) {
	for block, err := range r.Scan(r.Footer().Blocks) {
		require.NoError(t, err)
		require.NoError(t, index.AddBlock(block, extent.All))
	}
}

// Some series share a key, some are another tenant's, and some have more labels than a block has columns.
func TestBlocksAreIndexedAsTheirSeriesWouldBe(t *testing.T) {
	all := make([]parttest.Series, 600)
	for i := range all {
		pairs := []string{"pod", fmt.Sprint(i)}
		for n := range i % 80 {
			pairs = append(pairs, fmt.Sprint("l", n), fmt.Sprint(i%(n+2)))
		}
		all[i].Series = *series(pairs...)
		all[i].Key.Lo &^= 1<<56 - 1
		if i%7 == 0 {
			all[i].Tenant = "other"
		}
		all[i].Append(parttest.Day.Start(), 0, "")
	}
	parttest.Sort(all)
	want, got := newIndex(), newIndex()
	for i := range all {
		want.Add([]*rows.Series{&all[i].Series})
	}
	for _, blockBytes := range []int64{0, 512} { // the second time adds nothing
		addPart(t, got, parttest.Open(t, parttest.Write(t, all, blockBytes)))
		require.Equal(t, want, got)
	}
}

// BenchmarkFill indexes a part of a million series.
func BenchmarkFill(b *testing.B) {
	all := parttest.Workload(1_000_000, 0, 1)
	r := parttest.Open(b, parttest.Write(b, all, 0))
	own := labelindex.Scope{Tenant: all[0].Tenant, Keys: extent.All}
	for b.Loop() {
		cache := labelindex.NewCache(1 << 30)
		cache.Get(own)
		addPart(b, cache.Get(own), r)
	}
}
