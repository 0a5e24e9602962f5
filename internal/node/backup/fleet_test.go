package backup_test

import (
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// fleet is a cluster of many shards, each with its own streams on each day.
type fleet struct {
	*cluster
	streams int
	table   quorum.Table
	// stored is the size of all records at its peak. largest and longest are the most bytes and time that one transaction took.
	stored, largest int
	longest         time.Duration
}

func (s *scene) newFleet(shards, streams int) *fleet {
	f := &fleet{cluster: s.newCluster(), streams: streams}
	f.outline.Shards = extent.All.Split(shards)
	for _, keys := range f.outline.Shards {
		f.table = append(f.table, &quorum.Record{Keys: keys})
	}
	return f
}

func (f *fleet) Outline(ctx context.Context, req *backup.Inquiry) (*backup.Outline, error) {
	outline, err := f.cluster.Outline(ctx, req)
	if len(f.saved) > 0 { // so that each day is one file
		outline.Shards = []extent.Range{extent.All}
	}
	return outline, err
}

func (f *fleet) Survey(context.Context, *backup.Holdings) (*query.Needs, error) {
	needs := new(query.Needs)
	for _, day := range f.saved {
		var spans []extent.Extent
		for _, rec := range f.table {
			runs := make([]extent.Run, f.streams)
			for i := range runs {
				runs[i] = extent.Run{Stream: extent.StreamID(f.rt.Uint64()), First: 1, Last: 500_000}
			}
			spans = append(spans, extent.Of(rec.Keys, extent.IDsOf(runs...)))
		}
		needs.Cells = append(needs.Cells, query.Need{Day: day, Extent: extent.UnionAll(spans...)})
	}
	return needs, nil
}

func (f *fleet) Read(ctx context.Context, need *query.Need) (*backup.Slices, error) {
	reply, err := f.cluster.Read(ctx, need)
	reply.Slices[0].Extent = need.Extent
	return reply, err
}

func (f *fleet) Mark(_ context.Context, req *wire.MarkRequest) (*salvage.Marked, error) {
	var changed []*quorum.Record
	began := time.Now()
	for i, old := range f.table {
		if r := req.ApplyTo(old, f.rt.Now().UnixMilli()); !r.SameMarks(old) {
			f.table[i], changed = r, append(changed, r)
		}
	}
	f.longest = max(f.longest, time.Since(began))
	f.largest, f.stored = max(f.largest, f.sizeOf(changed)), max(f.stored, f.sizeOf(f.table))
	return &salvage.Marked{}, nil
}

func (f *fleet) sizeOf(records []*quorum.Record) int {
	encoded, err := rpc.Encode(records)
	f.NoError(err)
	return len(encoded)
}

// restoreFleet restores the days of a fleet into another, and requires that no mark is left.
func (s *scene) restoreFleet(shards, streams int, days extent.Day, into int) *fleet {
	source, target := s.newFleet(shards, streams), s.newFleet(into, 0)
	for day := range days {
		source.saved = append(source.saved, firstDay+day)
	}
	_, err := backup.Create(context.Background(), source, s.place, func(int64) {})
	s.NoError(err)
	_, err = backup.Restore(context.Background(), s.place, target, backup.Request{MinTime: math.MinInt64, MaxTime: math.MaxInt64}, func(int64) {})
	s.NoError(err)
	for _, rec := range target.table {
		s.Empty(rec.Losses)
	}
	return target
}

func TestManyShardsAreMarkedInSeveralTransactions(t *testing.T) {
	play(t, func(s *scene) {
		target := s.restoreFleet(24, 3, 90, 400)
		s.Greater(target.stored, 1<<20, "they name their writes")
		s.Less(target.largest, target.stored/2)
	})
}

func TestALargeFleetIsMarkedInBulk(t *testing.T) {
	play(t, func(s *scene) {
		const shards = 1500
		target := s.restoreFleet(24, 3, 90, shards)
		s.Greater(target.stored, 100*shards)
		s.Less(target.stored, 500*shards)
	})
}

// BenchmarkMarksOfAFleet is 90 days on 400 nodes, which have 8,000 shards at most and begin with 3,200.
func BenchmarkMarksOfAFleet(b *testing.B) {
	for _, c := range []struct{ streams, into int }{{3, 3200}, {3, 8000}, {12, 3200}} {
		b.Run(fmt.Sprintf("%d streams into %d shards", c.streams, c.into), func(b *testing.B) {
			for b.Loop() {
				play(b, func(s *scene) {
					target := s.restoreFleet(8000, c.streams, 90, c.into)
					b.ReportMetric(float64(target.stored)/1e6, "MB/table")
					b.ReportMetric(float64(target.largest)/1e6, "MB/transaction")
					b.ReportMetric(target.longest.Seconds(), "s/transaction")
				})
			}
		})
	}
}
