package backup_test

import (
	"bytes"
	"context"
	"math"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func (c *cluster) purge(tenant string, before int64) {
	c.outline.Purges = []place.Cut{{Tenant: tenant, Before: before}}
	c.outline.Cuts = c.outline.Purges
}

// allRowsOf returns the days of each tenant's rows in a backup, deleted or not.
func (s *scene) allRowsOf(id string) map[string][]extent.Day {
	target := s.newCluster()
	req := backup.Request{Backup: id, MinTime: math.MinInt64, MaxTime: math.MaxInt64, IncludeDeleted: true}
	restored, err := backup.Restore(context.Background(), s.place, target, req, func(int64) {})
	s.NoError(err)
	s.Equal(place.Whole, restored.Backup.State)
	return target.rows
}

// filesWith counts the place's files that have a row of a tenant, whether or not a backup lists them.
func (s *scene) filesWith(tenant string) (files int) {
	for _, f := range s.disk.Files(placeDir) {
		if !strings.HasSuffix(f.Name, ".rows") {
			continue
		}
		object, err := s.place.Bucket.Open(context.Background(), f.Name)
		s.NoError(err)
		content := make([]byte, f.Size)
		_, err = object.ReadAt(content, 0)
		s.NoError(err)
		s.NoError(object.Close())
		r, err := part.Open(f.Name, bytes.NewReader(content), f.Size, nil)
		s.NoError(err)
		for contents, err := range r.Scan(r.Footer().Blocks) {
			s.NoError(err)
			all, err := contents.AllSeries()
			s.NoError(err)
			for _, series := range all {
				if series.Tenant == tenant {
					files++
				}
			}
		}
	}
	return files
}

func TestPurgedRowsExpireWithTheLastBackupFromBeforeThePurge(t *testing.T) {
	play(t, func(s *scene) {
		source := s.newCluster(threeDays...)
		before := source.mustBackUp()
		source.outline.Cuts = []place.Cut{{Tenant: "acme", Before: math.MaxInt64}}
		s.Equal(threeDays, s.allRowsOf(source.mustBackUp())["acme"], "a deletion that can be undone erases nothing")

		source.lost = threeDays // the place has the only copy
		source.purge("acme", (firstDay + 2).Start())
		left := map[string][]extent.Day{"acme": threeDays[2:], "other": threeDays}
		s.Equal(left, s.allRowsOf(source.mustBackUp()))
		next, err := source.backUp()
		s.NoError(err)
		s.Zero(next.Copied, "a file is replaced once")
		s.Equal(map[string][]extent.Day{"acme": threeDays, "other": threeDays}, s.allRowsOf(before))

		_, err = s.place.Expire(context.Background(), place.Policy{Keep: 2})
		s.NoError(err)
		s.Equal(1, s.filesWith("acme"))
		s.Equal(3, s.filesWith("other"))
		s.Equal(left, s.allRowsOf(string(next.ID)))
	})
}

// loseAll has the cluster lose its rows, and an operator accept that.
func (c *cluster) loseAll() {
	c.saved, c.doubts = nil, []query.Lack{{Gap: query.Gap{Shard: extent.All, MinTime: firstDay.Start(), MaxTime: threeDays[2].End(), Accepted: true}}}
}

// The reads of files of rows fail from each in turn on, while the place has the only copy.
func TestAFileThatCannotBeReadAfterAPurgeIsKept(t *testing.T) {
	for good, more := 0, true; more; good++ {
		play(t, func(s *scene) {
			source, reads := s.newCluster(threeDays...), 0
			source.mustBackUp()
			source.loseAll()
			source.purge("acme", (firstDay + 2).Start())
			s.disk.SetHook(func(op simdisk.Op) error {
				if op.Kind == simdisk.Read && strings.HasSuffix(op.Name, ".rows") {
					if reads++; reads > good {
						return syscall.EIO
					}
				}
				return nil
			})
			made, err := source.backUp()
			s.disk.SetHook(nil)
			s.NoError(err)
			more = reads > good
			s.Equal(more, made.Unerased > 0)
			_, err = s.place.Expire(context.Background(), place.Policy{Keep: 1})
			s.NoError(err)
			s.Equal(threeDays, s.allRowsOf(string(made.ID))["other"])
			s.Equal(map[string][]extent.Day{"acme": threeDays[2:], "other": threeDays}, s.allRowsOf(source.mustBackUp()))
		})
	}
}

func TestADamagedFileWithPurgedRowsIsCopiedAgainAtOnce(t *testing.T) {
	play(t, func(s *scene) {
		source := s.newCluster(threeDays...)
		source.mustBackUp()
		for _, f := range s.disk.Files(placeDir) {
			if strings.Contains(f.Name, "_"+firstDay.String()) {
				s.disk.Flip(placeDir, f.Name, 9)
			}
		}
		source.purge("acme", (firstDay + 3).Start())
		made, err := source.backUp()
		s.NoError(err)
		s.Equal(place.Whole, made.State)
		s.Zero(made.Unerased)
		s.Equal(map[string][]extent.Day{"other": threeDays}, s.allRowsOf(string(made.ID)))
		all, err := s.place.List(context.Background())
		s.NoError(err)
		s.Equal(place.Damaged, all.Backups[0].State)
	})
}

func TestAPurgeThatIsDecidedDoesNotOvertakeABackup(t *testing.T) {
	for _, coming := range [][]place.Cut{upDeleted(), {{Tenant: "acme", Before: (firstDay + 1).Start()}}} {
		play(t, func(s *scene) {
			source := s.newCluster(threeDays...)
			source.outline.Cuts, source.outline.Coming = coming, coming
			made, err := source.backUp()
			s.NoError(err)
			s.Empty(made.Gaps)
			s.Equal(map[string][]extent.Day{"acme": threeDays[1:], "other": threeDays}, s.allRowsOf(string(made.ID)))
		})
	}
}

func TestABackupThatAPurgeOvertakesBeginsAgain(t *testing.T) {
	play(t, func(s *scene) {
		source, reads := s.newCluster(threeDays...), 0
		var purged time.Time
		source.onRead = func() error {
			if reads++; reads == 2 {
				sched.Sleep(context.Background(), s.rt, time.Second)
				source.purge("acme", (firstDay + 3).Start())
				purged = s.rt.Now().Truncate(time.Millisecond)
			}
			return nil
		}
		made, err := source.backUp()
		s.NoError(err)
		s.False(made.Began.Before(purged), "it claims the rows that were saved before the purge")
		s.Empty(made.Gaps)
		s.Len(threeDays, reads, "no rows are read from the cluster twice")
		s.Equal(map[string][]extent.Day{"other": threeDays}, s.allRowsOf(string(made.ID)))
		s.NoError(s.expireToOne())
		s.Zero(s.filesWith("acme"))
	})
}

func TestABackupThatPurgesKeepOvertakingNamesTheirRows(t *testing.T) {
	play(t, func(s *scene) {
		source, line := s.newCluster(threeDays...), firstDay.Start()
		made, err := backup.Create(context.Background(), purging{source, &line}, s.place, func(int64) {})
		s.NoError(err)
		s.Equal(place.Whole, made.State)
		s.Len(made.Gaps, 1)
		s.Equal(rows.TenantRange("acme"), made.Gaps[0].Keys)
		s.Equal(line-1, made.Gaps[0].MaxTime)
	})
}

// purging is a cluster that purges a little more with each survey.
type purging struct {
	*cluster
	line *int64
}

func (p purging) Survey(ctx context.Context, h *backup.Holdings) (*query.Needs, error) {
	*p.line++
	p.purge("acme", *p.line)
	return p.cluster.Survey(ctx, h)
}
