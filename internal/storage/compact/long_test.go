package compact_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/compact"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
)

// blocks returns the size of the longest block, and all the rows of one key.
func (n *node) blocks(key extent.Key) (longest int64, all rows.Samples) {
	snapshot := n.Snapshot(extent.All, parttest.Day, parttest.Day)
	defer snapshot.Close()
	var samples rows.Samples
	for _, p := range snapshot.Days[0].Parts {
		r, err := p.Reader(n.ctx)
		require.NoError(n.t, err)
		for contents, err := range r.Scan(r.Footer().Blocks) {
			require.NoError(n.t, err)
			if i := contents.Search(key); i < contents.Len() && contents.Key(i) == key {
				require.NoError(n.t, contents.Samples(i, math.MinInt64, math.MaxInt64, &samples))
				all.AppendAll(&samples)
			}
			longest = max(longest, contents.Block.Size)
		}
	}
	return longest, all
}

// flushNoise makes a part in which one of five series has about so many bytes that do not compress.
func (n *node) flushNoise(series, bytes int) {
	const rowBytes = 32 << 10
	all, random := parttest.Workload(5, int(n.writes), int(n.writes)+1), rand.NewChaCha8([32]byte{byte(n.writes)})
	for range bytes / rowBytes {
		extra := make([]byte, rowBytes)
		_, _ = random.Read(extra)
		all[series].Append(all[series].Times[0], 0, string(extra))
	}
	n.flush(extent.All, all)
}

func TestAMergeStopsAtTheLimitOfOneSeries(t *testing.T) {
	for name, run := range map[string]func(*node, *compact.Compactor){
		"on request": func(n *node, c *compact.Compactor) { require.NoError(t, c.All(n.ctx)) },
		"by itself": func(n *node, c *compact.Compactor) {
			defer n.background(c)()
			n.sleep(time.Hour)
		},
	} {
		simulate(t, 0, func(n *node) {
			limit := n.MaxSeriesBytes()
			for range 12 {
				n.flushNoise(2, int(limit/5))
			}
			run(n, n.compactor(compact.Config{}))
			longest, _ := n.blocks(extent.Key{})
			require.LessOrEqual(t, longest, limit, name)
			require.LessOrEqual(t, len(n.Parts()), 7, name)
			n.requireAllRows()
		})
	}
}

func TestDifferentLongSeriesEndInOnePart(t *testing.T) {
	simulate(t, 0, func(n *node) {
		for i := range 5 {
			n.flushNoise(i, int(n.MaxSeriesBytes()/3))
		}
		require.NoError(t, n.compactor(compact.Config{}).All(n.ctx))
		require.Len(t, n.Parts(), 1)
		n.requireAllRows()
	})
}

func TestLongSeriesThatOverlapAreMergedExactly(t *testing.T) {
	const count = 100_000
	for name, times := range map[string]int64{"many times": 3 * count, "few times": 3} {
		simulate(t, 0, func(n *node) {
			var want rows.Samples
			random, one := rand.New(rand.NewPCG(1, 2)), parttest.Workload(1, 0, 0)
			n.want = nil
			for range 3 {
				one[0].Reset()
				for range count {
					one[0].Append(parttest.Day.Start()+random.Int64N(times), random.Uint64N(uint64(3*count/times)), "")
				}
				want.AppendAll(&one[0].Samples)
				n.flush(extent.All, one)
			}
			require.NoError(t, n.compactor(compact.Config{}).All(n.ctx))
			want.Normalize()
			_, got := n.blocks(one[0].Key)
			require.True(t, slices.Equal(want.Times, got.Times) && slices.Equal(want.Values, got.Values), name)
		})
	}
}

func TestBlocksThatAreSetToBeLargeDoNotStopMerges(t *testing.T) {
	const blockBytes = 20 << 20
	simulate(t, blockBytes, func(n *node) {
		n.want = nil
		for series := range 2 {
			n.flushNoise(series, blockBytes*9/10)
		}
		require.NoError(t, n.compactor(compact.Config{}).All(n.ctx))
		require.Len(t, n.Parts(), 1)
	})
}
