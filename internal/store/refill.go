package store

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/extent"
	"github.com/corvane-telemetry/stemma/internal/sched"
)

// refillRows is how many rows Refill commits at once, after the first write.
const refillRows = 1 << 18

// Refill commits again whatever of want the kept log still has, and returns it.
// That saves the rows of a lost part when no peer can supply them.
func (s *Store) Refill(ctx context.Context, day extent.Day, want extent.Extent) (refilled extent.Extent, err error) {
	var replaying bool
	if s.locked(func() { replaying = s.replaying }); replaying {
		return refilled, nil // the log cannot be read by id yet, and waiting would hold up the caller
	}
	for !want.IsEmpty() {
		writes, err := s.ReadWrites(ctx, day, want, refillRows)
		if len(writes) == 0 {
			return refilled, err
		}
		commit := s.Append(writes)
		if !s.rt.Wait(ctx, commit.Done(), sched.Forever) {
			return refilled, ctx.Err()
		}
		if err := commit.Err(); err != nil {
			return refilled, err
		}
		got := make([]extent.Extent, len(writes))
		for i, w := range writes {
			got[i] = extent.OfWrite(w.Keys, w.ID)
		}
		refilled = refilled.Union(extent.UnionAll(got...))
		want = want.Subtract(refilled)
	}
	return refilled, nil
}
