package api

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// daysAtOnce is the most days that are saved within one timeout. Each is a write of its own, however few rows it has.
const daysAtOnce = 256

// writeByDays writes a batch one span of days after another. The first has had its turn and its checks, and each other has its own.
// It returns how many rows are certainly saved.
func (s *server) writeByDays(q *request, batch *rows.Batch) (saved int, _ error) {
	for i, span := range cutByDays(batch) {
		if i > 0 {
			q.endTurn()
			if err := s.insistOnTurn(q, span.Len()); err != nil {
				return saved, err
			}
			if err := cmp.Or(s.checkRevoked(q.Request), s.checkBatch(q, span)); err != nil {
				return saved, err
			}
		}
		if err := s.write(q.writeContext(), span); err != nil {
			return saved, err
		}
		saved += span.Len()
	}
	return saved, nil
}

// cutByDays returns the rows in spans of daysAtOnce, the oldest first.
func cutByDays(batch *rows.Batch) (spans []*rows.Batch) {
	if batch.Len() == 0 {
		return nil
	}
	minT, maxT := batch.Bounds()
	spanOf := func(t int64) extent.Day { return (extent.DayOf(t) - extent.DayOf(minT)) / daysAtOnce }
	if spanOf(maxT) == 0 {
		return []*rows.Batch{batch}
	}
	bySpan := map[extent.Day]*rows.Batch{}
	for i, t := range batch.Times {
		at := spanOf(t)
		if bySpan[at] == nil {
			bySpan[at] = rows.NewBatch(0)
		}
		bySpan[at].Add(batch.Series[i], t, batch.Values[i], batch.Extra(i))
	}
	for _, at := range slices.Sorted(maps.Keys(bySpan)) {
		spans = append(spans, bySpan[at])
	}
	return spans
}

// oldest returns the first time for which a tenant takes rows.
func (s *server) oldest(name string) int64 { return max(s.Horizon().Start(), s.Tenant(name).From()) }

// retentionStatus tells one who brings history how far back it may go, and which cluster it would go to.
// The tenure changes whenever that cluster may have been rolled back.
func (s *server) retentionStatus(w http.ResponseWriter, r *http.Request) {
	s.AwaitStart(r.Context())
	name := tenant.From(r.Context())
	err := s.checkDeleted(r.Context(), name)
	if cause := s.Serving(); cause != nil {
		err = unavailable("%v", cause)
	}
	if err != nil {
		denying(asFailure(err)).ServeHTTP(w, r)
		return
	}
	data := map[string]any{"cluster": fmt.Sprint(s.Cluster()), "tenure": fmt.Sprintf("%x", s.Tenure()), "tenant": name, "oldest_timestamp": s.oldest(name)}
	writeJSON(w, http.StatusOK, map[string]any{"status": "success", "data": data})
}
