package query_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	longScanBytes = 1 << 20
	// Each of longParts has a block of about 300 kB, and the head as much again.
	longParts, longEach = 4, 100
)

// playLong has one series of 1.5 MB among short ones. Its parts overlap in time, and have some rows in common.
func playLong(t *testing.T, body func(*story)) {
	tell(t, querytest.Options{ScanBytes: longScanBytes}, func(s *story) {
		random, long := rand.NewChaCha8([32]byte{}), seriesOf("up", 7)
		for part := range int64(longParts + 1) {
			batch := scrape("up", 20, noon)
			for i := range int64(longEach) {
				noise := make([]byte, 3000)
				_, _ = random.Read(noise[1:]) // the first byte says what an extra has
				batch.Add(long, noon+1+i*(longParts+1)+part, 1, string(noise))
			}
			if s.save(batch); part < longParts {
				for _, n := range s.Nodes[:3] {
					n.Flush()
				}
			}
		}
		body(s)
	})
}

func TestASeriesThatCannotBeHeldIsRefusedByASelectionAndStreamedInStretches(t *testing.T) {
	playLong(t, func(s *story) {
		for _, through := range []*querytest.Node{s.a, s.d} {
			_, err := through.Reader.Select(context.Background(), everything())
			require.ErrorIs(t, err, scan.ErrTooLong)
			require.ErrorContains(t, err, "limit of 1.0 MiB")

			var got query.Result
			gaps, err := through.Reader.Stream(context.Background(), everything(), func(series query.Series) error {
				require.LessOrEqual(t, series.Bytes(), int64(longScanBytes))
				got.Series = append(got.Series, series)
				return nil
			})
			require.NoError(t, err)
			require.True(t, gaps.IsEmpty())
			require.True(t, slices.Equal(s.saved, spellResult(got)), "every row comes once")
			require.True(t, slices.IsSortedFunc(got.Series, func(a, b query.Series) int {
				if rows.Same(a.Series, b.Series) {
					return int(a.Times[0] - b.Times[0])
				}
				return rows.Compare(a.Series, b.Series)
			}))
		}
	})
}

func TestSelectionsOfALongSeriesTakeTurns(t *testing.T) {
	playLong(t, func(s *story) {
		const queries, times = 10, 200
		require.NoError(t, sched.Each(s.rt, queries, queries, func(i int) error {
			from := noon + 1 + 25*int64(i)
			if got := s.whole(s.Nodes[i%len(s.Nodes)], only("up", from, from+times-1)); len(got) != times {
				return fmt.Errorf("query %d has %d rows", i, len(got))
			}
			return nil
		}))
	})
}

func TestALookUpPassesThroughASeriesThatCannotBeHeld(t *testing.T) {
	playLong(t, func(s *story) {
		req := only("up", noon+77, math.MaxInt64)
		pods, _, err := s.d.Reader.LabelValues(context.Background(), req, "pod")
		require.NoError(t, err)
		require.Equal(t, []string{"7"}, pods)
	})
}

func TestRowsAtOneTimeThatCannotBeHeldEndAStream(t *testing.T) {
	tell(t, querytest.Options{ScanBytes: 4 << 10}, func(s *story) {
		batch := new(rows.Batch)
		for value := range uint64(1000) {
			batch.Add(seriesOf("up", 1), noon, value, "")
		}
		s.save(batch)
		_, err := s.d.Reader.Stream(context.Background(), everything(), func(query.Series) error { return nil })
		require.ErrorIs(t, err, scan.ErrTooLong)
	})
}

func TestAStreamThatAsksForShortPagesGetsNoLongerStretch(t *testing.T) {
	const pageRows = 2000
	playLong(t, func(s *story) {
		var got query.Result
		req := everything()
		req.PageRows = func() int64 { return pageRows }
		_, err := s.d.Reader.Stream(context.Background(), req, func(series query.Series) error {
			require.LessOrEqual(t, series.Bytes(), int64(16*pageRows))
			got.Series = append(got.Series, series)
			return nil
		})
		require.NoError(t, err)
		require.True(t, slices.Equal(s.saved, spellResult(got)), "every row comes once")
	})
}
