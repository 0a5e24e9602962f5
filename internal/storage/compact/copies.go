package compact

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// Two parts that are full of a long series may have the same rows, from a retry or a restore, and then fit in one.
// Only merging that series shows whether they do. So each is tried with the few that are nearest to it in time.

const (
	// maxPartners is how many later parts one is tried with.
	maxPartners = 3
	// leastOverlap is how much of the time that two parts span they must have in common.
	leastOverlap = 0.2
)

// errNoCopies means that two parts have too few rows in common to fit in one.
var errNoCopies = errors.New("the parts have too much of one series")

// likelyCopies returns pairs of parts to try, the likeliest first. No part is in two.
func (p policy) likelyCopies(parts []*candidate) (chosen [][]*candidate) {
	parts = slices.DeleteFunc(slices.Clone(parts), func(c *candidate) bool { return c.bytes <= p.maxSeriesBytes/2 || c.longest > p.maxSeriesBytes })
	slices.SortStableFunc(parts, func(a, b *candidate) int { return cmp.Compare(a.minTime, b.minTime) })
	var pairs [][]*candidate
	for i, a := range parts {
		partners := 0
		for _, b := range parts[i+1:] {
			if partners == maxPartners || b.minTime > a.maxTime {
				break
			}
			alike := min(a.bytes, b.bytes)*finalShare >= max(a.bytes, b.bytes) // or a few late rows would rewrite a large part
			if (!p.isFull(a) && !p.isFull(b)) || !alike || overlap(a, b) < leastOverlap || !slices.ContainsFunc(a.keys, b.keys.Overlaps) {
				continue
			}
			if partners++; !slices.Contains(a.apart, b.id) {
				pairs = append(pairs, []*candidate{a, b})
			}
		}
	}
	slices.SortStableFunc(pairs, func(x, y []*candidate) int { return cmp.Compare(overlap(y[0], y[1]), overlap(x[0], x[1])) })
	taken := map[*candidate]bool{}
	for _, pair := range pairs {
		if !taken[pair[0]] && !taken[pair[1]] {
			taken[pair[0]], taken[pair[1]] = true, true
			slices.SortStableFunc(pair, byFirstKey)
			chosen = append(chosen, pair)
		}
	}
	return chosen
}

// overlap returns the share of the time that two parts span which both have.
func overlap(a, b *candidate) float64 {
	return float64(min(a.maxTime, b.maxTime)-max(a.minTime, b.minTime)+1) / float64(max(a.maxTime, b.maxTime)-min(a.minTime, b.minTime)+1)
}

// tryLongSeries merges the series that may be too long, keeps nothing, and fails with errNoCopies if one is.
func (c *Compactor) tryLongSeries(ctx context.Context, sources []*source, maxBytes int64) error {
	steps, err := stepsFor(sources, extent.All)
	if err != nil {
		return err
	}
	w := part.NewWriter(io.Discard, c.cfg.Store.BlockBytes())
	for _, st := range steps {
		if st.from != nil || st.bytes <= maxBytes {
			continue
		}
		err := w.AddPieces(ctx, c.cfg.Runtime, 1, func(int) (*part.Piece, error) {
			piece, _, err := st.run(sources, w)
			if err == nil && piece.LongestBlock() > maxBytes {
				err = errNoCopies
			}
			return piece, err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
