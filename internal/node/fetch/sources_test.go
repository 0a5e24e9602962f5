package fetch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

func TestAnOffersListTakesASmallShareOfACycleOnAnyLink(t *testing.T) {
	const listedBlockBytes = 88
	for _, perSecond := range []int64{10_000, 1_000_000, 100_000_000} {
		listed := speed{bytes: perSecond, waited: time.Second}.offerBytes()
		cycleBytes := perSecond * int64(cycleTime/time.Second)
		require.Greater(t, listed, offerCycles*cycleBytes)
		require.Less(t, listed/part.DefaultBlockBytes*listedBlockBytes, cycleBytes/10)
	}
}

func TestALargeJobBeginsWithShortCalls(t *testing.T) {
	blocks := make(part.Blocks, 256)
	for i := range blocks {
		blocks[i] = part.Block{Offset: int64(i) * part.DefaultBlockBytes, Size: part.DefaultBlockBytes}
	}
	j := job{from: &source{want: new(Want)}, slice: &store.OfferedPart{Blocks: blocks}}
	var asked part.Blocks
	for _, r := range j.requests(speed{}.window().bytes) {
		require.LessOrEqual(t, r.bytes(), part.Bytes(asked)+part.DefaultBlockBytes, "longer than all before it")
		asked = append(asked, r.Reads[0].Blocks...)
	}
	require.Equal(t, blocks, asked)
}
