package query_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestAScanReadsABlockOnceWhateverTheCacheHolds(t *testing.T) { testUncachedReads(t, 0) }

func TestThePagesOfAScanReadABlockOnce(t *testing.T) { testUncachedReads(t, 10_000) }

func testUncachedReads(t *testing.T, pageRows int64) {
	const series, each = 200, 1000
	reads := func(cacheBytes int64) int64 {
		c := querytest.New(t, sched.Real, querytest.Options{CacheBytes: cacheBytes, PageRows: pageRows, Workers: 1})
		defer c.Close()
		var batch rows.Batch
		for i := range series {
			s := rows.NewSeries("t", rowstest.Labels("x", "i", fmt.Sprint(i)))
			for at := range int64(each) {
				batch.Add(s, at, 0, "")
			}
		}
		c.Write(&batch)
		n := c.Nodes[0]
		n.Flush()
		var count atomic.Int64
		n.Disk.SetHook(func(op simdisk.Op) error {
			if op.Kind == simdisk.Read && op.Dir == "bucket" {
				count.Add(1)
			}
			return nil
		})
		result, err := n.Reader.Select(t.Context(), query.Request{Tenant: "t", MaxTime: each})
		require.NoError(t, err)
		require.Len(t, result.Series, series)
		return count.Load()
	}
	cached := reads(1 << 30)
	require.Positive(t, cached)
	require.LessOrEqual(t, reads(1), cached+1, "only the table of blocks is read again")
}
