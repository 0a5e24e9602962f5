package labelindex

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

const (
	// usualSeriesBytes is what a series takes in a file, by a generous guess.
	usualSeriesBytes = 32
	// freePercent of the disk is never taken by label files, since rows need it more.
	freePercent = 5
	// A part with deltaSeries is worth a file of its own.
	deltaSeries = 16 << 10
)

var errNoRoom = fmt.Errorf("label files leave the last %d%% of the disk free: %w", freePercent, syscall.ENOSPC)

func isLarge(p *store.Part) bool { return p.Series >= deltaSeries }

// write adds a whole file for some parts. It copies what it can from peers, and reads the other parts.
// On an open day, a large part gets a delta instead.
func (b *Builder) write(ctx context.Context, day extent.Day, parts []*store.Part) error {
	for !b.cfg.Closed(day) && slices.ContainsFunc(parts, isLarge) {
		i := slices.IndexFunc(parts, isLarge)
		if err := b.writeDeltaOf(ctx, parts[i]); err != nil || len(parts) == 1 {
			return err
		}
		parts = slices.Concat(parts[:i], parts[i+1:])
	}
	if err := b.checkRoom(usualSeriesBytes * seriesIn(parts)); err != nil {
		return err
	}
	sections, listed := b.findSections(ctx, day, parts)
	err := b.compose(ctx, day, parts, sections, listed)
	if errors.Is(err, errPeer) {
		err = b.compose(ctx, day, parts, nil, extent.Extent{})
	}
	return err
}

// writeDeltaOf adds a delta that needs no other for one part of an open day, unless deltas cover that by now.
// A whole file has no prints, without which a query of one job costs several times as much.
func (b *Builder) writeDeltaOf(ctx context.Context, p *store.Part) error {
	listings, err := b.cfg.Index.on(ctx, p.Day).open()
	deltas, _ := splitListings(listings)
	if _, left := choose(deltas, p.Extent); err != nil || left.IsEmpty() {
		return err
	}
	delta := &labelfile.Delta{Distinct: true, MinTime: p.MinTime, MaxTime: p.MaxTime}
	return b.create(ctx, labelfile.Footer{Day: p.Day, Extent: p.Extent, Delta: delta}, p.Series, func(o *output) error { return o.addPart(ctx, p) })
}

// compose adds a file of some peers' sections, which list the series of some writes, and of the parts that have others.
func (b *Builder) compose(ctx context.Context, day extent.Day, parts []*store.Part, sections []copied, listed extent.Extent) error {
	return b.create(ctx, labelfile.Footer{Day: day, Extent: extentOf(parts).Union(listed)}, seriesIn(parts), func(o *output) error {
		if err := o.copyAll(ctx, sections); err != nil {
			return err
		}
		var next extent.Key
		for _, p := range inLayers(uncovered(parts, listed)) {
			if p.Extent.Hull().First != next {
				o.writer.Break() // as between two shelves
			}
			if err := o.addPart(ctx, p); err != nil {
				return err
			}
			next = p.Extent.Hull().Last.Next()
		}
		return nil
	})
}

// create adds a file of about so many series. It gets its name only when it is whole, or a kill would
// pass for damage. The store's next start removes a draft. A power cut may undo the rename, which only loses the file.
func (b *Builder) create(ctx context.Context, footer labelfile.Footer, series int64, fill func(*output) error) error {
	index, day := b.cfg.Index, footer.Day
	if err := errors.Join(index.list(ctx), b.checkRoom(usualSeriesBytes*series)); err != nil {
		return err
	}
	number := index.nextNumber()
	name := labelfile.Name(day, number)
	defer index.noteDraft(name, b.purging().purges)()
	created, draft, err := disk.CreateTemp(index.cfg.Dir, name+wal.TempSuffix)
	if err != nil {
		return err
	}
	file := disk.Bulk(ctx, created)
	out := &output{builder: b, file: file, writer: labelfile.NewWriter(footer)}
	out.writer.Yield = func() { pace.Yield(ctx) }
	if err = errors.Join(out.complete(ctx, fill), file.Close()); err == nil {
		err = index.cfg.Dir.Rename(draft, name)
	}
	if err != nil {
		index.delete(draft)
		index.delete(name) // a rename that fails may have happened
		return err
	}
	index.add(day, number, out.size, out.handles)
	index.misses.wake()
	b.written.Inc()
	return nil
}

