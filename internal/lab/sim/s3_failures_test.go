package sim_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// refuseReads has a host's S3 fail the reads of which refuses says so.
func (s *story) refuseReads(h *sim.Host, refuses func(name string) bool) {
	h.Disk.SetHook(func(op simdisk.Op) error {
		if op.Kind == simdisk.Read && strings.HasSuffix(op.Name, part.Suffix) && refuses(op.Name) {
			return errors.New("503 Service Unavailable")
		}
		return nil
	})
	s.lifts = append(s.lifts, func() { h.Disk.SetHook(nil) })
}

func (s *story) scrubbed(h *sim.Host) (report store.ScrubReport, err error) {
	err = h.Do(func(ctx context.Context, n *node.Node) (err error) {
		report, err = n.Store.Scrub(ctx)
		return err
	})
	return report, err
}

func TestAnObjectThatS3AlwaysFailsToGiveIsRepaired(t *testing.T) {
	for _, finder := range []string{"scrub", "query"} {
		t.Run(finder, func(t *testing.T) {
			play(t, func(s *story) {
				s.saveParts(3, s.Hosts...)
				bad := s.a.Parts()[0].Name
				s.refuseReads(s.a, func(name string) bool { return name == bad })
				lift := s.drop(fetches(s.a))
				if finder == "scrub" {
					_, err := s.scrubbed(s.a)
					s.NoError(err)
				} else {
					s.whole(s.Hosts...)
				}
				s.soon(time.Minute, "the part does not count", func() bool { return !s.Status(s.a).ThreeCopies })
				s.False(s.okToStop(s.a, s.b).OK)
				lift()
				s.soon(time.Minute, "its rows are back", func() bool { return s.Status(s.a).ThreeCopies })
				s.heal()
			}, onS3, partsOnly, idleCompactor)
		})
	}
}

func TestAServerThatFailsManyReadsDamagesNoPart(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(3, s.Hosts...)
		var reads int
		s.refuseReads(s.a, func(string) bool { reads++; return reads%3 == 0 })
		for range 20 {
			report, _ := s.scrubbed(s.a)
			s.Zero(report.Damaged)
		}
		s.Greater(reads, 100)
		s.heal()
	}, onS3, partsOnly, idleCompactor)
}

// refuseSome has S3 fail every third of a host's parts, and keeps the host from fetching their rows.
func (s *story) refuseSome(h *sim.Host) {
	bad := map[string]bool{}
	for i, p := range h.Parts() {
		bad[p.Name] = i%3 == 1
	}
	s.refuseReads(h, func(name string) bool { return bad[name] })
	s.drop(fetches(h))
}

func TestASiteThatRestartsWhileS3FailsSomePartsServes(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(6, s.Hosts...)
		for _, h := range s.Hosts {
			h.PowerCut()
			s.refuseSome(h)
		}
		for _, h := range s.Hosts {
			h.Start()
		}
		s.serveUnready(time.Minute, s.Hosts...)
		s.Sleep(time.Minute)
		s.serveUnready(time.Second, s.Hosts...)
		s.False(s.okToStop(s.a, s.a).OK)
		s.heal()
	}, onS3, partsOnly, idleCompactor)
}

func TestOneNodeThatRestartsWhileS3FailsSomePartsIsNotReady(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(6, s.Hosts...)
		s.a.Stop()
		s.refuseSome(s.a)
		for range 3 {
			s.staysUnready(s.a)
		}
		s.heal()
		s.readyWithThreeCopies(s.a)
	}, onS3, partsOnly, idleCompactor)
}

// restartSiteForAMinute cuts the power of all hosts, and gives them a minute.
func (s *story) restartSiteForAMinute(meanwhile func()) {
	for _, h := range s.Hosts {
		h.PowerCut()
	}
	meanwhile()
	for _, h := range s.Hosts {
		h.Start()
	}
	s.Sleep(time.Minute)
}

func TestASiteThatRestartsTwiceWhileS3FailsSomePartsServes(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(6, s.Hosts...)
		for _, h := range s.Hosts {
			s.refuseSome(h)
		}
		for range 3 {
			s.restartSiteForAMinute(func() {})
			s.serveUnready(time.Second, s.Hosts...)
			s.False(s.okToStop(s.a, s.a).OK)
		}
		s.a.Stop()
		s.staysUnready(s.a) // a rolling operation must stop here
		s.heal()
	}, onS3, partsOnly, idleCompactor)
}

func TestANodeThatLosesPartsWhileS3FailsOthersIsNotReadyWithTheSite(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(6, s.Hosts...)
		for _, h := range s.Hosts {
			s.refuseSome(h)
		}
		s.restartSiteForAMinute(func() {})
		s.restartSiteForAMinute(func() {
			parts := s.a.Parts()
			s.a.Disk.Delete(sim.BucketDir, parts[0].Name)
			s.a.Disk.Delete(sim.BucketDir, parts[2].Name)
		})
		s.False(ready(s.a))
		s.restartSiteForAMinute(func() {})
		s.False(ready(s.a))
		s.heal()
	}, onS3, partsOnly, idleCompactor)
}

