package backup_test

import (
	"context"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// withLastCopies returns a cluster that has lost its rows, after a backup that lists them under that gap has become the only one.
func (s *scene) withLastCopies() *cluster {
	source := s.newCluster(threeDays...)
	source.mustBackUp()
	source.loseAll()
	source.mustBackUp()
	s.NoError(s.expireToOne())
	return source
}

// expireToOne returns why the expiry has kept more.
func (s *scene) expireToOne() error {
	expired, err := s.place.Expire(context.Background(), place.Policy{Keep: 1})
	s.NoError(err)
	return expired.Err()
}

func (s *scene) firstDaysFile() string {
	for _, f := range s.disk.Files(placeDir) {
		if strings.Contains(f.Name, "_"+firstDay.String()) && strings.HasSuffix(f.Name, ".rows") {
			return f.Name
		}
	}
	return ""
}

func TestALastCopyOutlivesAnExpiryThatFollowsAFaultOfThePlace(t *testing.T) {
	for name, fault := range map[string]struct {
		suffix  string
		refusal error
		// lasts says that the files of rows are still away during the expiry.
		lasts bool
	}{
		"no manifest is read":           {suffix: ".backup"},
		"a manifest is not found":       {suffix: ".backup", refusal: fs.ErrNotExist},
		"the rows are not found":        {suffix: ".rows", refusal: fs.ErrNotExist},
		"nothing is read":               {},
		"nothing is found":              {refusal: fs.ErrNotExist},
		"the rows stay in an archive":   {lasts: true},
		"the rows stay away, not found": {lasts: true, refusal: fs.ErrNotExist},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				away := map[string]bool{}
				s.place.Bucket = tiered{s.place.Bucket, away, fault.refusal}
				source := s.withLastCopies()
				for _, f := range s.disk.Files(placeDir) {
					away[f.Name] = strings.HasSuffix(f.Name, fault.suffix)
				}
				source.mustBackUp()
				for name := range away {
					away[name] = fault.lasts && strings.HasSuffix(name, ".rows")
				}
				_, _ = s.expireToOne(), s.expireToOne()
				clear(away)
				last := source.mustBackUp()
				s.NoError(s.expireToOne())
				s.Equal(threeDays, s.allRowsOf(last)["acme"], "the last copy is gone")
				s.Equal(len(threeDays), s.filesWith("acme"))
			})
		})
	}
}

func TestACorruptLastCopyStaysAndItsGoodBlocksAreCopied(t *testing.T) {
	play(t, func(s *scene) {
		s.blockBytes = 1 // a block for each tenant
		source := s.withLastCopies()
		corrupt := s.firstDaysFile()
		s.disk.Flip(placeDir, corrupt, 9)
		_, err := s.place.Verify(context.Background(), "")
		s.NoError(err)
		for night := range 3 {
			made, err := source.backUp()
			s.NoError(err)
			s.Equal(night == 0, made.Copied > 0)
			s.ErrorContains(s.expireToOne(), corrupt)
			rows := s.allRowsOf(string(made.ID))
			s.Len(append(rows["acme"], rows["other"]...), 2*len(threeDays)-1, "only the bad block is left out")
		}

		s.disk.Flip(placeDir, corrupt, 9) // the reads were wrong, and not the bytes
		last := source.mustBackUp()
		s.NoError(s.expireToOne())
		s.Equal(map[string][]extent.Day{"acme": threeDays, "other": threeDays}, s.allRowsOf(last))
	})
}

func TestACorruptLastCopyGoesWithItsDay(t *testing.T) {
	play(t, func(s *scene) {
		source := s.withLastCopies()
		s.disk.Flip(placeDir, s.firstDaysFile(), 9)
		_, err := s.place.Verify(context.Background(), "")
		s.NoError(err)
		source.mustBackUp()
		s.ErrorContains(s.expireToOne(), "the only copy")
		source.outline.Horizon++
		source.outline.PurgeLine++
		source.mustBackUp()
		s.NoError(s.expireToOne())
		s.Empty(s.firstDaysFile())
	})
}

func TestALastCopyKeepsNoPurgedRowsUnannounced(t *testing.T) {
	play(t, func(s *scene) {
		archived := map[string]bool{}
		s.place.Bucket = tiered{s.place.Bucket, archived, nil}
		source := s.withLastCopies()
		archived[s.firstDaysFile()] = true
		_, err := s.place.Verify(context.Background(), "")
		s.NoError(err)
		source.purge("acme", (firstDay + 3).Start())
		made, err := source.backUp()
		s.NoError(err)
		s.Equal(1, made.Unerased)

		clear(archived)
		made, err = source.backUp()
		s.NoError(err)
		s.Zero(made.Unerased)
		s.NoError(s.expireToOne())
		s.Zero(s.filesWith("acme"))
		s.Equal(map[string][]extent.Day{"other": threeDays}, s.allRowsOf(string(made.ID)))
	})
}

