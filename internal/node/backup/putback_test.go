package backup_test

import (
	"context"
	"math"
	"strings"
	"syscall"
	"testing"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

var everyRow = map[string][]extent.Day{"acme": threeDays, "other": threeDays}

// afterAPurge returns a cluster that was backed up, and has then purged two days of a tenant.
func (s *scene) afterAPurge() *cluster {
	source := s.newCluster(threeDays...)
	source.mustBackUp()
	source.purge("acme", (firstDay + 2).Start())
	return source
}

// putBack has the whole site start from a copy that is older than its purges.
func (c *cluster) putBack() {
	c.outline.Purges, c.outline.Cuts, c.outline.Ended = nil, nil, nil
	c.outline.Tenure++
}

func failManifests(op simdisk.Op) error {
	if strings.Contains(op.Name, ".backup") && op.Kind == simdisk.Write {
		return syscall.EIO
	}
	return nil
}

func TestBackupsOfASiteThatWasPutBackHaveTheRowsThatHadBeenPurged(t *testing.T) {
	for name, afterPurge := range map[string]func(*cluster){
		"the older backup stays": func(c *cluster) { c.mustBackUp() },
		"the older backup expires": func(c *cluster) {
			c.mustBackUp()
			c.NoError(c.expireToOne())
		},
		"the backup is interrupted": func(c *cluster) {
			c.disk.SetHook(failManifests)
			_, err := c.backUp()
			c.Error(err)
			c.disk.SetHook(nil)
		},
		"the manifest is damaged": func(c *cluster) {
			made := c.mustBackUp()
			c.NoError(c.expireToOne())
			c.disk.Flip(placeDir, made+".backup", 9)
		},
		"the manifest is deleted": func(c *cluster) {
			c.NoError(c.place.Bucket.Delete(context.Background(), c.mustBackUp()+".backup"))
		},
		"the only manifest is deleted, and the erased files look like last copies": func(c *cluster) {
			made := c.mustBackUp()
			c.NoError(c.expireToOne())
			c.NoError(c.place.Bucket.Delete(context.Background(), made+".backup"))
			c.putBack()
			c.lost = threeDays
			c.mustBackUp()
			c.lost = nil
		},
		"the rows cannot be had at first": func(c *cluster) {
			c.mustBackUp()
			c.NoError(c.expireToOne())
			c.putBack()
			c.lost = threeDays
			made, err := c.backUp()
			c.NoError(err)
			c.Equal(place.Partial, made.State)
			c.lost = nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				source := s.afterAPurge()
				afterPurge(source)
				source.putBack()
				s.Equal(everyRow, s.allRowsOf(source.mustBackUp()))
				for range 2 {
					made, err := source.backUp()
					s.NoError(err)
					s.Zero(made.Copied, "they are copied once")
					s.NoError(s.expireToOne())
					s.Equal(everyRow, s.allRowsOf(string(made.ID)))
				}
				verified, err := s.place.Verify(context.Background(), "")
				s.NoError(err)
				s.Equal(place.Whole, verified.Backups[len(verified.Backups)-1].State)
			})
		})
	}
}

func TestLastCopiesOutliveASiteThatIsPutBack(t *testing.T) {
	for expired, want := range map[bool][]extent.Day{false: threeDays, true: threeDays[2:]} {
		play(t, func(s *scene) {
			source := s.afterAPurge()
			all, err := s.place.List(context.Background())
			s.NoError(err)
			before := string(all.Backups[0].ID)
			if source.mustBackUp(); expired {
				s.NoError(s.expireToOne())
			}
			source.putBack()
			source.loseAll()
			for range 2 {
				source.mustBackUp()
				s.NoError(s.expireToOne())
				got := s.allRowsOf("")
				s.Equal(map[string][]extent.Day{"acme": threeDays[2:], "other": threeDays}, got)
				if !expired {
					got = s.allRowsOf(before)
				}
				s.Equal(map[string][]extent.Day{"acme": want, "other": threeDays}, got)
			}
		})
	}
}

func TestAMisreadCostsNoLastCopyOfARevivedTenant(t *testing.T) {
	play(t, func(s *scene) {
		source := s.newCluster(threeDays...)
		before := source.mustBackUp()
		source.purge("acme", (firstDay + 2).Start())
		s.disk.SetHook(func(op simdisk.Op) error {
			if op.Kind == simdisk.Read && strings.HasSuffix(op.Name, ".rows") {
				return syscall.EIO
			}
			return nil
		})
		source.mustBackUp() // so the files keep their purged rows
		source.putBack()
		source.loseAll()
		source.mustBackUp()
		s.disk.SetHook(nil)
		s.NoError(s.expireToOne())
		source.mustBackUp()
		source.mustRestore("")
		s.Equal(everyRow, source.rows)
		source.mustRestore(before)
		s.True(source.held.On(firstDay).Contains(writeOf(firstDay)), "the backup from before the purge claims the tenant's keys")
	})
}

