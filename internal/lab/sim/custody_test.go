package sim_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// rotAll spoils the footer of every part of the hosts.
func rotAll(hosts ...*sim.Host) {
	for _, h := range hosts {
		for _, f := range h.Parts() {
			f.RotFooter()
		}
	}
}

// onRecord reports whether any shard or shelf names a host.
func (s *story) onRecord(h *sim.Host) bool {
	for _, rec := range s.Table() {
		if rec.Involves(h.ID) {
			return true
		}
	}
	return len(s.PastDays().Shelves.Involving(h.ID)) > 0
}

// replaceMachine adds a host in the zone of the first, and drains that one.
func (s *story) replaceMachine() {
	s.AddHost().AwaitServing()
	s.Await("control takes the drain", func() bool { return s.Drain(s.Hosts[0].ID, false) == nil })
}

func byAge(t *testing.T, tell func(s *story, age time.Duration), changes ...setting) {
	t.Parallel()
	for name, age := range map[string]time.Duration{"of an open day": 0, "of a closed day": 5 * oneDay} {
		t.Run(name, func(t *testing.T) { play(t, func(s *story) { tell(s, age) }, changes...) })
	}
}

func TestALeaverKeepsTheLastCopyThatItCannotRead(t *testing.T) {
	byAge(t, func(s *story, age time.Duration) {
		s.saveAged(age)
		s.Sleep(time.Minute)
		leaver := s.Hosts[0]
		rotAll(s.Hosts[1:]...)
		mend := leaver.FailReads(simdisk.Read, sim.PartFiles)
		s.replaceMachine()
		s.Sleep(5 * time.Minute)
		s.CheckDisks()
		s.True(s.onRecord(leaver))

		mend()
		s.unaided()
		s.Await("it has left", func() bool { return !s.onRecord(leaver) && len(leaver.Parts()) == 0 })
	}, partsOnly)
}

func TestALeaverGivesUpWhatItCannotReadOnceOthersHaveIt(t *testing.T) {
	byAge(t, func(s *story, age time.Duration) {
		s.saveAged(age)
		leaver := s.Hosts[0]
		defer leaver.FailReads(simdisk.Read, sim.PartFiles)()
		s.NoError(leaver.Scrub())
		s.replaceMachine()
		s.Await("it has left", func() bool { return !s.onRecord(leaver) && len(leaver.Parts()) == 0 })
	})
}

func TestAnAcceptedLossLetsALeaverGo(t *testing.T) {
	byAge(t, func(s *story, age time.Duration) {
		s.saveAged(age)
		s.Sleep(time.Minute)
		leaver := s.Hosts[0]
		rotAll(s.Hosts...)
		s.replaceMachine()
		s.Sleep(2 * time.Minute)
		s.True(s.onRecord(leaver))

		s.Converge()
		s.Await("it has left", func() bool { return !s.onRecord(leaver) })
		for range 60 {
			s.Sleep(time.Second)
			s.False(s.onRecord(leaver))
		}
	}, partsOnly)
}

// Its file has a write that was never saved, so no member will confirm it, and there is no loss to accept.
func TestALeaverIsNotHeldUpByWritesThatWereNeverSaved(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		leaver := s.Hosts[0]
		leaver.Isolate()
		s.Error(s.Write(leaver, s.Scrape()))
		s.NoError(leaver.Flush())
		s.Sleep(time.Minute)
		leaver.Kill()
		rotAll(leaver)
		s.heal()
		s.replaceMachine()
		s.Await("its seat has gone", func() bool { return !s.seated(leaver) })
		leaver.AwaitServing()
		s.NoError(leaver.Scrub())
		s.Await("it has left", func() bool { return !s.onRecord(leaver) && len(leaver.Node.Store.Parts()) == 0 })
	}, partsOnly)
}

func TestALeaverRefillsFromItsLog(t *testing.T) {
	byAge(t, func(s *story, age time.Duration) {
		leaver := s.Hosts[0]
		leaver.Stop()
		leaver.Tuning.KeepLog = store.DefaultKeepLog
		leaver.AwaitServing()
		s.saveAged(age)
		s.Sleep(time.Minute)
		rotAll(s.Hosts...)
		s.replaceMachine()
		s.Await("it has left", func() bool { return !s.onRecord(leaver) })
		s.unaided()
	}, partsOnly)
}

