package engine

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
)

// RawSeries returns the series of a selector, sorted by their labels, for another engine to evaluate.
// Each has one sample at a time, and no start timestamps. Twins are not joined.
func (c *Call) RawSeries(ctx context.Context, minT, maxT int64, matchers []*labels.Matcher) ([]storage.Series, error) {
	c.JoinTwins(false)
	var found selected
	if err := c.read(ctx, c.Request(minT, maxT), matchers, &found); err != nil {
		return nil, err
	}
	all := make([]storage.Series, len(found.series))
	for i := range all {
		found.series[i].call = c
		all[i] = startless{&found.series[i]}
	}
	return all, nil
}

// startless hides start timestamps, whose chunks only the latest clients can decode.
type startless struct{ storage.Series }

func (s startless) Iterator(chunkenc.Iterator) chunkenc.Iterator {
	return startlessIterator{s.Series.Iterator(nil)}
}

type startlessIterator struct{ chunkenc.Iterator }

func (startlessIterator) AtST() int64 { return 0 }
