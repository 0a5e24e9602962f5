package sim_test

import (
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
	"github.com/corvane-telemetry/stemma/internal/storage/owner"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
)

// In these stories a lost disk turns up.

// saveOnlyOnAAndB saves writes that c never hears of, some in parts and some in the log.
func (s *story) saveOnlyOnAAndB() {
	s.c.Stop()
	s.saveParts(2, s.a, s.b)
	s.save(s.a)
	s.Sleep(2 * time.Second) // for control to store the counts
}

// stopAndLoseDisks is loseDisks after a clean stop, which tells control how many commits each disk has.
func (s *story) stopAndLoseDisks(hosts ...*sim.Host) map[*sim.Host]*simdisk.Disk {
	for _, h := range hosts {
		h.Stop()
	}
	return s.loseDisks(hosts...)
}

// stopAndLoseMachines is stopAndLoseDisks with the seals too.
func (s *story) stopAndLoseMachines(hosts ...*sim.Host) map[*sim.Host]*simdisk.Disk {
	for _, h := range hosts {
		h.Stop()
		h.Memory.Wipe()
	}
	return s.loseDisks(hosts...)
}

func playWithAndWithoutSeals(t *testing.T, tell func(*story), changes ...setting) {
	t.Parallel()
	t.Run("with seals", func(t *testing.T) { play(t, tell, changes...) })
	t.Run("without", func(t *testing.T) { play(t, tell, append([]setting{noSeals}, changes...)...) })
}

// loseDisks replaces the hosts' disks with empty ones, and returns what was on them.
func (s *story) loseDisks(hosts ...*sim.Host) map[*sim.Host]*simdisk.Disk {
	lost := images(hosts...)
	for _, h := range hosts {
		h.Wipe()
	}
	s.awaitAllProven()
	return lost
}

func (s *story) salvage(image *simdisk.Disk) salvage.Report {
	report, err := s.Salvage(s.c, image)
	s.NoError(err)
	return report
}

// settleBy salvages a disk that must settle the doubt. Without seals it must leave one to dismiss, since c has restarted and may be an old copy.
func (s *story) settleBy(image *simdisk.Disk) {
	report := s.salvage(image)
	if s.Seals {
		s.Empty(report.Open)
		return
	}
	s.Contains(report.Open[0], "stemma holes dismiss")
	s.dismissAll()
}

func TestSalvageSettlesADoubt(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.saveOnlyOnAAndB()
		lost := s.stopAndLoseMachines(s.a, s.b)
		s.refused(s.Hosts...)

		report := s.salvage(lost[s.a])
		s.Positive(report.Settled)
		s.Empty(report.Open)
		s.unaided()
		s.Zero(s.salvage(lost[s.b]).Bytes, "the cluster lacks nothing more")
	})
}

func TestSalvageLeavesADoubtToDismissIfTheThirdMemberHasRebooted(t *testing.T) {
	play(t, func(s *story) {
		s.saveOnlyOnAAndB()
		s.c.Memory.Wipe()
		report := s.salvage(s.stopAndLoseMachines(s.a, s.b)[s.a])
		s.Zero(report.Settled)
		s.Contains(report.Open[0], "stemma holes dismiss")
		s.refused(s.Hosts...)
		s.dismiss()
		s.unaided()
	})
}

func TestOnlyAnOperatorCanTellTheDiskOfACrashedNodeFromASnapshot(t *testing.T) {
	play(t, func(s *story) {
		s.saveOnlyOnAAndB()
		s.part(s.Control, s.a, s.b)
		snapshot := images(s.a)
		s.save(s.a)
		s.a.PowerCut()
		s.b.PowerCut()
		s.heal()
		lost := s.loseDisks(s.a, s.b)
		for _, image := range []*simdisk.Disk{snapshot[s.a], lost[s.a]} {
			report := s.salvage(image)
			s.Zero(report.Settled)
			s.Len(report.Open, 1)
			s.Contains(report.Open[0], "stemma holes dismiss")
			s.refused(s.Hosts...)
		}
		s.dismiss()
		s.unaided()
	})
}

func TestSalvageFillsAHole(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(2, s.a, s.b, s.c)
		s.save(s.a)
		lost := s.loseDisks(s.a, s.b, s.c) // the seals remember the writes
		s.NotEmpty(s.Holes(s.c).Holes)
		s.salvage(lost[s.b])
		s.unaided()
	})
}

func TestAnOlderCopyGivesItsRowsAndLeavesTheDoubt(t *testing.T) {
	for name, between := range map[string]func(*story){
		"fewer commits": (*story).saveOnlyOnAAndB,
		// The last start's commits were never witnessed, so only its count of starts shows that the copy is old.
		"an earlier start": func(s *story) {
			s.drop(calls(s.a, "control.count", "control.beat"))
			s.a.Kill()
			s.a.AwaitServing()
			s.Sleep(time.Second)
			s.save(s.b)
			s.a.Kill()
			s.heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.saveOnlyOnAAndB()
				old := images(s.a)
				between(s)
				s.loseDisks(s.a, s.b)
				report := s.salvage(old[s.a])
				s.Positive(report.Bytes)
				s.Equal(salvage.Outcome{Open: []string{"the disk is an older copy of the one that was lost"}}, report.Outcome)
				s.False(s.Table().At(s.Series[0].Key).Doubts[0].Dismissible(), "the copy has passed for the lost disk")
				s.refused(s.Hosts...)
			}, noSeals)
		})
	}
}

