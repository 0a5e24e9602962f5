package backup_test

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

var threeDays = []extent.Day{firstDay, firstDay + 1, firstDay + 2}

func refusing(day extent.Day) func(extent.Day) error {
	return func(given extent.Day) error {
		if given == day {
			return errors.New("no room")
		}
		return nil
	}
}

func TestRowsThatHaveNotComeAreMarked(t *testing.T) {
	play(t, func(s *scene) {
		source, target := s.newCluster(threeDays...), s.newCluster()
		older := source.mustBackUp()
		source.saved = append(source.saved, firstDay+3)
		id := source.mustBackUp()
		target.onGive = func(day extent.Day) error {
			s.Contains(target.marked("acme"), day)
			return refusing(firstDay + 3)(day)
		}
		_, err := target.restore(id, "")
		s.ErrorContains(err, "resumes if it is run again")
		s.Len(target.record.ShownLosses(firstDay), 1)
		target.mustRestore(older)
		s.Contains(target.marked("acme"), firstDay+3, "an older backup is no substitute")

		target.onGive = nil
		target.mustRestore(id)
		s.Empty(target.record.Losses)
		s.Equal(source.saved, target.rows["acme"])
	})
}

func TestOnlySelectedRowsThatTheClusterLacksAreMarked(t *testing.T) {
	play(t, func(s *scene) {
		source, target := s.newCluster(threeDays...), s.newCluster()
		id := source.mustBackUp()
		target.onGive = refusing(firstDay)
		_, err := target.restore(id, "acme")
		s.Error(err)
		s.Contains(target.marked("acme"), firstDay)
		s.Empty(target.marked("other"))

		target.onGive = nil
		target.mustRestore(id)
		for _, healthy := range []*cluster{source, target} {
			s.Empty(healthy.record.Losses)
			healthy.onGive = refusing(firstDay)
			_, err = healthy.restore(id, "acme")
			s.Error(err)
			s.Empty(healthy.record.Losses)
		}
	})
}

func TestAbandoningARestoreLeavesTheBackupsGapsMarked(t *testing.T) {
	play(t, func(s *scene) {
		source, target := s.newCluster(threeDays...), s.newCluster()
		source.lost, target.onGive = threeDays[2:], refusing(firstDay)
		_, err := target.restore(source.mustBackUp(), "")
		s.Error(err)
		s.Equal(threeDays, target.marked("acme"))
		_, err = backup.Abandon(context.Background(), target, "", false)
		s.NoError(err)
		s.Equal(source.lost, target.marked("acme"))
	})
}

func TestWhatABackupLacksIsMarkedUntilABetterOneIsRestored(t *testing.T) {
	middle := firstDay + 1
	for name, spoil := range map[string]func(*scene, *cluster) string{
		"hole": func(_ *scene, source *cluster) string {
			source.lost = []extent.Day{middle}
			return source.mustBackUp()
		},
		"doubt": func(_ *scene, source *cluster) string {
			source.doubts = []query.Lack{{Gap: query.Gap{Shard: extent.All, MinTime: middle.Start(), MaxTime: middle.End(), Accepted: true}}}
			return source.mustBackUp()
		},
		"damage": func(s *scene, source *cluster) string {
			id := source.mustBackUp()
			for _, f := range s.disk.Files(placeDir) {
				if strings.Contains(f.Name, "_"+middle.String()) {
					s.disk.Flip(placeDir, f.Name, 9)
				}
			}
			return id
		},
	} {
		for _, betterIsOlder := range []bool{false, true} {
			play(t, func(s *scene) {
				source, target := s.newCluster(threeDays...), s.newCluster()
				spoilt, other := s.place, s.anotherPlace()
				var better string
				makeBetter := func() {
					s.place, source.lost, source.doubts = other, nil, nil
					better, s.place = source.mustBackUp(), spoilt
				}
				if betterIsOlder {
					makeBetter()
				}
				id := spoil(s, source)
				if !betterIsOlder {
					makeBetter()
				}
				for range 2 {
					target.mustRestore(id)
					s.Equal([]extent.Day{middle}, target.marked("acme"), name)
				}
				s.place = other
				target.mustRestore(better)
				s.Equal(threeDays, target.rows["acme"], name)
				// Nothing shows that an older backup has the rows of a doubt.
				s.Equal(name == "doubt" && betterIsOlder, len(target.marked("acme")) > 0, name)
				if s.place = spoilt; name != "doubt" {
					target.mustRestore(id)
					s.Empty(target.marked("acme"), "%s: the cluster has the rows", name)
				}
			})
		}
	}
}

