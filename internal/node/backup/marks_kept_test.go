package backup_test

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

func TestATenantThatIsLeftOutStaysMarkedForAnUndo(t *testing.T) {
	play(t, func(s *scene) {
		id, target := s.newCluster(threeDays...).mustBackUp(), s.newCluster()
		deleted := []place.Cut{{Tenant: "acme", Before: math.MaxInt64}}
		target.outline.Cuts = deleted
		target.mustRestore(id)
		s.Equal(threeDays, target.marked("acme"))
		s.Empty(target.marked("other"))

		target.outline.Cuts = nil
		_, err := target.restore(id, "acme")
		s.NoError(err)
		s.Empty(target.record.Losses)
		target.outline.Cuts = deleted
		target.mustRestore(id)
		s.Empty(target.record.Losses, "the cluster has its rows")
	})
}

func TestASiteThatWasPutBackLearnsOfItsLossesFromTheBackup(t *testing.T) {
	play(t, func(s *scene) {
		site := s.newCluster(threeDays...)
		gap := query.Gap{Shard: extent.All, MinTime: firstDay.Start(), MaxTime: firstDay.End(), Cause: "an operator accepted their loss", Accepted: true}
		site.doubts = []query.Lack{{Gap: gap, RecordedAt: 7}}
		id, all := site.mustBackUp(), extent.Ranges{extent.All}
		site.putBack()
		site.outline.Lost = []place.Region{{Keys: all, Times: extent.Period{MaxTime: gap.MaxTime}, At: 7}, {Keys: all, Times: quorum.Lasting, At: 7}}
		site.mustRestore(id)
		s.Empty(site.record.Losses, "it has the loss")

		site.outline.Lost = []place.Region{}
		site.mustRestore(id)
		s.Equal(threeDays[:1], site.marked("acme"))
		s.True(slices.ContainsFunc(site.record.Losses, quorum.Loss.Unsettled))
	})
}

func TestAnOlderDoubtDoesNotStandForOneThatASiteHasForgotten(t *testing.T) {
	play(t, func(s *scene) {
		site := s.newCluster(threeDays...)
		gap := query.Gap{Shard: extent.All, MaxTime: (firstDay + 1).End(), Cause: "an operator accepted their loss", Accepted: true}
		site.doubts = []query.Lack{{Gap: gap}}
		id, all := site.mustBackUp(), extent.Ranges{extent.All}
		site.putBack()
		site.outline.Lost = []place.Region{{Keys: all, Times: extent.Period{MaxTime: firstDay.End()}}, {Keys: all, Times: quorum.Lasting}}
		site.mustRestore(id)
		s.True(slices.ContainsFunc(site.record.Losses, quorum.Loss.Unsettled))
	})
}

func TestBackupsAfterAPutBackKeepTheLossesThatTheSiteForgot(t *testing.T) {
	for _, purged := range []bool{false, true} {
		play(t, func(s *scene) {
			site, other := s.newCluster(threeDays...), s.newCluster()
			site.doubts = []query.Lack{{Gap: query.Gap{Shard: extent.All, MaxTime: firstDay.End(), Cause: "an operator accepted their loss", Accepted: true}}}
			if purged { // so the next backup begins a history
				site.purge("other", firstFloor)
			}
			site.mustBackUp()
			_, unchanged, err := s.place.Choose(t.Context(), site.mustBackUp())
			s.NoError(err)
			s.Empty(unchanged.Forgotten)

			site.putBack()
			site.doubts, site.outline.Lost = nil, []place.Region{}
			for range 2 {
				site.mustBackUp()
				s.NoError(s.expireToOne())
			}
			for _, target := range []*cluster{site, other} {
				target.mustRestore("")
				s.Equal(threeDays[:1], target.marked("acme"))
				s.True(slices.ContainsFunc(target.record.Losses, quorum.Loss.Unsettled))
			}
		})
	}
}

