package blocks

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"
)

// longestBlock is the most time that Prometheus, Thanos or Mimir compacts into one block.
const longestBlock = 31 * 24 * time.Hour

// check requires that a block's files, index, chunks and meta.json agree. A row that has been sent cannot be taken back, so this comes first.
func (r *reader) check(ctx context.Context) error {
	if err := checkSegments(filepath.Join(r.path, chunksDir)); err != nil {
		return err
	}
	// Thanos and Mimir upload no tombstones, and serve the rows under them.
	if r.meta.Stats.NumTombstones > 0 && r.stones.Total() == 0 && r.meta.Thanos.Source == "" {
		return fmt.Errorf("it lacks the tombstones that its %s counts", metaFile)
	}
	var distinct, repeated uint64
	err := r.eachSeries(ctx, func(s series) error {
		seen := map[chunks.ChunkRef]bool{}
		for _, meta := range s.chunks {
			count, err := r.checkChunk(meta)
			if err != nil {
				return fmt.Errorf("a chunk of %.200s: %w", s.own, err)
			}
			if seen[meta.Ref] {
				repeated += count
			} else {
				distinct += count
			}
			seen[meta.Ref] = true
		}
		return nil
	})
	if said := r.meta.Stats.NumSamples; err == nil && said != 0 && said != distinct && said != distinct+repeated {
		return fmt.Errorf("its chunks have %d rows, and its %s says %d", distinct, metaFile, said)
	}
	return err
}

// checkSegments requires that the files of chunks are numbered from 1. The library takes them by their place in the listing,
// so after a gap it would give one series the chunks of another.
func checkSegments(dir string) error {
	entries, err := os.ReadDir(dir)
	next := uint64(1)
	for _, e := range entries {
		if number, err := strconv.ParseUint(e.Name(), 10, 64); err == nil {
			if number != next {
				return fmt.Errorf("%s/%06d is missing", chunksDir, next)
			}
			next++
		}
	}
	return err
}

func (r *reader) checkChunk(meta chunks.Meta) (count uint64, _ error) {
	if meta.MinTime < r.meta.MinTime || meta.MaxTime >= r.meta.MaxTime {
		return 0, fmt.Errorf("it lies outside the times in %s", metaFile)
	}
	chunk, _, err := r.chunks.ChunkOrIterable(meta)
	if err != nil {
		return 0, err
	}
	it := chunk.Iterator(nil)
	for ; it.Next() != chunkenc.ValNone; count++ {
		if t := it.AtT(); t < meta.MinTime || t > meta.MaxTime {
			return 0, errors.New("it has other times than the index says")
		}
	}
	return count, it.Err()
}

// surelyOutside reports whether a block that says that it lies outside a range may be believed unread. meta.json has no checksum,
// so the time that excludes the block must be borne out: by a parent's, by being round, or by the block's other end.
func (b *block) surelyOutside(wanted interval) bool {
	limit, gap := b.meta.MaxTime, float64(wanted.Mint)-float64(b.meta.MinTime)
	if b.meta.MinTime > wanted.Maxt {
		limit, gap = b.meta.MinTime, float64(b.meta.MaxTime)-float64(wanted.Maxt)
	}
	return limit%tsdb.DefaultBlockDuration == 0 || gap > float64(longestBlock.Milliseconds()) ||
		slices.ContainsFunc(b.meta.Compaction.Parents, func(p tsdb.BlockDesc) bool { return p.MinTime == limit || p.MaxTime == limit })
}
