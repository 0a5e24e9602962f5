package pace_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simsched"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestCopiesTakeTurnsAndRestOnlyBesideRequests(t *testing.T) {
	const each = 100 * time.Millisecond
	for requests, want := range map[bool]time.Duration{false: each, true: 7 * each} {
		require.NoError(t, simsched.New(1).Run(func(p *simsched.Process) {
			budget := pace.New(pace.Config{Runtime: p, Processors: 4})
			sched.Sleep(t.Context(), p, time.Minute)
			if requests {
				budget.Queried()
			}
			ctx, began := budget.For(t.Context(), pace.Balance), p.Uptime()
			var copies pace.Copies
			require.NoError(t, sched.Each(p, 4, 4, func(int) error {
				return copies.Do(ctx, p, func() error {
					sched.Sleep(ctx, p, each)
					return nil
				})
			}))
			require.InDelta(t, want, p.Uptime()-began, float64(each/10))
		}))
	}
}
