package engine

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

func TestOnlyTheirOwnQuerySeesUnsavedRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const last = 2880 * 60_000
		e := New(Config{Reader: newTwoDays(t, "").Nodes[0].Reader})
		pod := func(name string) string { return rows.EncodeLabels(labels.FromStrings("__name__", "x", "pod", name)) }
		unsaved := query.Unsaved{
			pod("a"): {Times: []int64{last, last + 1, last + 2}, Values: []uint64{math.Float64bits(1), math.Float64bits(10), value.StaleNaN}},
			pod("b"): {Times: []int64{last + 2}, Values: []uint64{math.Float64bits(100)}},
		}
		for text, want := range map[string][2]float64{"sum(x)": {100, 1}, "sum(sum_over_time(x[2m]))": {112, 2}, `sum_over_time(x{pod="a"}[2d])`: {2890, 2880}} {
			for i, added := range []query.Unsaved{unsaved, nil} {
				got, _, err := e.Instant(query.WithUnsaved(t.Context(), added), "t", text, time.UnixMilli(last+2))
				require.NoError(t, err)
				require.Len(t, got, 1)
				require.InDelta(t, want[i], got[0].F, 0, text)
			}
		}
		time.Sleep(time.Minute)
	})
}