func TestARestoreOfATenantSaysWhyItGaveNoRows(t *testing.T) {
	play(t, func(s *scene) {
		source, target := s.newCluster(threeDays...), s.newCluster()
		id := source.mustBackUp()
		source.mustRestore(id) // so that it holds the writes
		target.outline.Horizon++
		for _, into := range []*cluster{source, target} {
			_, err := into.restore(id, "Acme")
			s.ErrorContains(err, "has no rows of the tenant")

			into.outline.Cuts = []place.Cut{{Tenant: "acme", Before: (firstDay + 3).Start()}} // purged, and reopened
			_, err = into.restore(id, "acme")
			s.ErrorContains(err, "would hide them")

			into.outline.Cuts[0].Before = (firstDay + 2).Start()
			_, err = into.restore(id, "acme")
			s.ErrorContains(err, "only the later rows were restored")
			s.Contains(into.rows["acme"], firstDay+2)
		}
	})
}

func TestATenantWhoseRowsAreAllInAGapIsMarked(t *testing.T) {
	play(t, func(s *scene) {
		source, target := s.newCluster(threeDays...), s.newCluster()
		source.lost = threeDays
		_, err := target.restore(source.mustBackUp(), "acme")
		s.ErrorContains(err, "has a gap")
		s.Equal(threeDays, target.marked("acme"))
	})
}

func TestABackupLeavesOutRowsThatTheNodesHaveYetToErase(t *testing.T) {
	play(t, func(s *scene) {
		source, target := s.newCluster(threeDays...), s.newCluster()
		source.outline.Purges = []place.Cut{{Tenant: "acme", Before: (firstDay + 2).Start()}}
		source.outline.Cuts = source.outline.Purges
		req := backup.Request{Backup: source.mustBackUp(), MinTime: math.MinInt64, MaxTime: math.MaxInt64, IncludeDeleted: true}
		_, err := backup.Restore(context.Background(), s.place, target, req, func(int64) {})
		s.NoError(err)
		s.Equal(map[string][]extent.Day{"acme": threeDays[2:], "other": threeDays}, target.rows)
	})
}

// released is a cluster of a release whose outline has no time.
type released struct{ *cluster }

func (c released) Outline(context.Context, *backup.Inquiry) (*backup.Outline, error) {
	return &backup.Outline{Cluster: c.outline.Cluster, Horizon: firstDay, Shards: c.outline.Shards}, nil
}

func TestANodeOfAnEarlierReleaseIsRefused(t *testing.T) {
	play(t, func(s *scene) {
		source := s.newCluster(threeDays...)
		_, err := backup.Create(context.Background(), released{source}, s.place, func(int64) {})
		s.ErrorContains(err, "an earlier release")
		s.Empty(s.disk.Files(placeDir))
	})
}

func TestABackupWithMoreGapsThanAShardTakesMarksIsRestored(t *testing.T) {
	play(t, func(s *scene) {
		source, target := s.newCluster(threeDays...), s.newCluster()
		for i := range int64(4200) {
			at := threeDays[i%2*2].Start() + i/2*10_000
			source.doubts = append(source.doubts, query.Lack{Gap: query.Gap{Shard: extent.All, MinTime: at, MaxTime: at + 999, Accepted: true}})
		}
		target.mustRestore(source.mustBackUp())
		s.Equal(threeDays, target.rows["acme"])
		s.Equal([]extent.Day{firstDay, firstDay + 2}, target.marked("acme"))
		for _, gap := range source.doubts {
			s.True(slices.ContainsFunc(target.record.Losses, func(l quorum.Loss) bool { return l.MinTime <= gap.MinTime && gap.MaxTime <= l.MaxTime }))
		}
		source.doubts = nil
		target.mustRestore(source.mustBackUp())
		s.Empty(target.record.Losses)
	})
}

func TestRestoresOfManyTenantsDoNotRunOutOfMarks(t *testing.T) {
	play(t, func(s *scene) {
		source, target := s.newCluster(threeDays...), s.newCluster()
		for i := range int64(1500) {
			at := firstDay.Start() + i*10_000
			source.doubts = append(source.doubts, query.Lack{Gap: query.Gap{Shard: extent.All, MinTime: at, MaxTime: at + 999, Accepted: true}})
		}
		id := source.mustBackUp()
		for _, tenant := range []string{"acme", "other", ""} {
			_, err := target.restore(id, tenant)
			s.NoError(err)
			for _, gap := range source.doubts {
				s.True(slices.ContainsFunc(target.record.Losses, func(l quorum.Loss) bool {
					return l.MinTime <= gap.MinTime && gap.MaxTime <= l.MaxTime && l.Unrestored.Touches("acme", extent.Ranges{extent.All})
				}))
			}
		}
		s.Equal(threeDays[:1], target.marked("other"))
	})
}