// checkRoom asks the disk as well as the store, whose parts may be elsewhere.
func (b *Builder) checkRoom(bytes int64) error {
	free, total, err := b.cfg.Index.cfg.Dir.Space()
	if err == nil && bytes > min(b.cfg.Store.Room(), free-total/100*freePercent) {
		return errNoRoom
	}
	return err
}

func extentOf(parts []*store.Part) extent.Extent {
	extents := make([]extent.Extent, len(parts))
	for i, p := range parts {
		extents[i] = p.Extent
	}
	return extent.UnionAll(extents...)
}

// output is a file that is being written.
type output struct {
	builder *Builder
	writer  *labelfile.Writer
	file    disk.File
	size    int64
	// handles, if set, are all that it lists.
	handles *rows.HandleSet
}

func (o *output) complete(ctx context.Context, fill func(*output) error) error {
	if err := fill(o); err != nil {
		return err
	}
	err := o.step(ctx, func() error {
		o.writer.Finish()
		return nil
	})
	if err != nil {
		return err
	}
	return o.file.Sync()
}

// addPart lists a part's series. A tenant that was purged and has come back gets sections of its own, which begin at the purge's line.
func (o *output) addPart(ctx context.Context, p *store.Part) error {
	reader, err := p.Reader(ctx)
	if err != nil {
		return o.unreadable(ctx, p, err)
	}
	back, err := survivors(p, reader, o.builder.purging().purges)
	if errors.Is(err, errUnerased) {
		return err
	} else if err != nil {
		return o.unreadable(ctx, p, err)
	}
	choices := []labelfile.Choice{{Keys: p.Extent.Keys(), Since: p.Day.Start(), Skip: func(name string) bool {
		_, apart := back.Of(name)
		return apart
	}}}
	for _, purge := range back {
		choices = append(choices, labelfile.Choice{
			Keys: p.Extent.Keys().Intersect(extent.Ranges{purge.Keys()}), Since: purge.Before, Skip: func(name string) bool { return name != purge.Tenant },
		})
	}
	for _, choice := range choices {
		if err := o.addChosen(ctx, p, reader, choice); err != nil {
			return err
		}
	}
	return nil
}

// addChosen reads only the blocks at the chosen keys. Those of a part's extent leave out its damaged blocks.
func (o *output) addChosen(ctx context.Context, p *store.Part, reader *part.Reader, choice labelfile.Choice) error {
	for _, keys := range choice.Keys {
		some := choice
		some.Keys = extent.Ranges{keys}
		for block, err := range reader.ScanSeries(reader.Footer().BlocksIn(keys)) {
			if err != nil {
				return o.unreadable(ctx, p, err)
			}
			err = o.step(ctx, func() error { return o.writer.AddBlock(block, some) })
			if _, corrupt := errors.AsType[*part.CorruptError](err); corrupt {
				return o.unreadable(ctx, p, err)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (o *output) unreadable(ctx context.Context, p *store.Part, err error) error {
	if ctx.Err() == nil {
		o.builder.cfg.Store.Fail(ctx, p, err)
	}
	return err
}

// step does a little encoding, and writes out whatever that completes.
func (o *output) step(ctx context.Context, encode func() error) error {
	if err := errors.Join(ctx.Err(), pace.Compute(ctx, encode)); err != nil {
		return err
	}
	return o.drain()
}

func (o *output) drain() error {
	ready := o.writer.Take()
	if len(ready) == 0 {
		return nil
	}
	if err := o.builder.checkRoom(int64(len(ready))); err != nil {
		return err
	}
	n, err := o.file.WriteAt(ready, o.size)
	o.size += int64(n)
	return err
}
