package shardload

import (
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

const (
	// weighGap is the least time between two weighings.
	weighGap = time.Second
	// A part with under 1/slightShare of the node's bytes is never opened, which bounds those that are.
	slightShare = 2048
	// maxSlices is how finely the bytes of an opened part are remembered.
	maxSlices = 64
)

// size is a shard's bytes, and their quantiles if they are heavy.
type size struct {
	bytes     int64
	quantiles []extent.Key
}

// slice is the bytes that a part has on some keys.
type slice struct {
	keys  extent.Range
	bytes int64
}

// scales divide the parts' bytes among shards. Bytes lie unevenly over keys: a tenant is 2^-32 of
// them, whatever its size. So a part that shards share is divided by its blocks, not by its range.
type scales struct {
	store *store.Store
	// opened has the slices of the parts that the last weighing needed them of, and kept those of this one.
	opened, kept map[lineage.PartID][]slice
}

func (s *scales) weigh(ctx context.Context, q question) map[extent.Range]size {
	snapshot := s.store.SnapshotParts(extent.All, extent.MinDay, extent.MaxDay)
	defer snapshot.Close()
	s.opened, s.kept = s.kept, map[lineage.PartID][]slice{}

	// spread calls add with each share of a part. It looks inside those that shards share, or that are in a chosen one.
	spread := func(chosen func(shard int) bool, add func(shard int, at spot)) {
		for _, day := range snapshot.Days {
			for _, p := range day.Parts {
				pieces, live := []slice{{p.Keys, p.Size}}, p.Extent.Hull()
				from, to := overlapping(q.shards, p.Keys)
				if from < to && p.Size >= q.bytes/slightShare && (live != p.Keys || !q.shards[from].Covers(p.Keys) || chosen(from)) {
					pieces = s.slicesOf(ctx, p, pieces)
				}
				for _, piece := range pieces {
					if keys, ok := piece.keys.Intersect(live); ok {
						share(q.shards, keys, piece.bytes, add)
					}
				}
			}
		}
	}

	sizes := make([]size, len(q.shards))
	spread(func(int) bool { return false }, func(shard int, at spot) { sizes[shard].bytes += at.amount })
	heavy := make([]bool, len(sizes))
	for i, size := range sizes {
		times, _ := q.heavy.Times(placement.Load{Bytes: size.bytes})
		heavy[i] = times > 1
	}
	spots := make([][]spot, len(sizes))
	if slices.Contains(heavy, true) {
		spread(func(shard int) bool { return heavy[shard] }, func(shard int, at spot) {
			if heavy[shard] {
				spots[shard] = append(spots[shard], at)
			}
		})
	}
	byKeys := make(map[extent.Range]size, len(sizes))
	for i, size := range sizes {
		if heavy[i] {
			size.quantiles = quantilesOf(spots[i])
		}
		byKeys[q.shards[i]] = size
	}
	return byKeys
}

// share divides bytes equally among the shards that their keys overlap.
func share(shards []extent.Range, keys extent.Range, bytes int64, add func(shard int, at spot)) {
	from, to := overlapping(shards, keys)
	for i := from; i < to; i++ {
		both, _ := keys.Intersect(shards[i])
		add(i, spot{both.First, bytes / int64(to-from)})
	}
}

// overlapping returns the sorted shards, from from to to-1, that overlap keys.
func overlapping(shards []extent.Range, keys extent.Range) (from, to int) {
	from, _ = slices.BinarySearchFunc(shards, keys.First, func(r extent.Range, k extent.Key) int { return r.Last.Compare(k) })
	for to = from; to < len(shards) && shards[to].Overlaps(keys); {
		to++
	}
	return from, to
}

// slicesOf returns a part's bytes by runs of blocks, or whole if it cannot be read. That is for the scrubber to act on.
func (s *scales) slicesOf(ctx context.Context, p *store.Part, whole []slice) []slice {
	pieces := s.kept[p.ID]
	if pieces == nil {
		pieces = s.opened[p.ID]
	}
	if pieces == nil {
		reader, err := p.Reader(ctx)
		if err != nil {
			return whole
		}
		pieces = sliceBlocks(reader.Footer().Blocks)
	}
	s.kept[p.ID] = pieces
	return pieces
}

func sliceBlocks(blocks []part.Block) (pieces []slice) {
	for run := range slices.Chunk(blocks, len(blocks)/maxSlices+1) {
		pieces = append(pieces, slice{part.KeysOf(run), part.Bytes(run)})
	}
	return pieces
}