func TestASiteThatWasPutBackGetsItsMarksAgain(t *testing.T) {
	play(t, func(s *scene) {
		site := s.newCluster(threeDays...)
		site.doubts = []query.Lack{{Gap: query.Gap{Shard: extent.All, MaxTime: firstDay.End(), Cause: "the backup that was restored lacks them", Accepted: true}}}
		id := site.mustBackUp()
		site.outline.Lost = []place.Region{}
		site.mustRestore(id)
		s.Empty(site.record.Losses, "it has lifted the mark")

		site.putBack()
		site.mustRestore(id)
		s.Equal(threeDays[:1], site.marked("acme"))
		s.False(slices.ContainsFunc(site.record.Losses, quorum.Loss.Unsettled))
	})
}

func TestARestoreOfSomeDaysLeavesTheRestOfAForgottenDoubtToTheNext(t *testing.T) {
	play(t, func(s *scene) {
		site := s.newCluster(threeDays...)
		site.doubts = []query.Lack{{Gap: query.Gap{Shard: extent.All, MaxTime: firstDay.End(), Cause: "an operator accepted their loss", Accepted: true}}}
		site.mustBackUp()
		site.putBack()
		site.doubts = nil
		_, err := backup.Restore(t.Context(), s.place, site, backup.Request{MaxTime: (firstDay + 2).End()}, func(int64) {})
		s.NoError(err)
		s.Equal(threeDays[:1], site.marked("acme"))
		site.showMarks()
		id := site.mustBackUp()
		for _, target := range []*cluster{site, s.newCluster()} {
			target.mustRestore(id)
			s.True(slices.ContainsFunc(target.record.Losses, quorum.Loss.Unsettled))
		}
	})
}

// lastingHole is an accepted hole in rule groups or limits, and its place in the cluster's records.
func lastingHole(at int64) (query.Lack, place.Region) {
	gap := query.Gap{Shard: extent.All, MinTime: quorum.Lasting.MinTime, MaxTime: quorum.Lasting.MaxTime, Cause: "an operator accepted their loss", Accepted: true}
	return query.Lack{Gap: gap, Writes: writeOf(extent.LastingDay), RecordedAt: at}, place.Region{Keys: extent.Ranges{extent.All}, Times: quorum.Lasting, At: at}
}

func TestABackupAfterAPutBackKeepsALossOfGroups(t *testing.T) {
	hole, settled := lastingHole(2000)
	_, settledEarlier := lastingHole(1000)
	for name, records := range map[string][]place.Region{"forgotten": {}, "forgotten beside an older one": {settledEarlier}, "settled": {settled}} {
		for backups := range 3 {
			play(t, func(s *scene) {
				site, other := s.newCluster(threeDays...), s.newCluster()
				site.doubts = []query.Lack{hole}
				site.mustBackUp()
				site.putBack()
				site.doubts, site.outline.Lost = nil, records
				for range backups {
					site.mustBackUp()
				}
				site.mustRestore("")
				s.Equal(name != "settled", slices.ContainsFunc(site.record.Losses, quorum.Loss.Unsettled), name)
				other.mustRestore("")
				s.Equal(name != "settled" || backups == 0, slices.ContainsFunc(other.record.Losses, quorum.Loss.Unsettled), name)
			})
		}
	}
}

// restartsAfterAGap backs up a site that has a gap, and twice more after a restart has ended that. The restart may put it back by a day.
func (s *scene) restartsAfterAGap(gap query.Gap, putBack bool) *cluster {
	site := s.newCluster(threeDays...)
	site.doubts, site.outline.Lost, site.outline.Tenure = []query.Lack{{Gap: gap}}, []place.Region{}, 1
	site.mustBackUp()
	if site.doubts, site.outline.Tenure = nil, 2; putBack {
		site.putBack()
		site.saved = threeDays[:2]
	}
	site.mustBackUp()
	site.mustBackUp()
	return site
}

func TestABackupAfterAPutBackKeepsAMarkUnlessItWasLifted(t *testing.T) {
	for _, putBack := range []bool{true, false} {
		play(t, func(s *scene) {
			mark := query.Gap{Shard: extent.All, MaxTime: firstDay.End(), Cause: "the backup that was restored lacks them", Accepted: true}
			for _, target := range []*cluster{s.restartsAfterAGap(mark, putBack), s.newCluster()} {
				target.mustRestore("")
				s.Equal(putBack, slices.Contains(target.marked("acme"), firstDay))
			}
		})
	}
}

