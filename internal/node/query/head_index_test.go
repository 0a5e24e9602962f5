package query_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

// internedScrape has a row of each of some pods, as a table's handles.
func internedScrape(table *rows.SeriesTable, first, pods int, at int64) *rows.Batch {
	batch := &rows.Batch{}
	for pod := first; pod < first+pods; pod++ {
		batch.Add(table.Intern(tenant, seriesOf("up", pod).Labels), at, uint64(pod), "")
	}
	return batch
}

func TestAHeadsDeadSeriesAreFoundAtTheirTimesAndWhenTheyReturn(t *testing.T) {
	const generations, pods = 12, 700
	play(t, func(s *story) {
		var saved []*rows.Batch
		write := func(first, pods int, at int64) {
			saved = append(saved, internedScrape(s.a.Table, first, pods, at))
			s.Write(saved[len(saved)-1])
		}
		check := func(pod int, at int64) {
			req := only("up", at, at)
			req.Matchers = append(req.Matchers, labels.MustNewMatcher(labels.MatchEqual, "pod", fmt.Sprint(pod)))
			require.Len(t, s.whole(s.a, req), 1)
			s.checkRequest(s.a, req, saved)
		}
		for g := range generations {
			for step := range 3 { // the last is appended in bulk
				write(g*pods, pods, noon+int64(10*g+step))
			}
			s.a.Follow()
		}
		for g := range generations {
			check(g*pods, noon+int64(10*g))
			check((g+1)*pods-1, noon+int64(10*g+2))
		}
		write(pods, 1, noon+hour)
		write(10*pods, 1, noon-hour)
		check(pods, noon+hour)
		check(10*pods, noon-hour)
	})
}

func TestKnownSeriesAreFollowedAndFlushedWithoutReadingALabelFile(t *testing.T) {
	play(t, func(s *story) {
		var reads int
		cycle := func(at int64) int {
			reads = 0
			s.Write(internedScrape(s.a.Table, 0, 2000, at))
			s.a.Follow()
			s.a.Flush()
			return reads
		}
		cycle(noon)
		cycle(noon + 1) // which reads the first file's footer
		first := labelFiles(s.a)[0]
		s.a.Disk.SetHook(func(op simdisk.Op) error {
			if op.Kind == simdisk.Read && op.Name == first {
				reads++
			}
			return nil
		})
		require.Zero(t, cycle(noon+2))

		s.a.Table.Age()
		s.a.Table.Age() // so that they get new handles, as after a start
		require.Positive(t, cycle(noon+3))
		require.Zero(t, cycle(noon+4))
		require.Len(t, s.whole(s.a, onePod("1999")), 5)
	})
}

func TestTheIndexOfAHeadKeepsToItsMemory(t *testing.T) {
	const bound, waves, pods = 64 << 10, 20, 500
	tell(t, querytest.Options{HeadIndexBytes: bound}, func(s *story) {
		for wave := range waves {
			s.Write(internedScrape(s.a.Table, wave*pods, pods, noon))
			s.a.Follow()
			require.LessOrEqual(t, s.metric(s.a, "index_bytes"), bound+bound/8)
			require.Len(t, s.whole(s.a, onePod(fmt.Sprint(wave*pods))), 1)
		}
		require.Greater(t, s.metric(s.a, "index_bytes"), bound/2)
		s.a.Flush()
		s.a.Follow()
		require.Zero(t, s.metric(s.a, "index_bytes"))
	})
}

func TestASmallNodeIndexesABacklogOfSeriesInSeveralPasses(t *testing.T) {
	const pods = 40_000
	tell(t, querytest.Options{IndexBytes: 4 << 20}, func(s *story) {
		s.Write(internedScrape(s.a.Table, 0, pods, noon))
		var before float64
		for range 2 {
			s.a.Follow()
			after := float64(s.metric(s.a, "index_bytes"))
			require.Greater(t, after, before)
			before = after
			for _, pod := range []int{0, 1<<15 - 1, 1 << 15, pods - 1} {
				require.Len(t, s.whole(s.a, onePod(fmt.Sprint(pod))), 1)
			}
		}
	})
}

func TestAnIdleSmallNodeIndexesAllOfItsBacklog(t *testing.T) {
	tell(t, querytest.Options{IndexBytes: 4 << 20}, func(s *story) {
		s.Write(internedScrape(s.a.Table, 0, 40_000, noon))
		s.a.FollowFor(time.Second)
		indexed := s.metric(s.a, "index_bytes")
		s.a.Follow()
		require.Equal(t, indexed, s.metric(s.a, "index_bytes"))
	})
}

func TestAMemberWhoseHeadIsNotIndexedYetPassesAReadOn(t *testing.T) {
	play(t, func(s *story) {
		s.Write(scrape("up", 10_000, noon))
		s.b.Follow()
		s.c.Follow()
		require.Len(t, s.whole(s.a, podOf("up", 7)), 1)
		require.Equal(t, 1, s.count(s.b, "pages")+s.count(s.c, "pages"))
	})
}