func TestALastCopyStaysIfTheNewestBackupsOwnIsMissing(t *testing.T) {
	play(t, func(s *scene) {
		source := s.withLastCopies()
		original := s.firstDaysFile()
		content := s.disk.Bytes(placeDir, original)
		s.disk.Delete(placeDir, original)
		source.mustBackUp()
		s.disk.Put(placeDir, original, content)
		s.ErrorContains(s.expireToOne(), original)
		rescuer := source.mustBackUp()
		for _, f := range s.disk.Files(placeDir) {
			if strings.HasPrefix(f.Name, rescuer+"_") {
				s.disk.Delete(placeDir, f.Name)
			}
		}
		s.ErrorContains(s.expireToOne(), original)
		s.Equal(threeDays, s.allRowsOf(source.mustBackUp())["acme"])
	})
}

func TestTheBackupThatRestoresALastCopyStaysUntilAnotherHasTriedIt(t *testing.T) {
	play(t, func(s *scene) {
		source := s.newCluster(threeDays...)
		first := source.mustBackUp()
		source.loseAll()
		original := s.firstDaysFile()
		content := s.disk.Bytes(placeDir, original)
		s.disk.Delete(placeDir, original)
		source.mustBackUp()
		s.disk.Put(placeDir, original, content)
		s.ErrorContains(s.expireToOne(), original)
		s.Equal(threeDays, s.allRowsOf(first)["acme"])

		last := source.mustBackUp()
		s.NoError(s.expireToOne())
		s.Equal(threeDays, s.allRowsOf(last)["acme"])
	})
}

func TestALastCopyOutlivesARetentionThatIsShortenedByMistake(t *testing.T) {
	play(t, func(s *scene) {
		source := s.withLastCopies()
		doubts := source.doubts
		source.outline.Horizon, source.doubts = firstDay+3, nil
		source.mustBackUp()
		s.NoError(s.expireToOne(), "the newest backup lists the last copies")
		s.Equal(len(threeDays), s.filesWith("acme"))
		source.outline.Horizon, source.doubts = firstDay, doubts
		s.Equal(threeDays, s.allRowsOf(source.mustBackUp())["acme"])

		source.outline.Horizon, source.outline.PurgeLine, source.doubts = firstDay+3, firstDay+3, nil
		source.mustBackUp()
		s.NoError(s.expireToOne())
		s.Zero(s.filesWith("acme"))
	})
}

func TestABackupStaysWhileOnlyItListsTheLastCopiesOfHiddenDays(t *testing.T) {
	play(t, func(s *scene) {
		away := map[string]bool{}
		s.place.Bucket = tiered{s.place.Bucket, away, nil}
		source := s.withLastCopies()
		lister := source.mustBackUp()
		s.NoError(s.expireToOne())
		source.outline.Horizon, source.doubts, away[lister+".backup"] = firstDay+3, nil, true
		source.mustBackUp()
		clear(away)
		s.ErrorContains(s.expireToOne(), "only hidden")
		s.Equal(threeDays, s.allRowsOf(lister)["acme"])
	})
}

func TestAnAcceptedDoubtFailsNoNightlyExpiry(t *testing.T) {
	play(t, func(s *scene) {
		source := s.withLastCopies()
		for range threeDays {
			source.outline.PurgeLine = source.outline.Horizon
			source.outline.Horizon++
			source.mustBackUp()
			s.NoError(s.expireToOne())
		}
	})
}

func TestRowsThatNoBackupKnewToBeLostOutliveAShorterRetention(t *testing.T) {
	for name, misread := range map[string]bool{"the place is sound": false, "a backup cannot read the manifest": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				away := map[string]bool{}
				s.place.Bucket = tiered{s.place.Bucket, away, nil}
				source := s.newCluster(threeDays...)
				source.mustBackUp()
				first := source.mustBackUp()
				s.NoError(s.expireToOne())
				source.lost, source.outline.Horizon = threeDays, firstDay+2
				away[first+".backup"] = misread
				source.mustBackUp()
				clear(away)
				for range 2 {
					source.mustBackUp()
					s.Equal(misread, s.expireToOne() != nil)
				}
				source.outline.Horizon = firstDay
				target := s.newCluster()
				target.mustRestore(source.mustBackUp())
				s.Equal(threeDays, target.rows["acme"], "a last copy is gone")
			})
		})
	}
}

