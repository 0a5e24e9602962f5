package engine

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/pairs"
)

// hasUnsaved reports whether a selector may match rows that no replica has.
func (c *Call) hasUnsaved(ctx context.Context, matchers []*labels.Matcher) bool {
	unsaved := query.UnsavedOf(c.origin)
	if len(unsaved) == 0 {
		return false
	}
	matches := c.MatcherOfAny(ctx, [][]*labels.Matcher{matchers})
	for series := range unsaved {
		if found, err := matches(series); found || err != nil {
			return true
		}
	}
	return false
}

// addUnsaved adds those rows to the saved ones of a selector.
func (c *Call) addUnsaved(ctx context.Context, req query.Request, matchers []*labels.Matcher, read []pairs.Series) ([]pairs.Series, error) {
	unsaved := query.UnsavedOf(c.origin)
	if len(unsaved) == 0 {
		return read, nil
	}
	places := make(map[string]int, len(read))
	for i, s := range read {
		places[s.Labels] = i
	}
	found, err := unsaved.Select(req.MinTime, req.MaxTime, c.MatcherOfAny(ctx, [][]*labels.Matcher{matchers}))
	for _, s := range found {
		if i, saved := places[s.Labels]; saved {
			s.Merge(read[i].Samples)
			read[i].Samples = &s.Samples
		} else if req.Subset.Has(s.Labels) {
			read = append(read, pairs.Series{Labels: s.Labels, Samples: &s.Samples})
		}
		s.OnePerTime()
	}
	return read, err
}
