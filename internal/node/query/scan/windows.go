package scan

import (
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// Windows are the times that a range query looks at: the Width milliseconds up to and
// including each of its steps. The steps begin at Start, and go on to the end of the selection.
type Windows struct {
	_                  struct{} `cbor:",toarray"`
	Start, Step, Width int64
}

// SparseWindows returns the windows, or nil if so few rows lie between them that skipping those would gain nothing.
func SparseWindows(start, step, width int64) *Windows {
	if w := (&Windows{Start: start, Step: step, Width: width}); w.sparse() {
		return w
	}
	return nil
}

func (w *Windows) sparse() bool { return w != nil && w.Width > 0 && w.Width <= w.Step/2 }

// endAfter returns the first step that is not before t.
func (w *Windows) endAfter(t int64) int64 {
	return w.Start + (max(t, w.Start)-w.Start+w.Step-1)/w.Step*w.Step
}

// touch reports whether any of the given times is in a window.
func (w *Windows) touch(minT, maxT int64) bool { return !w.sparse() || w.endAfter(minT)-w.Width < maxT }

// thin drops the rows that are in no window. The row before a native
// histogram stays, since it shows whether that one is a counter reset.
func (w *Windows) thin(s *rows.Samples) {
	if !w.sparse() {
		return
	}
	kept := 0
	for next := 0; next < s.Len(); {
		end := w.endAfter(s.Times[next])
		from := firstAfter(s.Times, next, end-w.Width)
		to := firstAfter(s.Times, from, end)
		if next < from && from < to && rows.IsHistogram(s.Extra(from)) {
			from--
		}
		copy(s.Times[kept:], s.Times[from:to])
		copy(s.Values[kept:], s.Values[from:to])
		if len(s.Extras) > 0 {
			copy(s.Extras[kept:], s.Extras[from:to])
		}
		kept, next = kept+to-from, max(to, next+1)
	}
	s.Times, s.Values, s.Extras = s.Times[:kept], s.Values[:kept], s.Extras[:min(kept, len(s.Extras))]
}

// firstAfter returns the index of the first time after t, looking from an index on.
func firstAfter(times []int64, from int, t int64) int {
	const stride = 16
	for from+stride < len(times) && times[from+stride] <= t {
		from += stride
	}
	for from < len(times) && times[from] <= t {
		from++
	}
	return from
}
