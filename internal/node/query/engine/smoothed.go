package engine

import (
	"cmp"
	"context"
	"math"
	"sort"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/pairs"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// The engine smooths an instant selector over one series for all steps, and passes over stale markers as it does, so no series
// can be made for it that has each step's own join. Where there are twins, the steps are smoothed here, and the engine only looks them up.

// smoothingSteps is how many steps are smoothed between two charges.
const smoothingSteps = 256

// smooth gives a series a row for each step.
func (c *Call) smooth(ctx context.Context, turn *pace.Turn, u use, s *series, joined *pairs.Joined) error {
	var notes annotations.Annotations
	var cost query.Cost
	defer joined.Forget()
	s.samples = new(rows.Samples)
	showing := false
	for t, done := u.first, 1; t <= u.last; t, done = t+u.step, done+1 {
		window := joined.Around(t, t-u.width, t+u.ahead)
		window.Metric = s.labels
		f, h, found := u.smoothAt(window, t, &notes)
		switch extra := (rows.Extra{FloatHistogram: h}); {
		case found && h != nil:
			s.samples.Append(t, extra.Value(), rows.EncodeExtra(extra))
			cost.Bytes += 2 * int64(h.Size())
		case found:
			s.samples.Append(t, math.Float64bits(f), "")
			cost.Bytes += 2 * pointBytes // they are appended
		case showing:
			s.samples.Append(t, value.StaleNaN, "")
		}
		if showing = found; done%smoothingSteps == 0 || t+u.step > u.last {
			resume := turn.Pause(ctx)
			err := c.charge(cost)
			resume()
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			cost = query.Cost{}
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.notes.Merge(notes)
	return nil
}

// smoothAt returns a window's value at a time, with the engine's operations in the engine's order.
func (u use) smoothAt(window promql.Series, t int64, notes *annotations.Annotations) (_ float64, _ *histogram.FloatHistogram, found bool) {
	floats, histograms := window.Floats, window.Histograms
	name, place := window.Metric.Get(rows.MetricName), u.smoothed.PositionRange()
	if len(floats) > 0 && len(histograms) > 0 {
		notes.Add(annotations.NewMixedFloatsHistogramsWarning(name, place))
		return 0, nil, false
	}
	if i := sort.Search(len(floats), func(i int) bool { return floats[i].T > t }); i > 0 {
		before := floats[i-1]
		if before.T == t || i == len(floats) {
			return before.F, nil, true
		}
		return before.F + (floats[i].F-before.F)*float64(t-before.T)/float64(floats[i].T-before.T), nil, true
	}
	i := sort.Search(len(histograms), func(i int) bool { return histograms[i].T > t })
	if i == 0 {
		return 0, nil, false
	}
	before := histograms[i-1]
	if before.T == t || i == len(histograms) {
		return 0, before.H, true
	}
	h, share := histograms[i].H.Copy(), float64(t-before.T)/float64(histograms[i].T-before.T)
	if h.UsesCustomBuckets() != before.H.UsesCustomBuckets() {
		notes.Add(annotations.NewMixedExponentialCustomHistogramsWarning(name, place))
		return 0, nil, false
	}
	if gauge := h.CounterResetHint == histogram.GaugeType && before.H.CounterResetHint == histogram.GaugeType; !gauge && h.DetectReset(before.H) {
		return 0, h.Mul(share), true
	}
	_, _, reconciled, err := h.Sub(before.H)
	if reconciled {
		notes.Add(annotations.NewMismatchedCustomBucketsHistogramsInfo(place, annotations.HistogramSub))
	}
	if err == nil {
		if _, _, reconciled, err = h.Mul(share).Add(before.H); reconciled {
			notes.Add(annotations.NewMismatchedCustomBucketsHistogramsInfo(place, annotations.HistogramAdd))
		}
	}
	return 0, h, err == nil
}
