package store_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

func TestHeadsCountThePagesThatAnOverflowingTableHasLeftToThem(t *testing.T) {
	const count, width = 200, 900
	for seriesBytes, copies := range map[int64]int64{0: 1, 20 << 10: 2} {
		simulate(t, 1, func(w *world) {
			n := w.newNode(store.Config{})
			n.seriesBytes = seriesBytes
			n.start()
			write := w.newWrite(today, extent.All, 1)
			var batch rows.Batch
			for i := range count {
				labels := rows.AppendLabel(nil, "__name__", strings.Repeat(fmt.Sprintf("%03d", i), width/3))
				batch.Add(rows.NewSeries("t", string(labels)), today.Start(), 0, "")
			}
			write.Batch = batch.Pack()
			require.NoError(t, n.append(write))
			w.sleep(time.Second)
			require.Equal(t, copies, n.Stats().HeadBytes/(count*width))
		})
	}
}
