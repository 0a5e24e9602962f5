package blocks

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"runtime/debug"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/index"
	"github.com/prometheus/prometheus/tsdb/tombstones"
)

// reader reads a block's files.
type reader struct {
	*block
	path   string
	index  tsdb.IndexReader
	chunks tsdb.ChunkReader
	stones tombstones.Reader
}

// series is an entry of a block's index.
type series struct {
	ref storage.SeriesRef
	// own are its labels in the block, and labels those in the cluster.
	own, labels labels.Labels
	chunks      []chunks.Meta
	deleted     []stretch
}

// read opens the block for as long as use runs.
func (b *block) read(ctx context.Context, from Source, use func(*reader) error) error {
	return onDisk(ctx, from, b.dir, func(path string) (err error) {
		// The files are mapped, so a failed read is a fault. Damage can also take the library past a slice's end.
		defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
		defer func() {
			if cause := recover(); cause != nil {
				err = fmt.Errorf("its files cannot be read: %v", cause)
			}
		}()
		opened, err := tsdb.OpenBlock(nil, path, chunkenc.NewPool(), nil)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, opened.Close()) }()
		r := &reader{block: b, path: path}
		if r.index, err = opened.Index(); err != nil {
			return err
		}
		defer r.index.Close()
		if r.chunks, err = opened.Chunks(); err != nil {
			return err
		}
		defer r.chunks.Close()
		if r.stones, err = opened.Tombstones(); err != nil {
			return err
		}
		defer r.stones.Close()
		return use(r)
	})
}

func (r *reader) eachSeries(ctx context.Context, visit func(series) error) error {
	name, value := index.AllPostingsKey()
	all, err := r.index.Postings(ctx, name, value)
	if err != nil {
		return err
	}
	for all.Next() {
		s, err := r.series(all.At())
		if err != nil {
			return err
		}
		if err := cmp.Or(visit(s), ctx.Err()); err != nil {
			return err
		}
	}
	return all.Err()
}

func (r *reader) series(ref storage.SeriesRef) (s series, err error) {
	var own labels.ScratchBuilder
	if err := r.index.Series(ref, &own, &s.chunks); err != nil {
		return s, err
	}
	s.ref, s.own = ref, own.Labels()
	s.labels = r.labelling.apply(s.own)
	for _, at := range r.overtaken[ref] {
		s.deleted = append(s.deleted, stretch{interval: interval{Mint: at, Maxt: at}})
	}
	deleted, err := r.stones.Get(ref)
	for _, times := range deleted {
		s.deleted = append(s.deleted, stretch{interval: times})
	}
	return s, err
}

// eachRow visits a series' rows within a range, in order, but for those that are deleted or skipped. Of chunks that overlap, it visits each time once.
func (r *reader) eachRow(s series, within interval, skipped []stretch, visit func(chunkenc.ValueType, chunkenc.Iterator) error) error {
	var iterators []chunkenc.Iterator
	for _, meta := range s.chunks {
		if meta.OverlapsClosedInterval(within.Mint, within.Maxt) {
			chunk, _, err := r.chunks.ChunkOrIterable(meta)
			if err != nil {
				return err
			}
			iterators = append(iterators, chunk.Iterator(nil))
		}
	}
	if len(iterators) == 0 {
		return nil
	}
	isDeleted, isSkipped := picker(s.deleted), picker(skipped)
	it := storage.ChainSampleIteratorFromIterators(nil, iterators)
	for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
		if t := it.AtT(); !within.InBounds(t) || isDeleted(t) || isSkipped(t) {
			continue
		}
		if err := visit(kind, it); err != nil {
			return err
		}
	}
	return it.Err()
}

// interval has a first and a last time.
type interval = tombstones.Interval

func overlap(a, b interval) bool { return max(a.Mint, b.Mint) <= min(a.Maxt, b.Maxt) }

// stretch picks some of a series' rows within an interval.
type stretch struct {
	interval
	// but has a bit for each of those rows in turn, which is set if it is not picked.
	but *big.Int
	// passed counts the rows that have been asked about.
	passed int
}

// picks must be asked about each row in turn.
func (s *stretch) picks(t int64) bool {
	if !s.InBounds(t) {
		return false
	}
	s.passed++
	return s.but == nil || s.but.Bit(s.passed-1) == 0
}

// picker returns a function that reports whether any stretch picks a row. It must be asked about each in turn.
func picker(all []stretch) func(t int64) bool {
	all = slices.SortedFunc(slices.Values(all), func(a, b stretch) int { return cmp.Compare(a.Mint, b.Mint) })
	return func(t int64) (picked bool) {
		for len(all) > 0 && all[0].Maxt < t {
			all = all[1:]
		}
		for i := 0; i < len(all) && all[i].Mint <= t; i++ {
			picked = all[i].picks(t) || picked
		}
		return picked
	}
}