func TestABackupAfterAPutBackKeepsAPartialOnesGapsUntilTheyAreGivenUp(t *testing.T) {
	for _, putBack := range []bool{true, false} {
		play(t, func(s *scene) {
			site, other := s.restartsAfterAGap(query.Gap{Shard: extent.All, MaxTime: firstDay.End(), Cause: "no member answered"}, putBack), s.newCluster()
			for _, target := range []*cluster{site, other} {
				report, err := target.restore("", "")
				s.NoError(err)
				s.Equal(putBack, report.Incomplete != "")
				s.Equal(putBack, slices.Contains(target.marked("acme"), firstDay))
			}

			site.saved = threeDays
			made, err := site.backUp()
			s.NoError(err)
			s.Equal(putBack, len(made.Earlier) > 0)

			_, err = backup.Abandon(t.Context(), site, "", true)
			s.NoError(err)
			id := site.mustBackUp()
			for _, target := range []*cluster{site, other} {
				report, err := target.restore(id, "")
				s.NoError(err)
				s.Empty(report.Incomplete)
				s.Empty(target.record.Losses)
			}
		})
	}
}

func TestASiteThatWasPutBackIsMarkedForWhatItsRestoreHasNotGiven(t *testing.T) {
	play(t, func(s *scene) {
		site := s.newCluster(threeDays...)
		id := site.mustBackUp()
		restore := func() error {
			site.showMarks()
			_, err := site.restore(id, "")
			return err
		}
		site.saved, site.onGive = nil, func(extent.Day) error { return errors.New("interrupted") }
		s.Error(restore())
		s.Equal(threeDays, site.marked("acme"))

		site.saved, site.onGive = threeDays[1:], nil
		file := s.firstDaysFile()
		s.disk.Flip(placeDir, file, 10)
		s.NoError(restore())
		s.Equal(threeDays[:1], site.marked("acme"))

		s.disk.Flip(placeDir, file, 10)
		id = site.mustBackUp()
		s.NoError(restore())
		s.Empty(site.record.Losses, "any backup that gives the writes lifts their mark")
	})
}

func TestARestoreRenewsNoMarkOfWritesThatItGives(t *testing.T) {
	play(t, func(s *scene) {
		site := s.newCluster(threeDays...)
		site.mustBackUp()
		mark := query.Gap{Shard: extent.All, MinTime: firstDay.Start(), MaxTime: firstDay.End(), Cause: "the backup that was restored lacks them", Accepted: true}
		site.saved, site.doubts, site.outline.Lost = threeDays[1:], []query.Lack{{Gap: mark, Writes: writeOf(firstDay)}}, []place.Region{}
		site.mustRestore(site.mustBackUp())
		s.Equal(threeDays, site.rows["acme"])
		s.Empty(site.record.Losses)
	})
}

func TestADoubtIsMarkedInASiteThatHasAllOfItsBackupsWrites(t *testing.T) {
	for _, putBack := range []bool{true, false} {
		for _, later := range []bool{true, false} {
			play(t, func(s *scene) {
				site := s.newCluster(threeDays...)
				whole := site.mustBackUp()
				site.doubts = []query.Lack{{Gap: query.Gap{Shard: extent.All, MaxTime: firstDay.End(), Cause: "the last writes on a and b are in doubt"}}}
				id := site.mustBackUp()
				site.doubts = nil
				if site.outline.Tenure++; putBack {
					site.putBack()
				}
				if site.mustRestore(whole); later {
					id = site.mustBackUp()
				}
				site.mustRestore(id)
				s.Equal(putBack, len(site.marked("acme")) > 0)
			})
		}
	}
}

func TestAGapEndsThoughControlWasAwayDuringItsBackup(t *testing.T) {
	for _, restarts := range []uint64{0, 1} {
		play(t, func(s *scene) {
			site := s.newCluster(threeDays...)
			site.doubts = []query.Lack{{Gap: query.Gap{Shard: extent.All, MaxTime: firstDay.End(), Cause: "no member answered"}}}
			site.mustBackUp()
			site.doubts, site.outline.Ended = nil, nil
			site.outline.Tenure += restarts
			made, err := site.backUp()
			s.NoError(err)
			s.Equal(restarts > 0, len(made.Earlier) > 0, "only the tenure shows that the site was not put back")
		})
	}
}
