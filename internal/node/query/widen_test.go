package query_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestAPartialAnswerHasTheRowsOfSlowKeepers(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.b.Down, s.c.Down = true, true
		s.Intercept = func(n *querytest.Node, _ string) error {
			if slices.Contains(s.inner, n) {
				sched.Sleep(context.Background(), s.rt, 900*time.Millisecond)
			}
			return nil
		}
		require.Equal(t, s.saved, spellResult(s.refused(s.router, everything())))
	})
}

func TestAPartialAnswerSoonStopsWaitingForAFrozenKeeper(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.b.Down, s.c.Down = true, true
		req := everything()
		req.Partial = true
		took := func() time.Duration {
			began := s.rt.Uptime()
			result, err := s.router.Reader.Select(context.Background(), req)
			require.NoError(t, err)
			require.Equal(t, s.saved, spellResult(result))
			return s.rt.Uptime() - began
		}
		usual := took()
		s.inner[0].Frozen = true
		for range 3 {
			require.Less(t, took(), usual+3*time.Second)
		}
		require.Less(t, took(), usual+time.Second)
	})
}
