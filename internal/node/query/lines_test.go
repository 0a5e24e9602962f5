package query_test

import (
	"context"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	tenants "github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

// playTwoDays has rows of yesterday only on a, and of today only on b, in pages of a few series. c is down.
func playTwoDays(t *testing.T, body func(*story)) {
	tell(t, querytest.Options{BlockBytes: 256, PageRows: 4}, func(s *story) {
		s.save(scrape("up", pods, noon-24*hour), s.a, s.c)
		s.save(scrape("up", pods, noon), s.b, s.c)
		s.c.Down = true
		s.SetHorizon(today - 1)
		body(s)
	})
}

// streamAcross reads everything through d, and makes a change after the first series.
func (s *story) streamAcross(change func()) (rows int, err error) {
	_, err = s.d.Reader.Stream(context.Background(), everything(), func(series query.Series) error {
		if rows == 0 {
			change()
		}
		rows += series.Len()
		return nil
	})
	return rows, err
}

func TestAReadKeepsTheHorizonWithWhichItBegan(t *testing.T) {
	playTwoDays(t, func(s *story) {
		rows, err := s.streamAcross(func() { s.SetHorizon(today) })
		require.NoError(t, err)
		require.Equal(t, 2*pods, rows)
		require.Len(t, s.whole(s.d, everything()), pods)
	})
}

func TestAReadFailsIfItsFirstDayIsPurged(t *testing.T) {
	playTwoDays(t, func(s *story) {
		_, err := s.streamAcross(func() {
			for _, n := range s.Nodes {
				require.NoError(t, n.Store.Expire(context.Background(), today))
			}
		})
		require.ErrorContains(t, err, "has purged some of the days")
	})
}

func TestAReadFailsIfItsTenantIsPurged(t *testing.T) {
	purged := tenants.Policies{Version: 1, List: []*tenants.Policy{{Name: tenant, Floor: noon, Purged: noon}}}
	for _, told := range []int{0, 3} { // a holder, or the node that asks
		playTwoDays(t, func(s *story) {
			_, err := s.streamAcross(func() { s.Nodes[told].SetPolicies(purged) })
			require.ErrorContains(t, err, "rows were purged during the query")
		})
	}
}

func TestTheSelectionsOfOneReadSeeTheSameRows(t *testing.T) {
	playTwoDays(t, func(s *story) {
		ctx := query.AsOneRead(context.Background())
		for _, change := range []func(){
			func() {},
			func() { s.SetHorizon(today) },
			func() {
				s.d.SetPolicies(tenants.Policies{Version: 1, List: []*tenants.Policy{{Name: tenant, Deletion: &tenants.Deletion{Stage: tenants.InGrace}}}})
			},
		} {
			change()
			result, err := s.d.Reader.Select(ctx, everything())
			require.NoError(t, err)
			require.Equal(t, s.saved, spellResult(result))
		}
	})
}

func TestAReadHearsOfALongerRetentionFromOneMember(t *testing.T) {
	for _, maxT := range []int64{noon - 24*hour, math.MaxInt64} {
		playTwoDays(t, func(s *story) {
			want := s.whole(s.d, only("up", 0, maxT))
			s.SetHorizon(today)
			s.a.OverhearLines(calendar.Lines{Time: noon, Horizon: today - 1, PurgeLine: extent.MinDay})
			require.Equal(t, want, s.whole(s.d, only("up", 0, maxT)))
		})
	}
}

func TestAReadFailsIfItHearsOfALongerRetentionTooLate(t *testing.T) {
	playTwoDays(t, func(s *story) {
		s.SetHorizon(today)
		_, err := s.streamAcross(func() { s.SetHorizon(today - 1) })
		require.ErrorContains(t, err, "changed during the query")
	})
}

func TestANodeWhoseHorizonHasBeenPurgedBeginsLater(t *testing.T) {
	playTwoDays(t, func(s *story) {
		for _, n := range []*querytest.Node{s.a, s.b} {
			n.OverhearLines(calendar.Lines{Time: noon, Horizon: today, PurgeLine: today})
			require.NoError(t, n.Store.Expire(context.Background(), today))
		}
		require.Len(t, s.whole(s.d, everything()), pods)
	})
}