func TestTheDaysThatARestoreLeavesOutAreMarkedUntilItBringsThem(t *testing.T) {
	play(t, func(s *scene) {
		id, target := s.newCluster(threeDays...).mustBackUp(), s.newCluster()
		for hidden := 3; hidden >= 0; hidden-- {
			target.outline.Horizon = firstDay + extent.Day(hidden)
			target.mustRestore(id)
			s.ElementsMatch(threeDays[:hidden], target.marked("acme"), "a day that a longer retention shows is neither restored nor marked")
			s.Empty(target.record.ShownLosses(target.outline.Horizon))
		}
		s.Equal(threeDays, target.rows["acme"])
		target.outline.Horizon++
		target.mustRestore(id)
		s.Empty(target.record.Losses, "the cluster has the hidden day")
	})
}

func TestAGapOfAnEarlierReleaseIsMarkedForItsWholeDay(t *testing.T) {
	play(t, func(s *scene) {
		source, noon := s.newCluster(firstDay), (firstDay+1).Start()+12*time.Hour.Milliseconds()
		source.doubts = []query.Lack{{Gap: query.Gap{Shard: extent.All, MinTime: noon, MaxTime: noon, Accepted: true}}}
		id, target := source.mustBackUp(), s.newCluster()
		target.mustRestore(id)
		s.Empty(target.marked("acme"), "this release's times hold")

		// Earlier releases wrote the same, but for the purge line.
		_, m, err := s.place.Choose(context.Background(), id)
		s.NoError(err)
		m.PurgeLine, m.Began = nil, noon+time.Hour.Milliseconds()
		body, err := cbor.Marshal(m)
		s.NoError(err)
		old := append(binary.LittleEndian.AppendUint32([]byte(place.Magic), place.Version), body...)
		s.disk.Put(placeDir, id+".backup", binary.LittleEndian.AppendUint64(old, xxh3.Hash(old)))
		target = s.newCluster()
		target.mustRestore(id)
		s.Equal([]extent.Day{firstDay + 1}, target.marked("acme"))
		s.Equal(m.Began+11*time.Minute.Milliseconds(), target.record.Losses[0].MaxTime, "no row was later")
	})
}

func TestARestoreLeavesOutTheTenantsThatItsTargetHasDeleted(t *testing.T) {
	play(t, func(s *scene) {
		source, target := s.newCluster(threeDays...), s.newCluster()
		id := source.mustBackUp()
		target.purge("acme", firstDay.Start()) // it does not reach these rows
		target.outline.Cuts = []place.Cut{{Tenant: "acme", Before: math.MaxInt64}}
		restored, err := target.restore(id, "")
		s.NoError(err)
		s.Equal(map[string][]extent.Day{"other": threeDays}, target.rows)
		var said strings.Builder
		restored.Print(&said)
		s.Contains(said.String(), "Left out the tenants that this cluster has deleted (1: acme)")

		target.outline.Cuts = target.outline.Purges // reopened
		target.mustRestore(id)
		s.Equal(everyRow, target.rows)
	})
}

func TestAClusterIsGivenItsOwnHiddenRowsButNoPurgedOnes(t *testing.T) {
	play(t, func(s *scene) {
		source := s.newCluster(threeDays...)
		id := source.mustBackUp()
		source.purge("acme", (firstDay + 2).Start())
		source.outline.Cuts = []place.Cut{{Tenant: "acme", Before: math.MaxInt64}} // which can still be undone
		source.mustRestore(id)
		s.Equal(map[string][]extent.Day{"acme": threeDays[2:], "other": threeDays}, source.rows)
		s.Equal(writeOf(firstDay), source.held.On(firstDay), "a hole is filled")
	})
}

func TestDaysThatATenantsRetentionHidesAreMarkedUntilTheyCome(t *testing.T) {
	play(t, func(s *scene) {
		id, target := s.newCluster(threeDays...).mustBackUp(), s.newCluster()
		target.outline.Cuts, target.onGive = []place.Cut{{Tenant: "acme", Before: (firstDay + 2).Start()}}, refusing(firstDay+2)
		_, err := target.restore(id, "acme")
		s.ErrorContains(err, "resumes if it is run again")
		s.Equal(threeDays, target.marked("acme"))
	})
}

func TestADeletionHasOnlyTheRowsNearItsTenantSentAgain(t *testing.T) {
	play(t, func(s *scene) {
		s.blockBytes = 1
		source, target := s.newCluster(threeDays...), s.newCluster()
		target.mustRestore(source.mustBackUp())
		clear(target.rows)
		source.purge("acme", (firstDay + 3).Start())
		source.outline.Cuts = []place.Cut{{Tenant: "acme", Before: math.MaxInt64}}
		before := target.held
		target.mustRestore(source.mustBackUp())
		s.False(target.held.Subtract(before).Keys().Overlaps(rows.TenantRange("other")), "another tenant is stored twice")
	})
}

