package scan

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/storage/labelindex"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// filedDay is a day's label files, and the parts of a scan that they cover between them.
// If a search of them fails or finds too much, all the blocks of those parts are read.
type filedDay struct {
	day     extent.Day
	stored  []*labelindex.Stored
	files   []*labelfile.File
	sources []*source
	// keys are where the sources are read.
	keys extent.Ranges
}

// eachFiledDay calls f, side by side, for each day on which label files cover a source.
func (sc *scan) eachFiledDay(ctx context.Context, f func(*filedDay)) {
	var days []*filedDay
	for sources := range byDay(sc.sources) {
		if stored := sc.archive.On(ctx, sources[0].day); len(stored) > 0 {
			days = append(days, &filedDay{day: sources[0].day, stored: stored, sources: sources})
		}
	}
	_ = sched.Each(sc.rt, len(days), openWidth, func(i int) error {
		if !sc.abandoned(ctx) && days[i].load() {
			f(days[i])
		}
		return nil
	})
}

// load reads the files' footers, keeps the sources that they cover, and reports whether there are any.
func (d *filedDay) load() bool {
	for _, s := range d.stored {
		file, err := s.File()
		if err != nil {
			return false
		}
		d.files = append(d.files, file)
	}
	covered := labelindex.Covered(d.files)
	d.sources = slices.DeleteFunc(slices.Clone(d.sources), func(src *source) bool {
		return src.part == nil || !covered.Contains(src.extent)
	})
	var keys []extent.Range
	for _, src := range d.sources {
		src.filed = true
		keys = append(keys, src.keys...)
	}
	d.keys = extent.RangesOf(keys...)
	return len(d.sources) > 0
}

// narrow has the day's sources read only at the keys that search finds in its files, and reports whether it could.
func (d *filedDay) narrow(search func(*labelfile.File, *labelindex.Reader) ([]extent.Key, error)) bool {
	var candidates []extent.Key
	for i, file := range d.files {
		from := d.stored[i].Reader()
		keys, err := search(file, from)
		if from.Close(err); err != nil {
			for _, src := range d.sources {
				src.narrowed, src.candidates = false, nil
			}
			return false
		}
		candidates = append(candidates, keys...)
	}
	slices.SortFunc(candidates, extent.Key.Compare)
	narrow(d.sources, slices.Compact(candidates))
	return true
}

// selector leaves out the matchers that only name metrics, unless exact is set. The keys say as much, barring collisions.
func (sc *scan) selector(ctx context.Context, d *filedDay, exact bool) labelfile.Selector {
	sel := labelfile.Selector{Tenant: sc.sel.Tenant, Matchers: sc.sel.Matchers, Within: d.keys, Err: ctx.Err}
	if !exact {
		sel.Matchers = slices.DeleteFunc(slices.Clone(sel.Matchers), func(m *labels.Matcher) bool { return !narrows(m) })
	}
	return sel
}

// narrowByFiles has the parts that label files cover read only at the series that match.
func (sc *scan) narrowByFiles(ctx context.Context) {
	sc.eachFiledDay(ctx, func(d *filedDay) {
		sel := sc.selector(ctx, d, false)
		d.narrow(func(file *labelfile.File, from *labelindex.Reader) ([]extent.Key, error) {
			return file.Keys(from, sel, sc.allowed.take)
		})
	})
}
