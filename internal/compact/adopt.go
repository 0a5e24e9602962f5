package compact

import (
	"context"
	"math"

	"github.com/corvane-telemetry/stemma/internal/lineage"
	"github.com/corvane-telemetry/stemma/internal/part"
	"github.com/corvane-telemetry/stemma/internal/store"
)

// Adopt copies the leader's merged parts to a follower, with their claims, in
// place of the follower's own merges. It returns the bytes copied.
func Adopt(ctx context.Context, leader, follower *store.Store) (copied int64, err error) {
	for _, merged := range leader.Parts() {
		if merged.Kind != lineage.Merge {
			continue
		}
		offer, err := leader.Offer(ctx, merged.Day, merged.Extent, math.MaxInt64)
		if err != nil {
			return copied, err
		}
		for _, p := range offer.Parts {
			raw := make([]byte, part.Bytes(p.Blocks))
			if err := leader.ReadBlocks(ctx, merged.Day, p.Info.ID, p.Blocks, raw); err != nil {
				return copied, err
			}
			slice := store.Slice{Source: p, Raw: raw, Chain: offer.Chain, Times: offer.Times, Supersedes: true}
			if err := follower.Install(ctx, slice); err != nil {
				return copied, err
			}
			copied += int64(len(raw))
		}
	}
	return copied, nil
}
