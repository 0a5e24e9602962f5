package scan

import (
	"context"
	"errors"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/labelindex"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// fillWait is how long a scan waits for its label indexes. Then it reads
	// without them, and they are filled for the next one.
	fillWait = 50 * time.Millisecond
	// coldWait takes its place if another replica can be read instead.
	coldWait = 3 * time.Millisecond
	// fewSeries can be indexed, or checked one by one, in about that time. For more,
	// a read that may go to another replica does not wait at all.
	fewSeries = 4096
	// fillTimeout ends a fill, and with it the pins on its parts.
	fillTimeout = time.Minute
	// maxFills is how many fills a node runs at once. A scan that finds no room starts none.
	maxFills = 4
	// fillWidth is how many blocks one fill reads at once. Inserting is serial, so more gains little.
	fillWidth = 3
)

var errIndexDropped = errors.New("the label index was dropped")

// errCold sends a read on to another replica while this one fills its label index.
var errCold = errors.New("the label index is being filled")

// Flushed lets the label indexes that follow a head take in its last series, so
// that they cover its parts without reading them. It is for store.Limits.Flushed.
func (r *Scanner) Flushed(day extent.Day, h store.HeadView) {
	for _, index := range r.labels.On(day) {
		if index.Follows(h.Head) {
			index.Follow(h.Head, h.Extent, math.MaxInt)
		}
	}
}

// fill adds sources to label indexes, in a task that may outlive the scan.
func (sc *scan) fill(ctx context.Context, behind []indexed) {
	if sc.fills.Add(1) > maxFills {
		sc.fills.Add(-1)
		return
	}
	sc.users.Add(1)
	done := make(chan struct{})
	sc.rt.Go(func() {
		ctx, cancel := sc.rt.WithTimeout(context.WithoutCancel(ctx), fillTimeout)
		defer cancel()
		for _, index := range behind {
			for _, src := range index.sources {
				index.Fill(src.extent, func() (whole bool) {
					_ = sched.Catch(sc.rt, func() error { // after a mistake, scans go without the index
						whole = sc.addSource(ctx, index.Index, src)
						return nil
					})
					return whole
				})
			}
			sc.labels.Keep(index.Index)
		}
		sc.release()
		sc.fills.Add(-1)
		close(done)
	})
	switch {
	case !sc.optional:
		sc.rt.Wait(ctx, done, fillWait)
	case !slices.ContainsFunc(behind, func(index indexed) bool { return manySeriesIn(index.sources) }):
		sc.rt.Wait(ctx, done, coldWait)
	}
}

// manySeriesIn reports whether the blocks that a scan of the sources would read have more than fewSeries.
func manySeriesIn(sources []*source) bool {
	var series int64
	for _, src := range sources {
		for blocks, err := range src.allBlocks() {
			if err != nil {
				break // the scan meets it too, and reports it
			}
			for _, b := range blocks {
				series += b.Series
			}
			if series > fewSeries {
				return true
			}
		}
	}
	return false
}

// allBlocks yields the blocks at the source's keys, whatever their times, some at a time.
func (src *source) allBlocks() iter.Seq2[[]part.Block, error] {
	return func(yield func([]part.Block, error) bool) {
		if src.reader == nil {
			return
		}
		for _, keys := range src.keys {
			for blocks, err := range src.reader.BlocksIn(keys) {
				if !yield(blocks, err) {
					return
				}
			}
		}
	}
}

// addSource reports whether it added every series of a source.
func (sc *scan) addSource(ctx context.Context, index *labelindex.Index, src *source) bool {
	if src.head != nil {
		return index.Follow(src.head, src.extent, math.MaxInt)
	}
	if src.reader == nil {
		return false
	}
	for blocks, err := range src.allBlocks() {
		if err != nil || sc.addBlocks(ctx, index, src, blocks) != nil {
			return false
		}
	}
	return true
}

func (sc *scan) addBlocks(ctx context.Context, index *labelindex.Index, src *source, blocks []part.Block) error {
	return sched.Each(sc.rt, len(blocks), min(fillWidth, sc.cfg.Workers), func(i int) error {
		if ctx.Err() != nil || !sc.labels.Keep(index) {
			return errIndexDropped
		}
		block, err := sc.openBlock(src, blocks[i], nil)
		if err != nil {
			return err // which the scan itself reports, if it needs the block
		}
		return index.AddBlock(block, src.keys.Hull())
	})
}
