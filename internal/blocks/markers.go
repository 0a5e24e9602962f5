package blocks

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/storage"
)

// lookback is how long a query sees a row that no stale marker ends.
const lookback = 5 * time.Minute

// preview reads a block out of its turn, at most once.
type preview struct {
	times   interval
	origins func() (origins, error)
}

// previews returns those of a tenant's blocks. Without --label none is needed, since the source joins what the import joins.
func (r *run) previews(ctx context.Context, blocks []*block) (all []preview) {
	if len(r.Labels) == 0 {
		return nil
	}
	for _, b := range blocks {
		unchanged := *b // its own turn hides some markers
		all = append(all, preview{b.times(), sync.OnceValues(func() (origins, error) {
			var c contents
			err := unchanged.read(ctx, r.Source, func(from *reader) (err error) {
				c, err = from.survey(ctx, from.times())
				return err
			})
			if err != nil {
				return nil, fmt.Errorf("with --label, its stale markers depend on %s; try again, or move that block away: %w", b.name(), err)
			}
			return c.origins, nil
		})})
	}
	return all
}

// bearingOn returns the previews whose rows a marker within some times could end.
func bearingOn(times interval, all []preview) (near []preview) {
	times.Mint -= lookback.Milliseconds()
	for _, p := range all {
		if overlap(p.times, times) {
			near = append(near, p)
		}
	}
	return near
}

// dropOvertakenMarkers leaves out each stale marker that would end another series, which is joined to its own.
func (b *block) dropOvertakenMarkers(c contents, near []preview) error {
	b.overtaken = map[storage.SeriesRef][]int64{}
	for id, own := range c.origins {
		for _, o := range own {
			for _, at := range o.markers {
				joined := slices.Clip(own)
				for _, p := range near {
					theirs, err := p.origins()
					if err != nil {
						return err
					}
					joined = append(joined, theirs[id]...)
				}
				if o.isOvertaken(at, joined) {
					b.overtaken[o.ref] = append(b.overtaken[o.ref], at)
					c.tally[id] = c.tally[id].plus(digest{-1, -identify(at, value.StaleNaN, nil)})
				}
			}
		}
	}
	return nil
}

// isOvertaken reports whether the latest row of some joined series, as of a time, is another's.
func (o origin) isOvertaken(at int64, joined []origin) bool {
	latest := origin{source: o.source, times: interval{Maxt: math.MinInt64}}
	for _, other := range joined {
		if other.times.Mint <= at && other.times.Maxt > latest.times.Maxt {
			latest = other
		}
	}
	return latest.source != o.source
}
