package query

import (
	"context"
	"maps"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// Unsaved has rows that PromQL is to see beside the saved ones, by their series' encoded labels. Each series' are in order.
type Unsaved map[string]*rows.Samples

type unsavedKey struct{}

// WithUnsaved returns a context for queries that see some.
func WithUnsaved(ctx context.Context, u Unsaved) context.Context {
	return context.WithValue(ctx, unsavedKey{}, u)
}

// UnsavedOf returns a context's, or nil.
func UnsavedOf(ctx context.Context) Unsaved {
	u, _ := ctx.Value(unsavedKey{}).(Unsaved)
	return u
}

// Select returns copies of the rows between two times, of the series whose encoded labels match.
func (u Unsaved) Select(minT, maxT int64, matches func(string) (bool, error)) (found []Series, _ error) {
	for _, labels := range slices.Sorted(maps.Keys(u)) {
		if ok, err := matches(labels); err != nil {
			return nil, err
		} else if !ok {
			continue
		}
		s := Series{Series: &rows.Series{Labels: labels}, Samples: u[labels].Clone()}
		if s.Trim(minT, maxT); s.Len() > 0 {
			found = append(found, s)
		}
	}
	return found, nil
}