func TestASiteThatWasPutBackTakesNoErasedFileForWhole(t *testing.T) {
	play(t, func(s *scene) {
		source := s.newCluster(threeDays...)
		before := source.mustBackUp()
		source.purge("acme", (firstDay + 2).Start())
		after := source.mustBackUp()
		source.putBack()
		source.mustRestore(after)
		s.Equal(map[string][]extent.Day{"acme": threeDays[2:], "other": threeDays}, source.rows)
		source.mustRestore(before)
		s.Equal(everyRow, source.rows)
	})
}

func TestASiteThatWasPutBackIsGivenTheRowsFromAfterThePurge(t *testing.T) {
	play(t, func(s *scene) {
		source := s.newCluster(firstDay)
		source.offsets = []int64{10}
		source.purge("acme", firstDay.Start()+5)
		made := source.mustBackUp()
		source.putBack()
		source.mustRestore(made)
		s.Equal(threeDays[:1], source.rows["acme"])
		s.False(source.held.On(firstDay).Contains(writeOf(firstDay).Clip(rows.TenantRange("acme"))))
	})
}

func TestARowFromBetweenTwoPurgesDoesNotPassForThoseBefore(t *testing.T) {
	play(t, func(s *scene) {
		source, reads := s.newCluster(firstDay), 0
		source.offsets = []int64{10}
		for _, offset := range []int64{5, 15} {
			source.purge("acme", firstDay.Start()+offset)
			source.mustBackUp()
		}
		source.putBack()
		source.onRead = func() error { reads++; return nil }
		source.mustBackUp()
		s.Equal(1, reads, "the rows are copied again")
	})
}

// erasing is a cluster whose holders know of a purge that its outline does not yet have.
type erasing struct{ *cluster }

func (e erasing) Read(ctx context.Context, need *query.Need) (*backup.Slices, error) {
	reply, err := e.cluster.Read(ctx, need)
	reply.Purges = []place.Cut{{Tenant: "acme", Before: firstDay.End()}}
	return reply, err
}

func TestAnInterruptedBackupHasRecordedThePurgeThatOvertookIt(t *testing.T) {
	play(t, func(s *scene) {
		source, reads := s.newCluster(threeDays...), 0
		s.disk.SetHook(failManifests)
		_, err := backup.Create(context.Background(), erasing{source}, s.place, func(int64) {})
		s.Error(err)
		s.disk.SetHook(nil)
		source.onRead = func() error { reads++; return nil }
		source.mustBackUp()
		s.Len(threeDays, reads, "its files are not used")
	})
}

func TestTheRowsFromAfterAPurgeOutliveASiteThatIsPutBack(t *testing.T) {
	play(t, func(s *scene) {
		source := s.newCluster(firstDay)
		source.offsets = []int64{10}
		source.mustBackUp()
		source.purge("acme", firstDay.Start()+5)
		last := source.mustBackUp()
		s.NoError(s.expireToOne())
		source.putBack()
		source.saved = nil // the copy is older than the write
		for range 3 {
			source.mustBackUp()
			s.NoError(s.expireToOne())
		}
		for _, into := range []*cluster{source, s.newCluster()} {
			restored, err := into.restore("", "")
			s.NoError(err)
			s.Equal([]place.ID{place.ID(last)}, restored.Also)
			s.Equal(map[string][]extent.Day{"acme": {firstDay}, "other": {firstDay}}, into.rows)
		}
	})
}

func TestARestoreThatSpansHistoriesTakesNoErasedFileForWhole(t *testing.T) {
	play(t, func(s *scene) {
		source := s.newCluster(threeDays...)
		before := source.mustBackUp()
		source.purge("acme", (firstDay + 2).Start())
		source.mustBackUp()
		source.putBack()
		source.saved = threeDays[:1]
		source.mustBackUp()
		for _, into := range []*cluster{source, s.newCluster()} {
			into.mustRestore("")
			s.Equal(map[string][]extent.Day{"acme": {firstDay, firstDay + 2}, "other": threeDays}, into.rows)
			into.mustRestore(before)
			s.Equal(everyRow, into.rows)
		}
		s.Equal(writeOf(firstDay), source.held.On(firstDay), "the new history's files fill a hole")
	})
}

