package ingest

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/memory"
)

func TestTenantsShareARelaysRoom(t *testing.T) {
	room := relayRoom{memory.NewPool(nil, 0).Class("relays", 100)}
	require.ErrorIs(t, room.take("a", 51), errTooLarge)
	require.NoError(t, room.take("a", 50))
	require.ErrorIs(t, room.take("a", 1), errUnsaved, "its router waits")
	require.NoError(t, room.take("b", 50))
	require.ErrorIs(t, room.take("c", 1), errRelayFull)
	room.Give("a", 50)
	require.NoError(t, room.take("c", 1))
}

// Long labels that differ little take few bytes in a request, and all their length in the relay.
func TestARelayChargesForWhatItHolds(t *testing.T) {
	batch := new(rows.Batch)
	for i := range 20_000 {
		long := labels.FromStrings("__name__", strings.Repeat("m", 600), "pod", fmt.Sprint(i))
		batch.Add(rows.NewSeries("tenant", rows.EncodeLabels(long)), 1, uint64(i), "")
	}
	req := newRelayRequest(batch)
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}

	before := live()
	decoded, err := rows.DecodeSpelled(req.Bytes, req.LabelBytes)
	require.NoError(t, err)
	var pooled rows.Batch
	pooled.AddAll(decoded)
	held := []any{decoded, &pooled}
	for _, p := range cut(shards(8), &pooled) {
		held = append(held, p.batch, p.batch.Pack())
	}
	require.InEpsilon(t, live()-before, req.memory(), 0.15)
	runtime.KeepAlive(held)
	runtime.KeepAlive(batch)
}
