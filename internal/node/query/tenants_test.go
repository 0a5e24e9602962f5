package query_test

import (
	"context"
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

func TestALostPartTroublesOnlyTheTenantsThatItHeld(t *testing.T) {
	play(t, func(s *story) {
		const unlucky, twin = "svc-5121", "svc-20830"
		require.Equal(t, rows.TenantRange(unlucky), rows.TenantRange(twin))
		up := func(name string) *rows.Series {
			return rows.NewSeries(name, rows.EncodeLabels(labels.FromStrings("__name__", "up")))
		}
		write := func(names ...string) []rows.Write {
			batch := &rows.Batch{}
			for _, name := range names {
				batch.Add(up(name), noon, math.Float64bits(1), "")
			}
			return s.Write(batch)
		}
		lost := write(unlucky)
		for _, n := range s.Nodes[:quorum.Replicas] {
			n.Flush()
			s.damage(n, up(unlucky).Key)
		}
		write(twin, tenant)
		ofUnlucky := everything()
		ofUnlucky.Tenant = unlucky
		othersAreWhole := func() {
			for _, name := range []string{twin, tenant} {
				req := everything()
				req.Tenant = name
				require.Len(t, s.whole(s.a, req), 1, name)
				require.Len(t, s.whole(s.d, req), 1, name)
			}
		}
		othersAreWhole()
		s.refused(s.a, ofUnlucky)

		rec := querytest.Record(extent.All, s.a, s.b, s.c)
		rec.Losses = []quorum.Loss{{
			Day: lost[0].Day, Extent: extent.OfWrite(extent.All, lost[0].ID), MinTime: noon, MaxTime: noon, Reason: "flood",
		}}
		s.Publish(s.Nodes, rec)
		othersAreWhole()
		result, err := s.a.Reader.Select(context.Background(), ofUnlucky)
		require.NoError(t, err)
		require.True(t, result.Gaps.List[0].Accepted)
		require.NotContains(t, result.Gaps.List[0].Cause, "flood", "the reason may name another tenant")
	})
}
