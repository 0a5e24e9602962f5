package engine

import (
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// iterator implements chunkenc.Iterator over samples with one value per time.
type iterator struct {
	rows.Samples
	labels labels.Labels
	hints  []histogram.CounterResetHint
	// at is the current sample, and first the earliest that is shown.
	at, first int
	// extra is the decoded form of encoded, the extra of the current sample.
	extra   rows.Extra
	encoded string
	err     error
}

func (it *iterator) Next() chunkenc.ValueType {
	it.at++
	return it.arrive()
}

// millis keeps go vet from taking Seek for a misspelt io.Seeker.
type millis = int64

func (it *iterator) Seek(t millis) chunkenc.ValueType {
	if it.at = max(it.at, it.first); it.at < it.Len() && it.Times[it.at] < t {
		skip, _ := slices.BinarySearch(it.Times[it.at:], t)
		it.at += skip
	}
	return it.arrive()
}

func (it *iterator) arrive() chunkenc.ValueType {
	if it.at >= it.Len() || it.err != nil {
		return chunkenc.ValNone
	}
	if len(it.Extras) == 0 {
		return chunkenc.ValFloat
	}
	if it.Extras[it.at] != it.encoded {
		it.encoded = it.Extras[it.at]
		if it.extra, it.err = rows.DecodeForQuery(it.encoded); it.err != nil {
			it.err = fmt.Errorf("%s at %d ms: %w", it.labels, it.AtT(), it.err)
		}
	}
	switch {
	case it.err != nil:
		return chunkenc.ValNone
	case it.extra.Histogram != nil:
		return chunkenc.ValHistogram
	case it.extra.FloatHistogram != nil:
		return chunkenc.ValFloatHistogram
	}
	return chunkenc.ValFloat
}

func (it *iterator) At() (int64, float64) { return it.AtT(), math.Float64frombits(it.Values[it.at]) }
func (it *iterator) AtT() int64           { return it.Times[it.at] }
func (it *iterator) AtST() int64          { return it.extra.Start }
func (it *iterator) Err() error           { return it.err }

func (it *iterator) AtHistogram(into *histogram.Histogram) (int64, *histogram.Histogram) {
	if into == nil {
		into = new(histogram.Histogram)
	}
	it.extra.Histogram.CopyTo(into)
	into.CounterResetHint = it.resetHint()
	return it.AtT(), into
}

func (it *iterator) AtFloatHistogram(into *histogram.FloatHistogram) (int64, *histogram.FloatHistogram) {
	into = asFloat(it.extra, into)
	into.CounterResetHint = it.resetHint()
	return it.AtT(), into
}

// resetHint returns what the current histogram says of a counter reset. Its sender's
// "no reset" spoke of the sample sent before it, which need not be the one stored
// before it, so that is worked out afresh from the stored neighbours.
func (it *iterator) resetHint() histogram.CounterResetHint {
	if it.hints != nil {
		return it.hints[it.at]
	}
	current := asFloat(it.extra, nil)
	if current.CounterResetHint == histogram.GaugeType {
		return histogram.GaugeType
	}
	if current.CounterResetHint == histogram.CounterReset || it.at == 0 || !rows.IsHistogram(it.Extras[it.at-1]) {
		return histogram.UnknownCounterReset
	}
	before, err := rows.DecodeForQuery(it.Extras[it.at-1])
	if err != nil {
		return histogram.UnknownCounterReset
	}
	previous := asFloat(before, nil)
	current.CounterResetHint = histogram.UnknownCounterReset
	alike := previous.CounterResetHint != histogram.GaugeType && !math.IsNaN(previous.Sum) &&
		previous.Schema == current.Schema && previous.ZeroThreshold == current.ZeroThreshold &&
		slices.Equal(previous.CustomValues, current.CustomValues)
	if alike && !current.DetectReset(previous) {
		return histogram.NotCounterReset
	}
	return histogram.UnknownCounterReset
}

// asFloat copies an extra's histogram, of either kind, into a histogram that may be nil.
func asFloat(extra rows.Extra, into *histogram.FloatHistogram) *histogram.FloatHistogram {
	if extra.Histogram != nil {
		return extra.Histogram.ToFloat(into)
	}
	if into == nil {
		into = new(histogram.FloatHistogram)
	}
	extra.FloatHistogram.CopyTo(into)
	return into
}
