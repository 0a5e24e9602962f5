package scan

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/storage/labelindex"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// filedWords is the use that a call for label names or values makes of label files.
type filedWords struct {
	*scan

	mu sync.Mutex
	// unsettled has, for each day, the sections whose words must be borne out by rows.
	unsettled map[extent.Day]*unsettled
}

type unsettled struct {
	*filedDay
	sections map[*labelfile.File][]labelfile.Section
}

// takeWordsFromFiles takes the words of every section that answers for itself. That is one whose rows
// are all in the time range, and all still held here: a write that was dropped leaves its labels in the file.
func (sc *scan) takeWordsFromFiles(ctx context.Context) *filedWords {
	w := &filedWords{scan: sc, unsettled: map[extent.Day]*unsettled{}}
	sc.eachFiledDay(ctx, func(d *filedDay) {
		held := sc.store.Held(d.keys.Hull(), d.day, d.day).On(d.day)
		rest := &unsettled{d, map[*labelfile.File][]labelfile.Section{}}
		ok := d.narrow(func(file *labelfile.File, from *labelindex.Reader) ([]extent.Key, error) {
			whole := held.Contains(file.Extent.ClipTo(d.keys))
			for _, s := range file.Sections {
				switch {
				case !d.keys.Overlaps(s.Keys) || !sc.sel.Overlaps(s.MinTime, s.MaxTime):
				case !whole || s.MinTime < sc.sel.MinTime || sc.sel.MaxTime < s.MaxTime:
					rest.sections[file] = append(rest.sections[file], s)
				default:
					if err := file.Words(from, s, w.wording(ctx, d), w.take); err != nil {
						return nil, err
					}
				}
			}
			return nil, nil
		})
		if ok && len(rest.sections) > 0 {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.unsettled[d.day] = rest
		}
	})
	return w
}

func (w *filedWords) wording(ctx context.Context, d *filedDay) labelfile.Wording {
	return labelfile.Wording{Selector: w.selector(ctx, d, true), Name: w.sel.Label, Found: w.foundWords.has}
}

func (w *filedWords) take(word string) bool {
	const wordBytes = 64 // in a map, and then in a page
	if !w.allowed.take((wordBytes + len(word)) / keyBytes) {
		return false
	}
	w.foundWords.add(map[string]struct{}{word: {}})
	return true
}

// chooseWitnesses narrows the sources of the unsettled sections, as Index.Witnesses does, and reports whether
// any is left to read. A day for which that fails is read whole, and needs no second turn.
func (w *filedWords) chooseWitnesses(ctx context.Context, all bool) (some bool) {
	days := slices.Sorted(maps.Keys(w.unsettled))
	failed := make([]bool, len(days))
	_ = sched.Each(w.rt, len(days), openWidth, func(i int) error {
		d := w.unsettled[days[i]]
		failed[i] = !d.narrow(func(file *labelfile.File, from *labelindex.Reader) (keys []extent.Key, err error) {
			for _, s := range d.sections[file] {
				more, err := file.Witnesses(from, s, w.wording(ctx, d.filedDay), all, w.allowed.take)
				if err != nil {
					return nil, err
				}
				keys = append(keys, more...)
			}
			return keys, nil
		})
		return nil
	})
	for i, day := range days {
		some = some || failed[i] || len(w.unsettled[day].sources[0].candidates) > 0
		if failed[i] {
			delete(w.unsettled, day)
		}
	}
	return some
}
