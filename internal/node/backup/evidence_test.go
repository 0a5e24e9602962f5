package backup_test

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// These are things that look like evidence about missing rows, and are none.

// backUpWithAGap makes a backup that has a gap on the first day, which then heals.
func (c *cluster) backUpWithAGap() string {
	c.doubts = []query.Lack{{Gap: query.Gap{Shard: extent.All, MaxTime: firstDay.End(), Cause: "no member answered"}}}
	defer func() { c.doubts = nil }()
	return c.mustBackUp()
}

func TestAnUncheckedFileEndsNoGap(t *testing.T) {
	play(t, func(s *scene) {
		source, target := s.newCluster(), s.newCluster()
		target.mustRestore(source.backUpWithAGap())
		source.saved = threeDays
		target.mustRestore(source.backUpUnchecked())
		s.Equal(threeDays[:1], target.marked("acme"))
		target.mustRestore(source.mustBackUp())
		s.Empty(target.marked("acme"))
	})
}

func TestOnlyARestoreWithDeletedRowsEndsTheGapOfSuchARestore(t *testing.T) {
	play(t, func(s *scene) {
		source, target := s.newCluster(threeDays...), s.newCluster()
		withDeleted := func(id string) {
			req := backup.Request{Backup: id, MinTime: math.MinInt64, MaxTime: math.MaxInt64, IncludeDeleted: true}
			_, err := backup.Restore(t.Context(), s.place, target, req, func(int64) {})
			s.NoError(err)
		}
		withDeleted(source.backUpWithAGap())
		whole := source.mustBackUp()
		target.mustRestore(whole)
		s.Equal(threeDays[:1], target.marked("acme"))
		withDeleted(whole)
		s.Empty(target.marked("acme"))
	})
}

func TestAnotherClustersWritesEndNoMark(t *testing.T) {
	play(t, func(s *scene) {
		target := s.newCluster()
		target.beginRestore(s.newCluster(threeDays...).mustBackUp())
		s.place = s.anotherPlace()
		target.mustRestore(s.newCluster(threeDays...).mustBackUp())
		s.Equal(threeDays, target.marked("acme"))
	})
}

func TestWritesThatOnlyUnprovenMembersKnowAreMarked(t *testing.T) {
	play(t, func(s *scene) {
		site := s.newCluster(threeDays...)
		id := site.mustBackUp()
		site.onGive = refusing(threeDays[2])
		_, err := backup.Restore(t.Context(), s.place, unproven{site}, backup.Request{Backup: id, MaxTime: math.MaxInt64}, func(int64) {})
		s.Error(err)
		s.Contains(site.marked("acme"), threeDays[2])
	})
}

func TestControlNotesNoEndingOfAnotherTenure(t *testing.T) {
	req := wire.EndedGaps{Tenure: 1, Endings: quorum.Endings{{Gaps: "a/gaps"}}}
	require.Equal(t, req, req.ApplyTo(wire.EndedGaps{Tenure: 1}))
	require.Empty(t, req.ApplyTo(wire.EndedGaps{Tenure: 2}).Endings)
}

func TestTheMarksOfAWriteThatSpansDaysEndDayByDay(t *testing.T) {
	record, write := quorum.Record{Keys: extent.All}, writeOf(firstDay)
	for _, day := range threeDays {
		record.Mark(quorum.Loss{MinTime: day.Start(), MaxTime: day.End(), Unrestored: &quorum.Unrestored{Keys: write.Keys(), Writes: write}})
	}
	record.Lift(quorum.Restored{MaxTime: math.MaxInt64, Held: extent.ByDay{}.With(firstDay, write)})
	require.Equal(t, threeDays[1:], (&cluster{record: record}).marked("acme"))
}

func TestAPurgeThatOnlyAnUnfinishedBackupHasEndsNoMarkOfTheOlderFiles(t *testing.T) {
	play(t, func(s *scene) {
		c, elsewhere := s.newSite(), s.anotherPlace()
		backUp := func(to place.Place) error {
			sched.Sleep(t.Context(), s.rt, time.Second)
			_, err := backup.Create(t.Context(), c, to, func(int64) {})
			return err
		}
		// killed runs a command until it reaches a step, with so many files in the place.
		killed := func(at string, files int, run func(context.Context) error) {
			ctx, kill := context.WithCancel(t.Context())
			defer kill()
			c.before = func(step string) error {
				if step == at && len(s.disk.Files(placeDir)) >= files {
					kill()
				}
				return ctx.Err()
			}
			s.Error(run(ctx))
			c.before = func(string) error { return nil }
		}
		all, empty := backup.Request{MinTime: math.MinInt64, MaxTime: math.MaxInt64}, c.siteState
		c.save(firstDay, 0)
		s.NoError(backUp(s.place))
		saved := c.owed
		c.floors = []int64{(firstDay + 1).Start()}
		s.NoError(backUp(elsewhere))
		killed("survey", len(s.disk.Files(placeDir))+2, func(ctx context.Context) error {
			_, err := backup.Create(ctx, c, s.place, func(int64) {})
			return err
		})

		c.siteState, c.tenure = empty, 2
		s.NoError(backUp(s.place))
		killed("give", 0, func(ctx context.Context) error {
			_, err := backup.Restore(ctx, s.place, c, all, func(int64) {})
			return err
		})
		c.owed = saved
		s.Empty(c.silentlyLacks())
		_, err := backup.Restore(t.Context(), elsewhere, c, all, func(int64) {})
		s.NoError(err)
		s.Empty(c.silentlyLacks())

		_, err = backup.Restore(t.Context(), s.place, c, all, func(int64) {})
		s.NoError(err)
		s.Empty(c.marks())
		s.Empty(c.silentlyLacks())
	})
}
