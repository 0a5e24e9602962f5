package labelindex

import (
	"context"
	"slices"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

const (
	// stepSeries are looked up or encoded in one step of background work.
	stepSeries = 1024
	// stepBytes of labels end a step of encoding sooner, since what it writes stays in memory until then.
	stepBytes = 1 << 20
	// maxNeeds bounds the files that a query searches for one flush.
	maxNeeds = 7
	// A flush of less than briefMillis may not have seen every live series, and so does not show which are dead.
	briefMillis = 60_000
)

// Flushed writes the delta of a flush, so that its parts are indexed from the moment that they are read, unless a repair waits.
// It is for store.Config.Flushed.
func (b *Builder) Flushed(ctx context.Context, f store.Flush) {
	if b.cfg.Closed(f.Day) || f.Series.Len() == 0 {
		return
	}
	listings, _ := b.cfg.Index.on(ctx, f.Day).open()
	_, left := choose(listings, f.Extent)
	// Beside indexed parts even a small one needs its file, or a merge would leave none of them covered.
	indexed := slices.ContainsFunc(listings, func(l *Listing) bool { return l.Keys.Overlaps(f.Extent.Hull()) })
	if left.IsEmpty() || (f.Bytes < b.cfg.MinBytes && !indexed) || b.putsOff(ctx, f) {
		return
	}
	if err := b.writeDelta(ctx, f); err != nil && ctx.Err() == nil {
		b.noteFailure(f.Day, err)
	}
}

// writeDelta lists those of a flush's series that the files of the last flush lack, or have only among many that are dead.
func (b *Builder) writeDelta(ctx context.Context, f store.Flush) error {
	last := b.cfg.Index.latest(ctx, f.Day, f.Extent.Hull())
	if last == nil {
		last = &Listing{}
	}
	found, err := b.locate(ctx, lookup{bases: basesOf(last.Files), width: pace.Width(ctx), yield: func() { pace.Yield(ctx) }}, f.Series)
	if err != nil {
		return err
	}
	uses := make([]use, len(last.Files))
	for i, s := range last.Files {
		uses[i].listed = int(s.File().Series())
	}
	for _, place := range found.places {
		if place != nowhere {
			uses[place].live++
		}
	}
	keepUseful(uses, f.Series.Len(), f.MaxTime-f.MinTime < briefMillis)

	delta, fresh := &labelfile.Delta{MinTime: f.MinTime, MaxTime: f.MaxTime}, f.Series.Len()
	for i, u := range uses {
		if u.kept {
			delta.Needs, fresh = append(delta.Needs, last.Files[i].File().ID), fresh-u.live
			found.remember(ctx, last.Files[i], i, u.live, f.Series)
		} else if s := last.Files[i]; f.Extent.Hull().Covers(s.File().Extent.Hull()) {
			s.handles.Store(nil) // no later flush will look in it
		}
	}
	delta.Distinct = len(delta.Needs) == 0 || (last.Distinct && !found.clash.Load())
	if err := b.drafting.Acquire(ctx); err != nil {
		return err
	}
	release := sync.OnceFunc(b.drafting.Release)
	defer release()
	return b.create(ctx, labelfile.Footer{Day: f.Day, Extent: f.Extent, Delta: delta}, int64(fresh), func(o *output) error {
		defer release() // before the sync
		o.writer.SectionBytes, o.handles = b.draftBytes, new(rows.HandleSet)
		if fresh == 0 {
			return nil
		}
		return o.addSeries(ctx, f.Series, func(i int) bool { return found.places[i] == nowhere || !uses[found.places[i]].kept })
	})
}

// addSeries lists the chosen ones of some sorted series in a delta. It never collects them: to grow
// a slice of millions of handles takes a second that the runtime cannot interrupt, and a collection then stops the node.
func (o *output) addSeries(ctx context.Context, series rows.Sequence, chosen func(i int) bool) error {
	var last *rows.Handle
	delta, some := o.writer.Footer.Delta, make([]*rows.Handle, 0, min(stepSeries, series.Len()))
	for first, step := range rows.Steps(series, stepSeries) {
		pace.Yield(ctx)
		for i, s := range step {
			if chosen(first + i) {
				some = append(some, s)
			}
		}
		if len(some) < stepSeries && first+len(step) < series.Len() {
			continue
		}
		for _, few := range cutByLabelBytes(some) {
			if err := o.step(ctx, func() error { o.writer.Add(few); o.handles.Add(few); return nil }); err != nil {
				return err
			}
		}
		for _, s := range some {
			delta.Distinct, last = delta.Distinct && (last == nil || last.Key != s.Key), s
		}
		some = some[:0]
	}
	return o.step(ctx, func() error { o.writer.Rest(); return nil })
}

// cutByLabelBytes divides series into runs with about stepBytes of labels, or fewer.
func cutByLabelBytes(series []*rows.Handle) (runs [][]*rows.Handle) {
	var first int
	var bytes int64
	for i, s := range series {
		if bytes >= stepBytes {
			runs, first, bytes = append(runs, series[first:i]), i, 0
		}
		bytes += s.OwnBytes()
	}
	return append(runs, series[first:])
}

// use is how many series a file lists, and how many of those a flush has.
type use struct {
	listed, live int
	kept         bool
}

// keepUseful chooses the files that a flush of so many series goes on needing. The live series of the others are listed again.
// A file goes once half of it is dead. The newest go while they are no larger than twice what is being written, so that few are left.
func keepUseful(uses []use, series int, brief bool) {
	var kept int
	for i := range uses {
		u := &uses[i]
		if u.kept = u.listed > 0 && (brief || 2*u.live >= u.listed); u.kept {
			series, kept = series-u.live, kept+1
		}
	}
	for i := range slices.Backward(uses) {
		switch u := &uses[i]; {
		case !u.kept:
		case kept <= maxNeeds && u.listed > 2*series:
			return
		default:
			u.kept, series, kept = false, series+u.live, kept-1
		}
	}
}
