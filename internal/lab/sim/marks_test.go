package sim_test

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// markDoomed does what a restore of the doomed tenant from another cluster does first.
func (s *story) markDoomed(via *sim.Host) {
	now := s.World.Now().UnixMilli()
	pending := &quorum.Unrestored{Restore: quorum.Restore{Source: 1, Backup: "1", Tenant: sim.Doomed}, Pending: true, Keys: extent.Ranges{extent.All}}
	req := &wire.MarkRequest{Add: []quorum.Loss{{MinTime: now - oneDay.Milliseconds(), MaxTime: now, Unrestored: pending}}}
	_, err := via.Backups().Mark(context.Background(), req)
	s.NoError(err)
}

func (s *story) isMarked(via *sim.Host, tenant string) (marked bool) {
	s.NoError(via.Do(func(ctx context.Context, n *node.Node) error {
		answer, err := n.Reader.Select(ctx, query.Request{Tenant: tenant, MaxTime: math.MaxInt64})
		marked = !answer.Gaps.IsEmpty()
		return err
	}))
	return marked
}

func TestAMarkReachesEveryQueryBeforeARestoreGoesOn(t *testing.T) {
	playTenants(t, func(s *story) {
		via := s.outsiders()[0]
		for _, h := range []*sim.Host{s.a, s.b, s.c} {
			s.keepFromControl(h)
		}
		s.markDoomed(via)
		s.cut(via, s.a, s.b, s.c)
		s.True(s.isMarked(s.a, sim.Doomed))
		s.False(s.isMarked(s.a, sim.Namesake))
		s.heal()
		_, err := backup.Abandon(context.Background(), via.Backups(), "", false)
		s.NoError(err)
	}, nodes(4), patientControl)
}

func TestAMarkOutlivesControlsDataUntilItsRestoreIsAbandoned(t *testing.T) {
	playTenants(t, func(s *story) {
		s.markDoomed(s.a)
		s.backUp(s.a, s.NewPlace(), place.Partial)
		s.loseControl()
		s.awaitRebuilt(s.a)
		s.Converge()
		s.True(s.isMarked(s.b, sim.Doomed))
		ended, err := backup.Abandon(context.Background(), s.a.Backups(), sim.Doomed, false)
		s.NoError(err)
		s.Positive(ended.Shards)
		s.False(s.isMarked(s.b, sim.Doomed))
		s.backUp(s.a, s.NewPlace(), place.Whole)
	})
}

func TestAMarkOfHiddenDaysWaitsForALongerRetention(t *testing.T) {
	play(t, func(s *story) {
		s.retain(7 * oneDay)
		old := extent.DayOf(s.World.Now().Add(-40 * oneDay).UnixMilli())
		leftOut := &quorum.Unrestored{Restore: quorum.Restore{Source: 1, Backup: "1"}, Keys: extent.Ranges{extent.All}}
		req := &wire.MarkRequest{Add: []quorum.Loss{{MinTime: old.Start(), MaxTime: old.End(), Unrestored: leftOut}}}
		_, err := s.a.Backups().Mark(context.Background(), req)
		s.NoError(err)
		s.Sleep(5 * time.Minute)
		s.LessOrEqual(s.a.Node.View.PurgeLine(), old, "the day can no longer be restored")
		s.False(s.isMarked(s.a, sim.Doomed))
		s.Zero(s.Status(s.a).Losses)

		s.retain(90 * oneDay)
		s.True(s.isMarked(s.a, sim.Doomed))
		s.NotEmpty(s.Holes(s.a).Accepted)
		req = &wire.MarkRequest{Lift: []quorum.Restored{{Restore: leftOut.Restore, MinTime: old.Start(), MaxTime: old.End()}}}
		_, err = s.a.Backups().Mark(context.Background(), req)
		s.NoError(err)
		s.False(s.isMarked(s.a, sim.Doomed))
	}, oneControl, hastyPurge)
}

func TestABackupsGapsAreMarkedInASiteThatHasForgottenThem(t *testing.T) {
	play(t, func(s *story) { s.restoreAfterAGap(true) })
}

func TestABackupsGapsAreNotMarkedInASiteThatHasOnlyRestarted(t *testing.T) {
	play(t, func(s *story) { s.restoreAfterAGap(false) })
}

func (s *story) restoreAfterAGap(forgets bool) {
	ctx, at := context.Background(), s.NewPlace()
	s.save(s.a)
	s.backUp(s.a, at, place.Whole)
	putBack := s.CopySite()
	s.Sleep(time.Minute)
	s.cut(s.c, s.a, s.b)
	partial := s.backUp(s.c, at, place.Partial)
	s.heal()
	if forgets {
		putBack()
	} else {
		s.CopySite() // all of control restarts
	}
	s.Sleep(time.Minute)
	s.Equal(forgets, len(s.backUp(s.a, at, place.Whole).Earlier) > 0)
	everything := backup.Request{Backup: string(partial.ID), MinTime: math.MinInt64, MaxTime: math.MaxInt64}
	_, err := backup.Restore(ctx, at, s.a.Backups(), everything, func(int64) {})
	s.NoError(err)
	s.Equal(forgets, s.Table().At(s.Series[0].Key).MarksAnswers())

	_, err = backup.Abandon(ctx, s.a.Backups(), "", true)
	s.NoError(err)
	s.False(s.Table().At(s.Series[0].Key).MarksAnswers())
	s.Empty(s.backUp(s.a, at, place.Whole).Earlier)
}

func TestARestoreFillsTheHoleOfAHiddenDay(t *testing.T) {
	play(t, func(s *story) {
		at, old := s.NewPlace(), s.saveAged(40*oneDay)
		s.Sleep(time.Hour) // so that no log has the rows
		s.backUp(s.a, at, place.Whole)
		s.retain(7 * oneDay)
		s.backUp(s.a, at, place.Whole)
		s.loseEveryPart()
		s.Sleep(time.Minute)
		report, err := s.Restore(s.a, at)
		s.NoError(err)
		s.Contains(report.Days, old)
		s.Positive(report.Bytes)
		s.retain(90 * oneDay)
		s.whole(s.a)
	}, oneControl)
}