func TestADamagedDiskGivesItsRowsAndLeavesTheDoubt(t *testing.T) {
	for name, damage := range map[string]func(*simdisk.Disk){
		"its log": func(image *simdisk.Disk) { flipFirst(image, sim.DataDir, ".log", 100) },
		"a part":  func(image *simdisk.Disk) { flipFirst(image, sim.BucketDir, ".part", 20) },
	} {
		t.Run(name, func(t *testing.T) {
			playWithAndWithoutSeals(t, func(s *story) {
				s.saveOnlyOnAAndB()
				s.save(s.a) // so that the damage is not at the end of the log
				lost := s.stopAndLoseMachines(s.a, s.b)
				damage(lost[s.a])
				report := s.salvage(lost[s.a])
				s.Positive(report.Bytes)
				s.True(report.Damaged)
				s.Zero(report.Settled)
				s.refused(s.Hosts...)

				s.settleBy(lost[s.b])
				s.unaided()
			}, partsOnly, idleCompactor)
		})
	}
}

// flipFirst flips a bit near the start of the first file of a kind.
func flipFirst(image *simdisk.Disk, dir, suffix string, offset int64) {
	for _, file := range image.Files(dir) {
		if strings.HasSuffix(file.Name, suffix) {
			image.Flip(dir, file.Name, offset)
			return
		}
	}
}

func TestThreeLostDisksNeedTwoSalvaged(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.saveOnlyOnAAndB()
		lost := s.stopAndLoseDisks(s.a, s.b, s.c)
		s.Equal([]string{"it needs another of the disks that were lost"}, s.salvage(lost[s.c]).Open)
		s.refused(s.Hosts...)
		s.salvage(lost[s.a])
		s.unaided()
	}, noSeals)
}

// The disk knows of writes whose rows it never had. They must become a hole, not a short answer.
func TestSalvageGivesTheKnowledgeToo(t *testing.T) {
	play(t, func(s *story) {
		s.saveOnlyOnAAndB()
		s.a.Wipe() // its seal stays
		s.drop(fetches(s.a))
		s.a.AwaitServing()
		s.Sleep(2 * time.Second)
		s.a.Memory.Wipe()
		s.b.Memory.Wipe()
		lost := s.stopAndLoseDisks(s.a, s.b)
		s.heal()
		s.Positive(s.salvage(lost[s.a]).Settled)
		s.NotEmpty(s.Holes(s.c).Holes)
		s.refused(s.Hosts...)
		s.salvage(lost[s.b])
		s.unaided()
	})
}

func TestTheDiskOfAForgottenNodeSettlesItsDoubt(t *testing.T) {
	playWithAndWithoutSeals(t, func(s *story) {
		s.saveOnlyOnAAndB()
		s.a.Stop()
		lost := images(s.a)
		s.a.Destroy()
		s.b.Wipe()
		s.b.PowerCut()
		s.b.Start()
		s.c.Start()
		s.Forget(s.a.ID)
		s.AddHost()
		s.Sleep(time.Minute)
		s.refused(s.c)
		s.settleBy(lost[s.a])
		s.unaided()
	})
}

func TestSalvageDoesNotEndAHalt(t *testing.T) {
	play(t, func(s *story) {
		s.saveOnlyOnAAndB()
		lost := images(s.a)
		for _, twin := range []*sim.Host{s.a.Replace(), s.b.Replace()} {
			twin.Scrap()
		}
		s.awaitAllProven()
		s.Equal([]string{"old machines may still be saving writes, which no disk can rule out"}, s.salvage(lost[s.a]).Open)
		result, err := s.tryDismiss(adminapi.DismissRequest{All: true})
		s.NoError(err)
		s.Empty(result.Dismissed)
		s.refused(s.Hosts...)
	})
}

// The disk has flushed nothing, so its index lists no part by which to know its bucket.
func TestSalvageRefusesAnUnlabelledBucketThatNothingTiesToTheCluster(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		lost := s.loseDisks(s.a)[s.a]
		lost.Delete(sim.BucketDir, owner.BucketFile)
		foreign := part.Name(parttest.Day, 1)
		lost.Put(sim.BucketDir, foreign, parttest.Write(t, parttest.Workload(5, 0, 5), 0))
		_, err := s.Salvage(s.b, lost)
		s.ErrorIs(err, salvage.ErrStranger)
		lost.Delete(sim.BucketDir, foreign)
		s.salvage(lost)
	})
}
