package scan

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// A scan of a large part that has no label file costs hundreds of times as much as with one. So it asks for that file,
// and only one such scan of a tenant runs meanwhile. The others wait for their turn or for the file, whichever comes first.
// That is only for open days: a query of many closed ones costs far less than their files.

// awaitIndex returns once the scan has the label files that it needs most, or may do without them.
func (sc *scan) awaitIndex(ctx context.Context) {
	if !sc.missesIndex(ctx) || sc.optional { // which declines
		return
	}
	p := sc.place
	p.leave() // for the scans that have their files
	p.unhurry = sc.index.Hurry()
	for waits := true; waits; {
		waiting, stop := sc.index.UntilNextFile(ctx)
		if waits = sc.missesIndex(ctx); waits {
			p.unindexed, _ = sc.pool.unindexed.Take(waiting, p.tenant)
			waits = !p.unindexed.Held()
		}
		stop()
	}
	_ = p.take(ctx, sc.pool.small) // it fails only if ctx has ended
}

// missesIndex reports whether the scan would check many series in parts of open days, and tells the index if so.
func (sc *scan) missesIndex(ctx context.Context) bool {
	var parts []*store.Part
	var series int64
	for _, src := range sc.sources {
		if src.part == nil || src.day < sc.firstOpen || sc.abandoned(ctx) || len(sc.index.Cover(ctx, src.part)) > 0 {
			continue
		}
		if parts = append(parts, src.part); series <= coldSeries {
			sc.openSource(ctx, src)
			series += sc.seriesIn(src, coldSeries-series)
		}
	}
	if series <= coldSeries || sc.abandoned(ctx) {
		return false
	}
	sc.index.NoteMissed(parts)
	return true
}
