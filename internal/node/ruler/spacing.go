package ruler

import (
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/node/query"
)

const (
	// maxSpacedSeries bounds those of a selector whose spacing is looked at.
	maxSpacedSeries = 1000
	// It takes fewestGaps between a series' rows to show an exact pace, and tellingGaps to show a rough one, or none.
	fewestGaps, tellingGaps = 3, 12
)

var errEnough = errors.New("enough series have been read")

// isUneven reports whether a selector's rows before an outage show that none of its series has a steady pace.
func (g *group) isUneven(ctx context.Context, b *backlog, s selector) (bool, error) {
	if uneven, known := b.uneven[s.text()]; known {
		return uneven, nil
	}
	req := query.Request{Tenant: g.Tenant, MinTime: b.began - lookback.Milliseconds(), MaxTime: b.began}
	for _, m := range s.matchers {
		req.Matchers = append(req.Matchers, labels.MustNewMatcher(m.Type, m.Name, m.Value)) // the parser has compiled it before
	}
	series, gaps, steady := 0, 0, false
	_, err := g.r.Reader.Stream(ctx, req, func(found query.Series) error {
		found.OnePerTime()
		if series, gaps, steady = series+1, max(gaps, len(found.Times)-1), isSteady(found.Times); steady || series == maxSpacedSeries {
			return errEnough
		}
		return nil
	})
	if err != nil && !errors.Is(err, errEnough) {
		return false, refused(err)
	}
	b.uneven[s.text()] = !steady && gaps >= tellingGaps
	return b.uneven[s.text()], nil
}

// isSteady reports whether two thirds of the gaps between some times are about the same. Few gaps must agree more closely.
func isSteady(times []int64) bool {
	var gaps []int64
	for i := 1; i < len(times); i++ {
		gaps = append(gaps, times[i]-times[i-1])
	}
	if len(gaps) < fewestGaps {
		return false
	}
	slices.Sort(gaps)
	usual := gaps[len(gaps)/2]
	slack := usual / 100
	if len(gaps) >= tellingGaps {
		slack = usual / 5
	}
	from, _ := slices.BinarySearch(gaps, usual-slack)
	to, _ := slices.BinarySearch(gaps, usual+slack+1)
	return to-from >= max(fewestGaps, (2*len(gaps)+2)/3)
}