func TestARestoreTakesTheFilesOfAnotherHistoryThatNoManifestLists(t *testing.T) {
	for name, tc := range map[string]struct {
		lastBackup func(*cluster)
		want       place.State
	}{
		"its manifest is damaged": {func(c *cluster) { c.disk.Flip(placeDir, c.mustBackUp()+".backup", 9) }, place.Damaged},
		"the only manifest is damaged": {func(c *cluster) {
			made := c.mustBackUp()
			c.NoError(c.expireToOne())
			c.disk.Flip(placeDir, made+".backup", 9)
		}, place.Damaged},
		"it is interrupted": {func(c *cluster) {
			c.disk.SetHook(failManifests)
			_, err := c.backUp()
			c.Error(err)
			c.disk.SetHook(nil)
		}, place.Whole},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				source := s.newCluster(firstDay)
				source.mustBackUp()
				source.saved = threeDays
				source.purge("acme", (firstDay + 2).Start())
				tc.lastBackup(source)
				source.putBack()
				source.saved = threeDays[:1]
				source.mustBackUp()
				for _, into := range []*cluster{source, s.newCluster()} {
					restored, err := into.restore("", "")
					s.NoError(err)
					s.Equal(tc.want, restored.Backup.State)
					s.Equal(map[string][]extent.Day{"acme": {firstDay, firstDay + 2}, "other": threeDays}, into.rows)
				}
				s.False(source.held.On(firstDay+1).Contains(writeOf(firstDay+1).Clip(rows.TenantRange("acme"))), "an erased file passed for whole")
			})
		})
	}
}

func TestASiteThatWasPutBackToBeforeAReopeningGetsItsRowsOnlyOnceThatIsRepeated(t *testing.T) {
	play(t, func(s *scene) {
		source := s.afterAPurge()
		before := source.mustBackUp()
		source.outline.Cuts, source.outline.Closed = []place.Cut{{Tenant: "acme", Before: math.MaxInt64}}, source.outline.Purges
		for _, id := range []string{before, source.mustBackUp()} {
			restored, err := source.restore(id, "")
			s.NoError(err)
			s.Equal([]string{"acme"}, restored.Deleted)
			s.Equal(map[string][]extent.Day{"other": threeDays}, source.rows, "the reopening would be refused")
		}

		source.outline.Cuts, source.outline.Closed = source.outline.Purges, nil
		source.mustRestore("")
		s.Equal(map[string][]extent.Day{"acme": threeDays[2:], "other": threeDays}, source.rows)
		s.Equal(writeOf(firstDay+2), source.held.On(firstDay+2))
	})
}

func TestAHoleOnTheKeysOfATenantThatIsDeletedForGoodIsFilled(t *testing.T) {
	play(t, func(s *scene) {
		source := s.newCluster(threeDays...)
		source.mustBackUp()
		source.purge("acme", (firstDay + 2).End())
		source.outline.Cuts, source.outline.Closed = []place.Cut{{Tenant: "acme", Before: math.MaxInt64}}, source.outline.Purges
		source.mustRestore("")
		s.Equal(map[string][]extent.Day{"other": threeDays}, source.rows)
		s.Equal(writeOf(firstDay+2), source.held.On(firstDay+2))
	})
}

func TestASupersededHistoryStaysWhileItHasALastCopy(t *testing.T) {
	play(t, func(s *scene) {
		source := s.afterAPurge()
		source.mustBackUp()
		source.putBack()
		source.loseAll()
		source.mustBackUp()
		policy := place.Policy{Keep: 1, Superseded: true}
		expired, err := s.place.Expire(context.Background(), policy)
		s.NoError(err)
		s.ErrorContains(expired.Err(), "the only copy")
		s.Equal(threeDays, s.allRowsOf("")["other"])

		source.saved = threeDays // they have been restored
		source.mustBackUp()
		expired, err = s.place.Expire(context.Background(), policy)
		s.NoError(err)
		s.NoError(expired.Err())
		s.Equal(1, expired.Kept)
	})
}

// behind is a cluster whose first outline is from before its purges.
type behind struct {
	*cluster
	asked *bool
}

func (b behind) Outline(ctx context.Context, req *backup.Inquiry) (*backup.Outline, error) {
	outline, err := b.cluster.Outline(ctx, req)
	if !*b.asked {
		outline.Purges, *b.asked = nil, true
	}
	return outline, err
}

func TestANodeThatHearsLateOfAPurgeBeginsNoHistory(t *testing.T) {
	play(t, func(s *scene) {
		source := s.afterAPurge()
		last := place.ID(source.mustBackUp())
		made, err := backup.Create(context.Background(), behind{source, new(bool)}, s.place, func(int64) {})
		s.NoError(err)
		s.Equal(last.History(), made.ID.History())
		s.Zero(made.Copied)
	})
}
