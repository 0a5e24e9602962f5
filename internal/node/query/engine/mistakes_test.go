package engine

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestAPanicInsideTheEngineIsCounted(t *testing.T) {
	broken := &storage.MockQueryable{MockQuerier: &storage.MockQuerier{
		SelectMockFunction: func(bool, *storage.SelectHints, ...*labels.Matcher) storage.SeriesSet {
			return struct{ storage.SeriesSet }{}
		},
	}}
	q, err := New(Config{}).upstream(100).NewInstantQuery(t.Context(), broken, nil, "up", time.Unix(0, 0))
	require.NoError(t, err)
	before := sched.Mistakes()
	require.ErrorContains(t, q.Exec(t.Context()).Err, "nil pointer")
	require.Equal(t, before+1, sched.Mistakes())
}