func TestARestoreReportsOnlyTheCutsThatTakeRows(t *testing.T) {
	play(t, func(s *scene) {
		source, target := s.newCluster(threeDays[1:]...), s.newCluster()
		source.outline.Cuts = []place.Cut{
			{Tenant: "acme", Before: (firstDay + 1).Start()}, {Tenant: "gone", Before: math.MaxInt64},
			{Tenant: "idle", Before: (firstDay + 2).Start()}, {Tenant: "other", Before: (firstDay + 2).Start()},
		}
		id, taken := source.mustBackUp(), []place.Cut{source.outline.Cuts[1], source.outline.Cuts[3]}
		report, err := target.restore(id, "")
		s.NoError(err)
		s.Equal(taken, report.Cuts)
		report, err = source.restore(id, "")
		s.NoError(err)
		s.Equal(taken, report.Hides)
	})
}

func TestARestoreForAHoleNeedsNoControl(t *testing.T) {
	play(t, func(s *scene) {
		site := s.newSite()
		site.save(firstDay, 0)
		_, err := backup.Create(t.Context(), site, s.place, func(int64) {})
		s.NoError(err)
		site.table[0].Mark(quorum.Loss{Unrestored: &quorum.Unrestored{Keys: extent.Ranges{extent.All}}})
		site.held, site.controlAway = nil, true
		began := s.rt.Uptime()
		_, err = backup.Restore(t.Context(), s.place, site, backup.Request{MinTime: math.MinInt64, MaxTime: math.MaxInt64}, func(int64) {})
		s.NoError(err)
		s.Equal(site.known, site.held)
		s.Less(s.rt.Uptime()-began, time.Second)
	})
}

func TestRowsThatAreLeftOutKeepTheMarksOfAnotherRestore(t *testing.T) {
	for before, marked := range map[int64][]extent.Day{math.MaxInt64: threeDays, (firstDay + 1).Start(): threeDays[:1]} {
		play(t, func(s *scene) {
			source, target, weekly, daily := s.newCluster(threeDays...), s.newCluster(), s.place, s.anotherPlace()
			source.outline.Cuts = []place.Cut{{Tenant: "acme", Before: before}}
			source.mustBackUp()
			source.outline.Cuts, s.place = nil, daily
			target.beginRestore(source.mustBackUp())
			s.place = weekly
			target.mustRestore("")
			s.Equal(marked, target.marked("acme"))
			s.Empty(target.marked("other"))
			s.place = daily
			target.mustRestore("")
			s.Empty(target.record.Losses)
		})
	}
}

func TestGivingUpASelectionOfAGapLeavesTheRest(t *testing.T) {
	for _, req := range []backup.Request{{Tenant: "acme", MinTime: math.MinInt64, MaxTime: math.MaxInt64}, {MinTime: math.MinInt64, MaxTime: firstDay.End()}} {
		play(t, func(s *scene) {
			site := s.restartsAfterAGap(query.Gap{Shard: extent.All, MaxTime: threeDays[2].End(), Cause: "no member answered"}, true)
			_, err := backup.Restore(t.Context(), s.place, site, req, func(int64) {})
			s.NoError(err)
			_, err = backup.Abandon(t.Context(), site, "", true)
			s.NoError(err)
			s.Empty(site.record.Losses)
			site.mustRestore("")
			s.Subset(site.marked("other"), threeDays)
		})
	}
}

func TestABackupOfMoreDaysThanAShardTakesGapsIsRestored(t *testing.T) {
	if testing.Short() {
		t.Skip("it restores 11 years")
	}
	play(t, func(s *scene) {
		source, target := s.newCluster(), s.newCluster()
		for day := range extent.Day(wire.MaxShardLosses + 10) {
			source.saved = append(source.saved, firstDay+day)
		}
		target.mustRestore(source.mustBackUp())
		s.Equal(source.saved, target.rows["acme"])
		s.Empty(target.record.Losses)
	})
}

func TestADamagedBlockOfATenantThatIsLeftOutEndsNoMark(t *testing.T) {
	play(t, func(s *scene) {
		source, target, weekly, daily := s.newCluster(firstDay), s.newCluster(), s.place, s.anotherPlace()
		source.outline.Cuts = []place.Cut{{Tenant: "acme", Before: math.MaxInt64}, {Tenant: "other", Before: math.MaxInt64}}
		id := source.mustBackUp()
		s.disk.Flip(placeDir, s.firstDaysFile(), 9)
		source.outline.Cuts, s.place = nil, daily
		target.beginRestore(source.mustBackUp())
		s.place = weekly
		target.mustRestore(id)
		s.Equal(threeDays[:1], target.marked("acme"))
	})
}