func TestALogThatAStartCannotReadIsStillACopy(t *testing.T) {
	play(t, func(s *story) {
		s.saveOnTwo()
		s.a.Kill()
		s.b.Wipe()
		mend := s.a.FailReads(simdisk.Read, sim.LogFiles)
		s.heal()
		s.a.AwaitServing()
		s.b.AwaitServing()
		s.Sleep(5 * time.Minute)
		s.CheckDisks()
		s.NotEmpty(s.a.Node.Store.Unread())

		mend()
		s.Await("the others have the rows", func() bool { return held(s.c) > 0 && holdsAll(s.b, s.a) && holdsAll(s.c, s.a) })
	}, partsOnly)
}

// Nobody can tell that the log does not have the lost rows.
func TestAcceptingALossKeepsALogThatCannotBeRead(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.Hosts...)
		s.save(s.a)
		s.a.Kill()
		logs := logsOf(s.a)
		defer s.a.FailReads(simdisk.Read, logs)()
		s.a.AwaitServing()
		rotAll(s.Hosts...)
		s.Converge()
		s.NotEmpty(s.Holes(s.c).Accepted)
		s.AddHost().AwaitServing()
		s.NoError(s.Drain(s.a.ID, false))
		s.Await("the drain ends", func() bool {
			return slices.ContainsFunc(s.Status(s.c).Nodes, func(n adminapi.NodeStatus) bool { return n.ID == s.a.ID && n.Up && !n.Holds() })
		})
		s.Sleep(5 * time.Minute)
		s.Equal(logs, s.a.Node.Store.Unread())
		s.NotNil(s.a.Disk.Bytes(sim.DataDir, logs[0]))
	}, partsOnly)
}

func logsOf(h *sim.Host) (names []string) {
	for _, f := range h.Disk.Files(sim.DataDir) {
		if strings.HasSuffix(f.Name, ".log") {
			names = append(names, f.Name)
		}
	}
	return names
}

func TestALogThatNeverReadsGoesOnceAllRowsAreSafe(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.a.Kill()
		logs := logsOf(s.a)
		defer s.a.FailReads(simdisk.Read, logs)()
		s.a.AwaitServing()
		s.Equal(logs, s.a.Node.Store.Unread())
		s.Await("it has gone", func() bool { return s.a.Disk.Bytes(sim.DataDir, logs[0]) == nil })
		s.unaided()
	})
}

func TestDisksThatAreSlowToComeBackCauseNoDoubt(t *testing.T) {
	for name, files := range map[string][]string{"logs": sim.LogFiles, "indexes": {"index"}} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.save(s.a)
				var mends []func()
				for _, h := range s.Hosts {
					h.PowerCut()
					mends = append(mends, h.FailReads(simdisk.Read, files))
					h.Start()
				}
				s.Sleep(20 * time.Second)
				for _, mend := range mends {
					mend()
				}
				s.unaided()
			})
		})
	}
}

func TestAPartWhoseReadsNeverReturnStallsNothing(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(4, s.Hosts...)
		hung, process := s.a.Parts()[0].Name, s.a.Process
		s.a.Disk.SetHook(func(op simdisk.Op) error {
			if op.Kind == simdisk.Read && op.Name == hung {
				process.Wait(t.Context(), nil, sched.Forever)
			}
			return nil
		})
		defer s.a.Disk.SetHook(nil)
		s.Await("the others are merged, and the part is replaced", func() bool {
			_ = s.a.Compact() // the first runs out of time
			return len(s.a.Parts()) == 1 && !slices.ContainsFunc(s.a.Parts(), func(f sim.PartFile) bool { return f.Name == hung }) && holdsAll(s.a, s.b)
		})
		s.NoError(s.a.Scrub())
	}, partsOnly, idleCompactor)
}

func TestAStopDoesNotWaitForABucketThatHasJustFallenSilent(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(40, s.Hosts...)
		var cure func()
		s.a.Disk.SetHook(func(op simdisk.Op) error {
			if op.Kind == simdisk.Remove && op.Dir == sim.BucketDir && cure == nil {
				cure = s.a.LoseBucket(sim.Silent)
			}
			return nil
		})
		s.NoError(s.a.Compact())
		s.Await("the first input goes", func() bool { return cure != nil })
		s.within(noticeTime, s.a.Stop)
		cure()
	}, onS3, partsOnly, idleCompactor)
}
