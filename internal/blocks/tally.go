package blocks

import (
	"context"
	"encoding/binary"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

type seriesID = xxh3.Uint128

func idOf(set labels.Labels) seriesID { return xxh3.HashString128(rows.EncodeLabels(set)) }

// rowID is a hash of a row's time and value. It leaves out what differs between a block and a live write of the same
// row: the start, empty buckets, the hint of a reset, and whether a stale marker is a histogram.
type rowID uint64

// identify takes the bits of a float, or a histogram, which it changes.
func identify(t int64, bits uint64, h *histogram.FloatHistogram) rowID {
	if h != nil && value.IsStaleNaN(h.Sum) {
		bits = value.StaleNaN
	} else if h != nil {
		h.CounterResetHint = histogram.UnknownCounterReset
		bits = xxh3.HashString(rows.EncodeExtra(rows.Extra{FloatHistogram: h.Compact(0)}))
	}
	var both [16]byte
	binary.LittleEndian.PutUint64(both[:], uint64(t))
	binary.LittleEndian.PutUint64(both[8:], bits)
	return rowID(xxh3.Hash(both[:]))
}

func identifyRead(kind chunkenc.ValueType, it chunkenc.Iterator) rowID {
	if kind == chunkenc.ValFloat {
		t, v := it.At()
		return identify(t, math.Float64bits(v), nil)
	}
	t, h := it.AtFloatHistogram(new(histogram.FloatHistogram))
	return identify(t, 0, h)
}

func identifyExported(s *rows.Samples) ([]rowID, error) {
	ids := make([]rowID, s.Len())
	for i, t := range s.Times {
		extra, err := rows.DecodeExtra(s.Extra(i))
		if err != nil {
			return nil, err
		}
		if extra.Histogram != nil {
			extra.FloatHistogram = extra.Histogram.ToFloat(nil)
		}
		ids[i] = identify(t, s.Values[i], extra.FloatHistogram)
	}
	return ids, nil
}

// digest stands for a set of rows.
type digest struct {
	rows int64
	sum  rowID
}

func (d digest) plus(other digest) digest { return digest{d.rows + other.rows, d.sum + other.sum} }

// tally has the digest of each series.
type tally map[seriesID]digest

// matches reports whether each of its series has just the same rows in other.
func (t tally) matches(other tally) bool {
	for id, d := range t {
		if other[id] != d {
			return false
		}
	}
	return true
}

func (t tally) total() (all digest) {
	for id, d := range t {
		name := id.Bytes()
		all = all.plus(digest{d.rows, rowID(xxh3.HashSeed(name[:], uint64(d.sum)))})
	}
	return all
}

// inventory describes the rows of a block or of an export.
type inventory struct {
	tally
	// withExtras has the series with a histogram or a start. The rows of any other have only one form.
	withExtras map[seriesID]bool
	// partial says that the cluster has lost saved rows of that time.
	partial bool
}

func newInventory() inventory { return inventory{tally: tally{}, withExtras: map[seriesID]bool{}} }

// contents is what a block gives to an import.
type contents struct {
	inventory
	origins origins
}

// survey reads the rows within some times.
func (r *reader) survey(ctx context.Context, within interval) (contents, error) {
	c, server := contents{inventory: newInventory(), origins: origins{}}, idOf(r.labelling.source)
	return c, r.eachSeries(ctx, func(s series) error {
		var d digest
		var markers []int64
		var extras bool
		o := origin{source: [2]seriesID{idOf(s.own), server}, ref: s.ref, times: interval{Mint: math.MaxInt64}}
		err := r.eachRow(s, within, nil, func(kind chunkenc.ValueType, it chunkenc.Iterator) error {
			t, row := it.AtT(), identifyRead(kind, it)
			extras = extras || kind != chunkenc.ValFloat || it.AtST() != 0
			if d = d.plus(digest{1, row}); row == identify(t, value.StaleNaN, nil) {
				markers = append(markers, t)
			} else {
				o.times = interval{Mint: min(o.times.Mint, t), Maxt: t}
			}
			return nil
		})
		o.markers = append(o.markers, slices.DeleteFunc(markers, o.times.InBounds)...)
		if id := idOf(s.labels); d.rows > 0 {
			c.tally[id], c.origins[id] = c.tally[id].plus(d), append(c.origins[id], o)
			if extras {
				c.withExtras[id] = true
			}
		}
		return err
	})
}
