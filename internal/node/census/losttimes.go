package census

import (
	"context"
	"math"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// LostTimes returns the times that the rows of accepted losses may have, and whether every other saved row has three copies.
func (t *Taker) LostTimes(ctx context.Context) (lost []extent.Period, accounted bool) {
	c := t.TakeRested(ctx)
	for _, r := range c.Table {
		for _, l := range r.ShownLosses(c.Horizon) {
			switch {
			case !l.Extent.IsEmpty():
				lost = append(lost, extent.Period{MinTime: l.Day.Start(), MaxTime: l.Day.End()})
			case l.IsMark() || l.IsLasting():
				lost = append(lost, l.Covers()...)
			default: // a doubt, whose times may be an operator's guess
				lost = append(lost, extent.Period{MinTime: math.MinInt64, MaxTime: math.MaxInt64})
			}
		}
	}
	return lost, c.ThreeCopies() && !c.hasHoles()
}
