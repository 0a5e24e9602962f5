package usage

import (
	"context"
	"errors"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// flightWait is how long a count waits for writes that may be on their way to its node.
const flightWait = 250 * time.Millisecond

var errLacksRows = errors.New("it lacks some recent rows; see `stemma status`")

// owed returns the writes that a whole count must read, once this node holds them. It asks the members, as a query does.
func (c *Counter) owed(ctx context.Context, keys extent.Ranges, from int64) (extent.ByDay, error) {
	held := func() extent.ByDay {
		return c.store.Held(keys.Hull(), extent.DayOf(from), extent.LastingDay-1).ClipTo(keys)
	}
	var pieces []extent.Range
	for _, rec := range c.peers.View.Shards(keys.Hull()) {
		pieces = append(pieces, keys.Intersect(extent.Ranges{rec.Keys})...)
	}
	if len(keys.Subtract(extent.RangesOf(pieces...))) > 0 {
		return nil, errors.New("it has not learnt the shards from control")
	}
	rt, had, lacking := c.peers.Runtime, held(), make([]extent.ByDay, len(pieces))
	err := sched.Each(rt, len(pieces), len(pieces), func(i int) (err error) {
		lacking[i], err = c.lacking(ctx, pieces[i], from, had)
		return err
	})
	if err != nil {
		return nil, err
	}
	awaited := extent.UnionByDay(lacking...)
	for deadline := rt.Uptime() + flightWait; len(awaited.Subtract(held())) > 0; {
		if rt.Uptime() >= deadline || !sched.Sleep(ctx, rt, flightWait/25) {
			return nil, errLacksRows
		}
	}
	return extent.UnionByDay(had, awaited), nil
}

// lacking returns the writes of one shard, beyond some, that may have saved rows from a time on. It fails if the members cannot tell.
func (c *Counter) lacking(ctx context.Context, keys extent.Range, from int64, had extent.ByDay) (lacking extent.ByDay, _ error) {
	needs, err := c.reader.Needs(ctx, keys, extent.DayOf(from), had)
	if err != nil {
		return nil, err
	}
	for _, gap := range needs.Gaps {
		if gap.MaxTime >= from && extent.DayOf(gap.MinTime) < extent.LastingDay {
			return nil, errors.New(gap.String())
		}
	}
	for _, need := range needs.Cells {
		if need.Day < extent.LastingDay && need.Periods.Overlaps(extent.Periods{{MinTime: from, MaxTime: need.Day.End()}}) {
			lacking = extent.UnionByDay(lacking, extent.ByDay{}.With(need.Day, need.Extent.Subtract(need.Accepted)))
		}
	}
	return lacking, nil
}
