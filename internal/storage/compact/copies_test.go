package compact_test

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/storage/compact"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
)

const copyRowBytes, smallHeadBytes = 32 << 10, 48 << 20

// fullRows is how many such rows make a part full.
func (n *node) fullRows() int { return int(n.MaxSeriesBytes()/2/copyRowBytes) + 2 }

// flushRows makes a part of so many rows of one series that do not compress. A row is the same whenever it is sent.
func (n *node) flushRows(first, step, count int) {
	one := parttest.Workload(1, 0, 0)
	for i := first; count > 0; i, count = i+step, count-1 {
		var seed [32]byte
		binary.LittleEndian.PutUint64(seed[:], uint64(i))
		extra := make([]byte, copyRowBytes)
		_, _ = rand.NewChaCha8(seed).Read(extra)
		one[0].Append(parttest.Day.Start()+int64(i), 0, string(extra))
	}
	n.flush(extent.All, one)
}

func (n *node) storedRows() (count int) {
	for _, p := range n.Parts() {
		count += int(p.Rows)
	}
	return count
}

func TestCopiesOfALongSeriesCollapse(t *testing.T) {
	const parts = 3
	for name, run := range map[string]func(*node, *compact.Compactor){
		"on request": func(n *node, c *compact.Compactor) { require.NoError(t, c.All(n.ctx)) },
		"by itself": func(n *node, c *compact.Compactor) {
			defer n.background(c)()
			n.sleep(48 * time.Hour)
		},
	} {
		simulateWith(t, 0, smallHeadBytes, func(n *node) {
			c, full := n.compactor(compact.Config{Interval: 10 * time.Minute}), n.fullRows()
			for range 3 {
				for i := range parts {
					n.flushRows(i*full, 1, full)
				}
				run(n, c)
				require.Equal(t, parts*full, n.storedRows(), name)
			}
			n.requireAllRows()
		})
	}
}

func TestCopiesThatAreCutAtOtherTimesDoNotPileUp(t *testing.T) {
	const parts, sendings = 4, 7
	simulateWith(t, 0, smallHeadBytes, func(n *node) {
		c, full := n.compactor(compact.Config{}), n.fullRows()
		for sending := range sendings {
			for i := range parts {
				n.flushRows(i*full+sending*3%sendings*full/sendings, 1, full)
			}
			require.NoError(t, c.All(n.ctx))
		}
		longest, _ := n.blocks(extent.Key{})
		require.LessOrEqual(t, longest, n.MaxSeriesBytes())
		require.Less(t, n.storedRows(), 2*(parts+1)*full)
		n.requireAllRows()
	})
}

func TestFullPartsThatOverlapWithOtherRowsStayApart(t *testing.T) {
	const parts = 5
	simulateWith(t, 0, smallHeadBytes, func(n *node) {
		for i := range parts {
			n.flushRows(i, parts, n.fullRows())
		}
		require.NoError(t, n.compactor(compact.Config{}).All(n.ctx))
		require.Len(t, n.Parts(), parts)
		n.requireAllRows()
	})
}

func TestKnownCopiesOfALongSeriesInAnotherOrderCollapse(t *testing.T) {
	known.Fails(t, "long-series-copies-stay", `rows that were sent again are stored again`, func(t *testing.T) {
		const parts = 4
		var stored, full int
		simulateWith(t, 0, smallHeadBytes, func(n *node) {
			full = n.fullRows()
			for i := range parts {
				n.flushRows(i*full, 1, full)
				n.flushRows(i, parts, full)
			}
			require.NoError(t, n.compactor(compact.Config{}).All(n.ctx))
			stored = n.storedRows()
		})
		require.Equal(t, parts*full, stored, "rows that were sent again are stored again")
	})
}
