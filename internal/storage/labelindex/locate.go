package labelindex

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// nowhere is the place of a series that no file lists.
const nowhere = -1

// base is a delta in which series are looked for.
type base struct {
	*Stored
	// handles are those that it is known to list, or nil.
	handles *rows.HandleSet
	// used says that a head's series was found in it.
	used bool
}

func basesOf(files []*Stored) []base {
	bases := make([]base, len(files))
	for i, s := range files {
		bases[i] = base{Stored: s, handles: s.handles.Load()}
	}
	return bases
}

// recognise sets each series' place to the position of a base that is known to list that very handle, or to nowhere.
// Every live series comes to every head, and this spares nearly all of them the spelling, hashing and searching.
func recognise(bases []base, series []*rows.Handle, places []int16) {
	var refs [stepSeries]uint64
	for i, s := range series { // apart, so that the cache misses overlap
		refs[i] = s.Ref()
	}
	last := nowhere
	for i, ref := range refs[:len(series)] {
		if last == nowhere || !bases[last].handles.Has(ref) {
			last = slices.IndexFunc(bases, func(b base) bool { return b.handles.Has(ref) })
		}
		places[i] = int16(last)
	}
}

// lookup is a search for sorted series in some bases.
type lookup struct {
	bases []base
	// hasty reads no base whose handles are remembered, and so misses a series that has been interned anew.
	hasty bool
	width int
	yield func()
	// entries, if set, are those of the series, none of which is to be recognised.
	entries []labelfile.Entry
}

func (l lookup) passesOver(s base) bool { return l.hasty && s.handles != nil }

func (l lookup) reads() bool {
	return slices.ContainsFunc(l.bases, func(s base) bool { return !l.passesOver(s) })
}

// located is the outcome of a lookup.
type located struct {
	// places has, for each series, the position of a base that lists it. read counts, for each base, those that were found only by reading it.
	places []int16
	read   []atomic.Int64
	// clash says that a base may have another series on the key of one that was not recognised.
	clash atomic.Bool
}

// locate looks for some sorted series. A file that cannot be read lists nothing more.
func (b *Builder) locate(ctx context.Context, l lookup, series rows.Sequence) (*located, error) {
	reads := l.reads()
	places := make([]int16, series.Len())
	found := &located{places: places, read: make([]atomic.Int64, len(l.bases))}
	failed := make([]atomic.Bool, len(l.bases))
	return found, sched.Each(b.rt, (len(places)+stepSeries-1)/stepSeries, l.width, func(step int) error {
		first, end := step*stepSeries, min((step+1)*stepSeries, len(places))
		var (
			left      []int
			strangers []*rows.Handle
			entries   []labelfile.Entry
		)
		err := pace.Compute(ctx, func() error {
			l.yield()
			if l.entries != nil {
				left, entries = make([]int, 0, end-first), l.entries[first:end]
				for i := first; i < end; i++ {
					places[i], left = nowhere, append(left, i)
				}
				return nil
			}
			some := series.Slice(first, end)
			recognise(l.bases, some, places[first:end])
			for i := first; reads && i < end; i++ {
				if places[i] == nowhere {
					left, strangers = append(slices.Grow(left, end-i), i), append(slices.Grow(strangers, end-i), some[i-first])
				}
			}
			entries = labelfile.AppendEntriesOf(make([]labelfile.Entry, 0, len(left)), strangers, func() {})
			return nil
		})
		for place, s := range slices.Backward(l.bases) {
			if len(entries) == 0 || l.passesOver(s) || failed[place].Load() {
				continue
			}
			l.yield()
			var read int64
			from := s.Reader()
			clashed, err := s.File().Find(from, entries, func(i int) { places[left[i]], read = int16(place), read+1 })
			found.read[place].Add(read)
			if from.Close(err); clashed || err != nil {
				found.clash.Store(true)
				failed[place].CompareAndSwap(false, err != nil)
			}
		}
		return err
	})
}

// remember notes anew which handles a base lists, if many of its live series had to be read: after a start, or once they were interned again.
func (l *located) remember(ctx context.Context, s *Stored, place, live int, series rows.Sequence) {
	const fewRead = 16 // one in so many
	if int(l.read[place].Load())*fewRead <= live || 2*int64(live) < s.File().Series() {
		return
	}
	handles := new(rows.HandleSet)
	for first, some := range rows.Steps(series, stepSeries) {
		pace.Yield(ctx)
		for i := range some {
			if int(l.places[first+i]) == place {
				handles.Add(some[i : i+1])
			}
		}
	}
	s.handles.Store(handles)
}
