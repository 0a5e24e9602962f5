package query_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
	"github.com/corvane-telemetry/stemma/internal/storage/compact"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// flushPods gives a a part with a row of each of some pods, and of some other series.
func (s *story) flushPods(first, end int, at int64, others ...*rows.Series) {
	batch := &rows.Batch{}
	for pod := first; pod < end; pod++ {
		batch.Add(seriesOf("up", pod), at, 1, "")
	}
	for _, series := range others {
		batch.Add(series, at, 2, "")
	}
	s.Write(batch)
	s.a.Flush()
}

// mergeAll calls f with the one part that is left.
func (s *story) mergeAll(f func(*store.Part)) {
	require.NoError(s.t, compact.New(compact.Config{Runtime: s.rt, Store: s.a.Store}).All(context.Background()))
	snapshot := s.a.Store.SnapshotParts(extent.All, extent.MinDay, extent.MaxDay)
	defer snapshot.Close()
	require.Len(s.t, snapshot.Days[0].Parts, 1)
	f(snapshot.Days[0].Parts[0])
}

// The second flush has so many new series that its label file does not build on the first's.
func TestALiveSeriesIsReadFromAMergedPartWithoutItsBlocksLabels(t *testing.T) {
	play(t, func(s *story) {
		s.flushPods(0, 2000, noon)
		s.flushPods(0, 6000, noon+1)
		s.Write(scrape("up", 6000, noon+2))
		s.mergeAll(func(merged *store.Part) {
			require.Len(t, s.whole(s.a, onePod("1")), 3)
			require.Len(t, s.whole(s.a, onePod("5999")), 2)
			requireUnexpanded(t, merged)
		})
	})
}

// The merged part's first file lists the series that is asked for, but only its twin has a row there.
func TestASeriesOfAMergedPartIsNotTakenForOneThatAnotherFileLists(t *testing.T) {
	play(t, func(s *story) {
		twin := seriesOf("up", 100_000)
		twin.Key = seriesOf("up", 1).Key
		s.flushPods(0, 2000, noon)
		first := s.a.Disk.Files("bucket")[0].Name
		s.flushPods(2, 2000, noon+1)
		s.flushPods(2, 6000, noon+2, twin)
		s.a.Disk.Delete("bucket", first)
		s.Write(scrape("up", 2, noon+3))
		ownRows := func() []string {
			sel := scan.Selection{Tenant: tenant, Matchers: onePod("1").Matchers, MinTime: noon, MaxTime: noon + hour}
			page, err := s.a.Reader.Scanner.Scan(context.Background(), &scan.Request{Selection: sel, Want: s.a.Store.Held(extent.All, extent.MinDay, extent.MaxDay)})
			require.NoError(t, err)
			return spellResult(query.Result{Series: page.Series})
		}
		require.Len(t, ownRows(), 1) // which finds the first part missing
		s.mergeAll(func(*store.Part) { require.Len(t, ownRows(), 1) })
	})
}

func TestALiveSeriesIsReadWithoutItsBlocksLabelsFromALargePartThatWasIndexedLate(t *testing.T) {
	play(t, func(s *story) {
		s.Write(scrape("up", unindexedPods, noon))
		s.a.FlushUnindexed()
		s.a.IndexOpenDays()
		s.Write(scrape("up", 2, noon+1))
		require.Len(t, s.whole(s.a, onePod("1")), 2)
		snapshot := s.a.Store.SnapshotParts(extent.All, extent.MinDay, extent.MaxDay)
		defer snapshot.Close()
		requireUnexpanded(t, snapshot.Days[0].Parts[0])
	})
}

func requireUnexpanded(t *testing.T, p *store.Part) {
	reader, err := p.Reader(context.Background())
	require.NoError(t, err)
	for _, b := range reader.Footer().Blocks {
		block, err := reader.Block(b)
		require.NoError(t, err)
		require.False(t, block.Expanded())
	}
}

// askBesideARowOf asks for a series that the second flush's files list. Its part lacks that, and has a row of another series beyond its extent.
func (s *story) askBesideARowOf(other *rows.Series) {
	s.flushPods(0, 50, noon)
	s.flushPods(2, 50, noon+1)
	snapshot := s.a.Store.SnapshotParts(extent.All, extent.MinDay, extent.MaxDay)
	defer snapshot.Close()
	parts := snapshot.Days[0].Parts
	second := parts[slices.IndexFunc(parts, func(p *store.Part) bool { return p.MinTime == noon+1 })]
	all := []*rows.Series{other}
	for pod := 2; pod < 50; pod++ {
		all = append(all, seriesOf("up", pod))
	}
	slices.SortFunc(all, rows.Compare)
	cuts := []extent.Range{second.Extent.Hull()}
	require.NoError(s.t, s.a.Store.Rewrite(context.Background(), second.Day, []*store.Part{second}, cuts, func(_ int, w *part.Writer) (err error) {
		for _, series := range all {
			err = errors.Join(err, w.Add(series, &rows.Samples{Times: []int64{noon + 1}, Values: []uint64{1}}))
		}
		return err
	}))
	s.Write(scrape("up", 2, noon+2))
	require.Len(s.t, s.whole(s.a, onePod("1")), 2, "the answer has a row of another series")
}

func TestARowBeyondAPartsExtentIsNotTakenForAnotherTenants(t *testing.T) {
	play(t, func(s *story) { s.askBesideARowOf(rows.NewSeries(stranger, seriesOf("up", 1).Labels)) })
}

func TestARowBeyondAPartsExtentIsNotTakenForItsTwins(t *testing.T) {
	play(t, func(s *story) {
		twin := seriesOf("up", 100_000)
		twin.Key = seriesOf("up", 1).Key
		s.askBesideARowOf(twin)
	})
}
