package query_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Two members are frozen. While the poll waits for them, the third fetches a closed day from its former keeper, which deletes its copy.
func TestAPartialAnswerHasRowsThatChangeHandsDuringItsPoll(t *testing.T) {
	play(t, func(s *story) {
		closed := s.save(scrape("up", 5, noon-day), s.b, s.c, s.d)
		s.a.Inherit(s.b)
		shelf := querytest.Shelf(extent.All, s.a, s.b, s.c)
		shelf.Former = append(shelf.Former, s.d.Self())
		s.Shelve(s.Nodes, today, shelf)
		s.b.Frozen, s.c.Frozen = true, true
		req := everything()
		req.Partial = true
		read := func() []string {
			result, err := s.e.Reader.Select(context.Background(), req)
			require.NoError(t, err)
			return spellResult(result)
		}
		require.Equal(t, s.saved, read(), "before the hand-over")

		s.rt.Go(func() {
			sched.Sleep(context.Background(), s.rt, time.Second)
			s.a.Commit(closed)
			s.d.Drop(extent.All, today)
		})
		during := read()
		require.Equal(t, s.saved, read(), "after the hand-over")
		require.Equal(t, s.saved, during, "a running node held these rows all along")
	})
}