func TestTheFilesOfHiddenDaysFillHolesAndGoWithThePurge(t *testing.T) {
	play(t, func(s *scene) {
		source := s.newCluster(threeDays...)
		source.mustBackUp()
		source.outline.Horizon += 2
		source.purge("other", (firstDay + 3).Start())
		made, err := source.backUp()
		s.NoError(err)
		s.Equal((firstDay + 2).Start(), made.From.UnixMilli())
		s.NoError(s.expireToOne())
		s.Zero(s.filesWith("other"))
		s.Equal(threeDays[2:], s.allRowsOf(string(made.ID))["acme"], "another cluster gets only the days that the backup covers")

		source.outline.Horizon = firstDay
		source.mustRestore(string(made.ID))
		s.Equal(threeDays, source.rows["acme"])

		source.outline.Horizon, source.outline.PurgeLine = firstDay+2, firstDay+2
		source.mustBackUp()
		s.NoError(s.expireToOne())
		s.Equal(1, s.filesWith("acme"))
	})
}

func TestAnUnsoundFileOfTheNewestBackupStandsForNoHiddenDay(t *testing.T) {
	play(t, func(s *scene) {
		away := map[string]bool{}
		s.place.Bucket = tiered{s.place.Bucket, away, nil}
		source := s.withLastCopies()
		lister, doubts := source.mustBackUp(), source.doubts
		s.NoError(s.expireToOne())
		source.outline.Horizon, source.doubts, away[lister+".backup"] = firstDay+3, nil, true
		source.mustBackUp() // it is whole, and lists no file
		clear(away)
		source.outline.Horizon, source.doubts = firstDay, doubts
		copier := source.mustBackUp()
		source.outline.Horizon, source.doubts = firstDay+3, nil
		source.mustBackUp()
		for _, f := range s.disk.Files(placeDir) {
			if strings.HasPrefix(f.Name, copier+"_") {
				s.NoError(s.place.Bucket.Delete(context.Background(), f.Name))
			}
		}
		s.ErrorContains(s.expireToOne(), "only hidden")
	})
}

func TestARestoreGivesItsOwnSiteTheHiddenDaysThatAreNotPurged(t *testing.T) {
	play(t, func(s *scene) {
		source := s.newCluster(threeDays...)
		source.mustBackUp()
		source.outline.Horizon += 2
		id := source.mustBackUp()
		source.outline.PurgeLine++
		report, err := source.restore(id, "")
		s.NoError(err)
		s.ElementsMatch(threeDays[1:], report.Days)
		s.Equal(threeDays[1:], source.rows["acme"])
	})
}

// failReads makes some files of the place unreadable, and all others readable.
func (s *scene) failReads(names ...string) {
	s.disk.SetHook(func(op simdisk.Op) error {
		if slices.Contains(names, op.Name) {
			return syscall.EIO
		}
		return nil
	})
}

func TestAnUnreadLastCopyOutlivesABackupWithAGap(t *testing.T) {
	lastDay := threeDays[2]
	for name, gap := range map[string]query.Gap{
		"on another day": {Shard: extent.All, MinTime: lastDay.Start(), MaxTime: lastDay.End(), Cause: "an operator accepted their loss", Accepted: true},
		"that passes":    {Shard: extent.All, MaxTime: lastDay.End(), Cause: "no member answered"},
	} {
		for earlier := range 2 {
			for nights := range 3 {
				t.Run(fmt.Sprint(name, earlier, nights), func(t *testing.T) {
					play(t, func(s *scene) {
						site := s.newCluster(threeDays...)
						for range earlier {
							site.mustBackUp()
						}
						manifest, file := site.mustBackUp()+".backup", s.firstDaysFile()
						s.NoError(s.expireToOne())
						site.saved, site.doubts = threeDays[1:], []query.Lack{{Gap: gap}}
						s.failReads(manifest, file)
						site.mustBackUp()
						site.doubts = nil
						for range nights {
							s.failReads(file)
							site.mustBackUp()
						}
						s.failReads()
						if err := s.expireToOne(); gap.Accepted || nights > 0 {
							s.ErrorContains(err, file)
						}
						s.Equal(file, s.firstDaysFile(), "the last copy is gone")

						last := site.mustBackUp()
						s.NoError(s.expireToOne())
						s.Equal(threeDays, s.allRowsOf(last)["acme"])
					})
				})
			}
		}
	}
}

func TestAnUnreadFileGoesIfTheClusterHadItsRows(t *testing.T) {
	play(t, func(s *scene) {
		site := s.newCluster(threeDays...)
		manifest, file := site.mustBackUp()+".backup", s.firstDaysFile()
		site.doubts = []query.Lack{{Gap: query.Gap{Shard: extent.All, MinTime: threeDays[2].Start(), MaxTime: threeDays[2].End(), Accepted: true}}}
		s.failReads(manifest, file)
		site.mustBackUp()
		s.failReads()
		s.NoError(s.expireToOne())
		s.Equal(len(threeDays), s.filesWith("acme"))
	})
}