func TestAStartSoonStopsCountingAnObjectWhoseReadsHang(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(6, s.Hosts...)
		s.a.Stop()
		bad := s.a.Parts()[0].Name
		s.refuseReads(s.a, func(name string) bool {
			if name == bad {
				sched.Sleep(context.Background(), s.a.Process, 29*time.Second) // about a request's time limit. At 30 s the simulated server's disk would give up
			}
			return name == bad
		})
		lift := s.drop(fetches(s.a))
		s.a.Start()
		s.soon(75*time.Second, "it is ready", func() bool { return ready(s.a) })
		s.False(s.Status(s.a).ThreeCopies, "the object counts as a copy")
		s.False(s.okToStop(s.a, s.b).OK)
		lift()
		s.soon(time.Minute, "its rows are back", func() bool { return s.Status(s.a).ThreeCopies })
		s.heal()
	}, onS3, partsOnly, idleCompactor)
}

func TestTheScrubThatADamagedStartOwesGetsThroughRepeatedOutages(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(60, s.Hosts...)
		s.a.Stop()
		parts := s.a.Parts()
		for i := 0; i < len(parts); i += 3 {
			s.a.Disk.Flip(sim.BucketDir, parts[i].Name, parts[i].Size-20)
		}
		// S3 is away for 8 s after each 12, in which a sample can be read, but not all of the parts.
		began := s.World.Elapsed()
		s.a.Disk.SetHook(func(op simdisk.Op) error {
			switch {
			case op.Dir != sim.BucketDir:
			case (s.World.Elapsed()-began)%(20*time.Second) >= 12*time.Second:
				return errors.New("503 Service Unavailable")
			case op.Kind == simdisk.Read && strings.HasSuffix(op.Name, part.Suffix):
				sched.Sleep(context.Background(), s.a.Process, time.Second)
			}
			return nil
		})
		s.a.Start()
		s.soon(10*time.Minute, "it is ready", func() bool { return ready(s.a) })
		s.a.Disk.SetHook(nil)
		s.Sleep(noticeTime)
		report, err := s.scrubbed(s.a)
		s.NoError(err)
		s.Zero(report.Damaged, "it was ready before it had read all of its parts")
		s.heal()
	}, onS3, partsOnly, idleCompactor)
}

func TestCopiesDoNotCountWhileAFailedReadIsChecked(t *testing.T) {
	for _, finder := range []string{"scrub", "query"} {
		t.Run(finder, func(t *testing.T) {
			play(t, func(s *story) {
				s.saveParts(3, s.Hosts...)
				s.lifts = append(s.lifts, s.a.HangObject(s.a.Parts()[0].Name))
				lift := s.drop(fetches(s.a))
				if n := s.a.Node; finder == "scrub" {
					s.a.Process.Go(func() { _, _ = n.Store.Scrub(context.Background()) }) // status shows what it finds
				} else {
					s.whole(s.Hosts...)
				}
				s.Sleep(40 * time.Second) // for the first read to time out
				s.Zero(s.a.Node.Store.Stats().Quarantined, "the check has ended already")
				for range 60 {
					s.False(s.Status(s.b).ThreeCopies)
					s.False(s.okToStop(s.b, s.b).OK)
					s.Sleep(time.Second)
				}
				s.True(ready(s.a))
				lift()
				s.soon(time.Minute, "its rows are back", func() bool { return s.Status(s.b).ThreeCopies })
				s.heal()
			}, onS3, partsOnly, idleCompactor)
		})
	}
}

func TestANodeWhoseUploadsAreRefusedDoesNotCount(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(2, s.Hosts...)
		s.a.Disk.SetHook(func(op simdisk.Op) error {
			if op.Dir == sim.BucketDir && op.Kind == simdisk.Write {
				return errors.New("403 Forbidden")
			}
			return nil
		})
		s.save(s.a)
		s.Await("a flush has failed", s.a.Node.Store.CannotWrite)
		for range 90 {
			s.Equal("failed", s.statusOf(s.a, s.b).Health)
			s.requireExposed(s.b, s.a.Addr+" is not healthy (3 shards)")
			s.False(s.okToStop(s.b, s.b).OK)
			s.Sleep(time.Second)
		}
		s.a.Disk.SetHook(nil)
		s.soon(time.Minute, "it counts again", func() bool { return s.Status(s.b).Converged })
	}, onS3, func(s *sim.Settings) { s.Tuning.FlushInterval = 2 * time.Second })
}
