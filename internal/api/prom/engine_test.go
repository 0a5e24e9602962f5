package prom

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

func TestAQueryFromWithinTheNodeWaitsForARestoreButNotForRowsThatAreGivenUp(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	f.writeSample()
	for _, pending := range []bool{true, false} {
		rec := querytest.Record(extent.All, f.Nodes[:quorum.Replicas]...)
		rec.Losses = []quorum.Loss{{MaxTime: 60_000, Unrestored: &quorum.Unrestored{Pending: pending, Keys: extent.Ranges{extent.All}}}}
		f.Publish(f.Nodes, rec)
		for _, text := range []string{"load", "sum(count_over_time(load[1m]))"} {
			samples, warnings, err := f.api.engine.Instant(t.Context(), "t", text, time.Unix(0, 0))
			if pending {
				require.ErrorContains(t, err, "they are being restored")
				require.True(t, engine.MayPass(err))
				continue
			}
			require.NoError(t, err)
			require.Len(t, samples, 1)
			require.Len(t, warnings, 1)
		}
	}
}

func TestANodesOwnQueryPassesItsTenantsLimitOnSamples(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{Limits: func(string) engine.Limits { return engine.Limits{MaxSamples: 5} }})
	f.writeSample()
	const text = "max_over_time(timestamp(load)[1m:1s])"
	_, _, err := f.api.engine.Instant(t.Context(), "t", text, time.Unix(60, 0))
	require.ErrorContains(t, err, "5 samples")
	samples, _, err := f.api.engine.Instant(query.Unlimited(t.Context()), "t", text, time.Unix(60, 0))
	require.NoError(t, err)
	require.Len(t, samples, 1)
}
