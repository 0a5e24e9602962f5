package backup_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// backUpUnchecked makes a backup while no member can be asked.
func (c *cluster) backUpUnchecked() string {
	c.outline.Unconfirmed = "nobody answered"
	defer func() { c.outline.Unconfirmed = "" }()
	return c.mustBackUp()
}

// readsOfABackup returns how many reads a backup takes.
func (c *cluster) readsOfABackup() (reads int) {
	c.onRead = func() error { reads++; return nil }
	c.mustBackUp()
	return reads
}

func TestAKilledBackupResumesFromItsLastLook(t *testing.T) {
	play(t, func(s *scene) {
		source, reads := s.newCluster(threeDays...), 0
		ctx, kill := context.WithCancel(context.Background())
		defer kill()
		source.onRead = func() error {
			if reads++; reads == len(threeDays) {
				sched.Sleep(ctx, s.rt, time.Second)
				kill()
			}
			return ctx.Err()
		}
		_, err := backup.Create(ctx, source, s.place, func(int64) {})
		s.Error(err)
		s.Equal(1, source.readsOfABackup())
	})
}

func TestUncheckedFilesAreCopiedAgainAndThenExpire(t *testing.T) {
	play(t, func(s *scene) {
		source := s.newCluster(threeDays...)
		source.backUpUnchecked()
		s.Len(threeDays, source.readsOfABackup())
		s.Zero(source.readsOfABackup())

		source.outline.Horizon, source.outline.PurgeLine = firstDay+3, firstDay+3
		last := source.mustBackUp()
		s.NoError(s.expireToOne())
		left, err := s.place.Bucket.List(context.Background())
		s.NoError(err)
		for _, e := range left {
			s.True(strings.HasPrefix(e.Name, last) || strings.HasSuffix(e.Name, ".cluster"), e.Name)
		}
	})
}

func TestAFewSilentShardsLeaveNoFileUnchecked(t *testing.T) {
	play(t, func(s *scene) {
		source := s.newCluster(threeDays...)
		source.outline.AllPurges = true
		source.backUpUnchecked()
		s.Zero(source.readsOfABackup())
	})
}

func TestAnUncheckedFileKeepsItsRowsButFillsNoHole(t *testing.T) {
	play(t, func(s *scene) {
		source := s.newCluster(threeDays...)
		source.backUpUnchecked()
		source.lost = threeDays
		source.purge("acme", firstDay.End()) // so one file is replaced by a copy
		var made place.Summary
		for range 3 {
			var err error
			made, err = source.backUp()
			s.NoError(err)
			s.Len(made.Gaps, len(threeDays))
			s.EqualError(s.expireToOne(), "more was kept than was asked for: partial backups do not count, and too few are whole (0); see `stemma backup list`")
		}
		source.mustRestore(string(made.ID))
		s.Equal(threeDays, source.rows["other"])
		for _, day := range threeDays {
			s.True(source.held.On(day).Intersect(writeOf(day)).IsEmpty())
		}
	})
}

func TestAnUncheckedFileDoesNotStandForALaterBackupInAnotherCluster(t *testing.T) {
	play(t, func(s *scene) {
		source, target := s.newCluster(threeDays...), s.newCluster()
		target.mustRestore(source.backUpUnchecked())
		clear(target.rows)
		target.mustRestore(source.mustBackUp())
		s.Equal(everyRow, target.rows)
	})
}

func TestAnUncheckedFileThatIsLostIsMarkedAfterARollback(t *testing.T) {
	play(t, func(s *scene) {
		site, target := s.newCluster(firstDay), s.newCluster()
		site.backUpUnchecked()
		s.disk.Delete(placeDir, s.firstDaysFile())
		site.putBack()
		site.saved = nil
		target.mustRestore(site.mustBackUp())
		s.Equal(threeDays[:1], target.marked("acme"))
	})
}

// The blocks of the first read may have been erased by a purge that the site has lost by the next look.
func TestABackupTrustsNoLookAtASiteThatMayHaveBeenPutBack(t *testing.T) {
	play(t, func(s *scene) {
		source, reads := s.newCluster(firstDay), 0
		source.outline.Tenure = 1
		source.onRead = func() error {
			reads++
			source.outline.Tenure = 2
			return nil
		}
		made, err := source.backUp()
		s.NoError(err)
		s.Equal(place.Whole, made.State)
		s.Equal(2, reads)
	})
}

// doubting is a cluster whose node doubts the time, since its machine's clock has jumped ahead. The command runs there too.
type doubting struct {
	*cluster
	jump time.Duration
}

func (d doubting) Outline(ctx context.Context, req *backup.Inquiry) (*backup.Outline, error) {
	outline, err := d.cluster.Outline(ctx, req)
	outline.Now, outline.InDoubt = outline.Now-d.jump.Milliseconds(), true
	return outline, err
}

func TestABackupIsNotDatedByAClockThatHasJumped(t *testing.T) {
	play(t, func(s *scene) {
		const jump = 60 * 24 * time.Hour
		made, err := backup.Create(context.Background(), doubting{s.newCluster(firstDay), jump}, s.place, func(int64) {})
		s.NoError(err)
		s.WithinDuration(s.rt.Now().Add(-jump), made.Began, time.Minute)
	})
}
