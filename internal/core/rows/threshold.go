package rows

import (
	"errors"
	"math"
)

// ErrNaNThreshold is a histogram that PromQL cannot add to another: it would widen their zero buckets for ever to make them equal.
var ErrNaNThreshold = errors.New("the histogram's zero threshold is NaN")

// CheckZeroThreshold refuses what Prometheus's own validation lets through.
func (e Extra) CheckZeroThreshold() error {
	if e.Histogram != nil && math.IsNaN(e.Histogram.ZeroThreshold) || e.FloatHistogram != nil && math.IsNaN(e.FloatHistogram.ZeroThreshold) {
		return ErrNaNThreshold
	}
	return nil
}

// DecodeForQuery is DecodeExtra for PromQL. Earlier releases stored histograms that it cannot take.
func DecodeForQuery(extra string) (Extra, error) {
	e, err := DecodeExtra(extra)
	if err != nil {
		return e, err
	}
	return e, e.CheckZeroThreshold()
}
