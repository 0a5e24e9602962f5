package engine

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

// Another engine wants series in the order of their labels, and replicas have them in that of their keys.
// So a selection that is too large for one batch is first listed and sorted, and then read some series at a time.

const (
	// A batch of several series takes at most batchBytes, and batchShare of the queries' memory, by its denominator.
	batchBytes, batchShare = 64 << 20, 8
	// crowdedShare divides that while the memory is nearly used up.
	crowdedShare = 16
	// firstBatchSeries and batchSeries are how many series the first batch has, and the most that any has.
	firstBatchSeries, batchSeries = 16, 1 << 16
)

var errBatchFull = errors.New("the batch is too large")

type listedSeries struct {
	labels labels.Labels
	key    extent.Key
}

// RawSeries returns the series of a selector, sorted by their labels, for another engine to evaluate.
// Each has one sample at a time, and no start timestamps. Twins are not joined.
func (c *Call) RawSeries(ctx context.Context, minT, maxT int64, matchers []*labels.Matcher) ([]storage.Series, error) {
	return c.readRaw(ctx, c.Request(minT, maxT), matchers)
}

func (c *Call) readRaw(ctx context.Context, req query.Request, matchers []*labels.Matcher) ([]storage.Series, error) {
	c.JoinTwins(false)
	var found selected
	if err := c.read(ctx, req, matchers, &found); err != nil {
		return nil, err
	}
	all := make([]storage.Series, len(found.series))
	for i := range all {
		found.series[i].call = c
		all[i] = startless{&found.series[i]}
	}
	return all, nil
}

// StreamRaw is RawSeries for a selection of any size. It holds all the labels, but only one batch of rows, and the limit on samples is for that.
func (c *Call) StreamRaw(ctx context.Context, minT, maxT int64, matchers []*labels.Matcher, each func(storage.Series) error) error {
	req, most := c.Request(minT, maxT), min(batchBytes, c.usage.maxBytes/batchShare)
	_, err := c.streamBatch(ctx, req, matchers, nil, most, each)
	if !errors.Is(err, errBatchFull) {
		return err
	}
	defer c.refundTo(c.add(query.Cost{}))
	left, err := c.listSeries(ctx, req, matchers)
	for count := firstBatchSeries; len(left) > 0 && err == nil; {
		batch := left[:min(count, len(left))]
		var bytes int64
		if bytes, err = c.streamBatch(ctx, req, matchers, batch, most, each); errors.Is(err, errBatchFull) {
			count, err = (len(batch)+3)/4, nil
		} else { // the next aims at half, since series differ
			count, left = int(min(1+int64(len(batch))*most/2/(bytes+1), batchSeries)), left[len(batch):]
		}
	}
	return err
}

// refundTo gives back all that the call has been charged since it had spent so much.
func (c *Call) refundTo(before query.Cost) {
	now := c.add(query.Cost{})
	c.add(query.Cost{Samples: before.Samples - now.Samples, Series: before.Series - now.Series, Bytes: before.Bytes - now.Bytes})
	c.usage.freed.Notify()
}

func (c *Call) listSeries(ctx context.Context, req query.Request, matchers []*labels.Matcher) (all []listedSeries, _ error) {
	req.LabelsOnly = true
	err := c.Stream(ctx, c.AtOnce, req, c.filters.Narrow(matchers), func(s query.Series) error {
		all = append(all, listedSeries{rows.DecodeLabels(s.Labels), s.Key})
		return nil
	})
	if err == nil {
		err = c.turn.Begin(ctx)
	}
	if err != nil {
		return nil, err
	}
	defer c.turn.End()
	slices.SortFunc(all, func(a, b listedSeries) int { return labels.Compare(a.labels, b.labels) })
	c.add(query.Cost{Series: -c.add(query.Cost{}).Series}) // or they would count again in their batches
	return all, nil
}

// streamBatch hands over some series that follow each other, or with none all, and returns the memory that they took.
// If fewer might fit, it fails with errBatchFull before the first.
func (c *Call) streamBatch(
	ctx context.Context, req query.Request, matchers []*labels.Matcher, batch []listedSeries, most int64, each func(storage.Series) error,
) (int64, error) {
	defer c.refundTo(c.add(query.Cost{}))
	var bytes atomic.Int64
	req.Charge = func(page query.Cost) error {
		limit := most
		if c.usage.rows.Spare() < 2*most { // a read that has begun to send cannot queue for memory, only be cut off
			limit /= crowdedShare
		}
		if bytes.Add(page.Bytes) > limit && len(batch) != 1 {
			return errBatchFull
		}
		return c.charge(page)
	}
	if len(batch) > 0 {
		keys := make([]extent.Key, len(batch))
		for i, s := range batch {
			keys[i] = s.key
		}
		req = req.Needing(keys)
	}
	found, err := c.readRaw(ctx, req, matchers)
	if errors.Is(err, errTooLarge) && len(batch) != 1 {
		return 0, errBatchFull
	} else if err != nil {
		return 0, err
	}
	for _, s := range found {
		if len(batch) > 0 && (labels.Compare(s.Labels(), batch[0].labels) < 0 || labels.Compare(s.Labels(), batch[len(batch)-1].labels) > 0) {
			continue
		}
		if err := each(s); err != nil {
			return 0, err
		}
	}
	return bytes.Load(), nil
}

// startless hides start timestamps, whose chunks only the latest clients can decode.
type startless struct{ storage.Series }

func (s startless) Iterator(chunkenc.Iterator) chunkenc.Iterator {
	return startlessIterator{s.Series.Iterator(nil)}
}

type startlessIterator struct{ chunkenc.Iterator }

func (startlessIterator) AtST() int64 { return 0 }
