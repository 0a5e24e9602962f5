package sim_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
)

// These stories are of what a node that has lost rows waits for, and of how soon those get their copies.

// staysUnready requires a host to serve for a while, and never to be ready.
func (s *story) staysUnready(h *sim.Host) {
	h.AwaitServing()
	for range 200 {
		s.False(ready(h), "%s is ready", h)
		s.Sleep(100 * time.Millisecond)
	}
}

// soon requires something to come about in a time.
func (s *story) soon(limit time.Duration, what string, done func() bool) {
	began := s.World.Elapsed()
	s.Await(what, done)
	s.Less(s.World.Elapsed()-began, limit, "until %s", what)
}

// readyWithThreeCopies requires a host to be ready soon, and no sooner than all rows have their copies.
func (s *story) readyWithThreeCopies(h *sim.Host) {
	s.soon(time.Minute, h.Addr+" is ready", func() bool { return ready(h) })
	s.True(s.Status(h).ThreeCopies)
}

// trickle writes a late row to some series every second, through any of the hosts that is up, until it is stopped.
func (s *story) trickle(series int, via ...*sim.Host) (stop func()) {
	var stopped bool
	wait := s.Go(func() {
		for !stopped {
			if i := slices.IndexFunc(via, (*sim.Host).Serving); i >= 0 {
				_ = s.Write(via[i], s.NewRows(s.World.Now().AddDate(0, 0, -3), s.Series[:series]...)) // the ledger knows the outcome
			}
			s.Sleep(time.Second)
		}
	})
	return func() {
		stopped = true
		wait()
	}
}

func TestAMemberIsNotReadyUntilItsLateRowsHaveThreeCopies(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		lift := s.starve(s.x, s.y, s.z)
		s.saveLate(s.a)
		s.a.Wipe()
		s.staysUnready(s.a)
		lift()
		s.readyWithThreeCopies(s.a)
	})
}

func TestANodeWithAnEmptyOrOldBucketIsNotReady(t *testing.T) {
	for name, lose := range map[string]func(*sim.Host){
		"empty": (*sim.Host).DeleteParts,
		"old": func(h *sim.Host) {
			for _, p := range h.Parts()[1:] {
				p.Delete()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.saveParts(3, s.Hosts...)
				s.a.Stop()
				lose(s.a)
				lift := s.drop(fetches(s.a))
				s.staysUnready(s.a)
				lift()
				s.readyWithThreeCopies(s.a)
			}, partsOnly, idleCompactor)
		})
	}
}

func TestANodeOnAnOldAndDamagedDiskIsNotReady(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.Hosts...)
		old := s.a.Disk.Durable()
		s.saveParts(2, s.Hosts...)
		s.a.RollBack(old)
		s.a.RotData(index.FileName, int64(len(s.a.Disk.Bytes(sim.DataDir, index.FileName))/2))
		lift := s.drop(fetches(s.a))
		s.staysUnready(s.a)
		s.True(s.a.Node.Store.Boot().Damaged)
		lift()
		s.readyWithThreeCopies(s.a)
	})
}

func TestAKeeperWithNoSeatIsNotReadyUntilItsRowsHaveThreeCopies(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		lift := s.starve(s.Hosts...)
		s.NoError(s.Drain(s.x.ID, false))
		s.Await("x has no seat", func() bool { return len(s.x.Node.View.Mine()) == 0 })
		s.x.Wipe()
		s.staysUnready(s.x)

		added := s.AddHost()
		added.AwaitServing()
		s.True(ready(added), "a new id has nothing to lose")
		lift()
		s.readyWithThreeCopies(s.x)
	})
}

func TestLosingTouchDoesNotEndTheWaitForARefill(t *testing.T) {
	play(t, func(s *story) {
		s.saveAged(5 * oneDay)
		s.a.Wipe()
		lift := s.drop(fetches(s.a))
		s.staysUnready(s.a)
		s.cut(s.a, s.b, s.c)
		s.staysUnready(s.a)
		s.Net.Heal()
		lift()
		s.readyWithThreeCopies(s.a)
	})
}

func TestAForgottenIdOnAnEmptyDiskIsNotReady(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(2, s.a, s.b, s.c)
		lift := s.drop(fetches(s.zoneMate(s.a)))
		s.a.Wipe()
		s.Await("a is forgotten", func() bool {
			return s.b.Do(func(ctx context.Context, n *node.Node) error {
				_, err := n.Admin.Forget(ctx, s.a.ID, false)
				return err
			}) == nil
		})
		s.Await("a has no seat", func() bool { return !s.seated(s.a) })
		liftOwn := s.drop(fetches(s.a))
		s.staysUnready(s.a)
		lift()
		liftOwn()
		s.readyWithThreeCopies(s.a)
	}, nodes(6))
}

func TestAnEmptyNodeBeforeAnEmptyControlIsNotReady(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(2, s.Hosts...)
		s.b.Process.Pause()
		s.c.Process.Pause()
		s.a.Wipe()
		s.Control.Wipe()
		s.Control.Start()
		lift := s.drop(fetches(s.a))
		s.a.AwaitServing()
		s.b.Process.Resume()
		s.c.Process.Resume()
		s.Await("a has records", func() bool { return s.a.Serving() && s.a.Node.View.Ready() })
		s.staysUnready(s.a)
		lift()
		s.readyWithThreeCopies(s.a)
	})
}

func TestANewClusterIsReadyAsSoonAsItHasFormed(t *testing.T) {
	play(t, func(s *story) {
		for _, h := range s.Hosts {
			s.True(ready(h))
			s.False(h.Node.Session.LostRows())
		}
	}, nodes(6))
}

func TestAWipedStandInGetsItsRowsBack(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.b)
		standIn := s.zoneMate(s.a)
		s.a.Kill()
		s.Await("a has a stand-in", func() bool { return s.seated(standIn) })
		s.saveParts(2, s.b, s.c, standIn)
		standIn.Wipe()
		standIn.Start()
		s.soon(time.Minute, "the stand-in is ready", func() bool { return ready(standIn) })
		s.True(holdsAll(standIn, s.b))
	}, nodes(6))
}

func TestANodeThatIsAwayDoesNotKeepAnotherUnready(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.saveParts(1, s.a, s.b, s.c)
		s.y.Kill()
		s.Sleep(time.Minute)
		s.a.Wipe()
		s.a.Start()
		s.soon(30*time.Second, "a is ready", func() bool { return ready(s.a) })
		s.False(s.Status(s.a).ThreeCopies)
	}, patient)
}

func TestWritesSinceItsStartDoNotKeepANodeUnready(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(2, s.Hosts...)
		s.a.Wipe()
		lift := s.drop(fetches(s.a))
		s.staysUnready(s.a)
		s.drop(fetches(s.c))
		s.drop(func(p simnet.Packet) bool { return p.To == s.c.Addr && p.Method == "ingest.replicate" })
		s.save(s.b)
		s.False(s.Status(s.b).ThreeCopies)
		lift()
		s.soon(30*time.Second, "a is ready", func() bool { return ready(s.a) })
	})
}

func TestABackfillThatLosesCopiesIsFetchedAtOnce(t *testing.T) {
	for name, lead := range map[string]time.Duration{"unknown to the keepers": 2 * time.Second, "that the keepers wait for": 40 * time.Second} {
		t.Run(name, func(t *testing.T) {
			playShelved(t, func(s *shelved) {
				s.handOver()
				s.backfill(lead)
				stop := s.trickle(len(s.Series), s.c)
				saved := closedRows(s.c)
				for _, h := range []*sim.Host{s.a, s.b} {
					h.Wipe()
					h.Start()
				}
				s.soon(4*time.Second, "the keepers have the rows", func() bool {
					return !slices.ContainsFunc([]*sim.Host{s.x, s.y, s.z}, func(h *sim.Host) bool { return len(saved.Subtract(closedRows(h))) > 0 })
				})
				stop()
			})
		})
	}
}

func TestLateRowsHoldUpNeitherADrainNorARefill(t *testing.T) {
	for name, series := range map[string]int{"a trickle": 1, "a backfill": 40} {
		t.Run(name, func(t *testing.T) {
			playShelved(t, func(s *shelved) {
				s.shelve(s.x, s.b, s.z) // b is a keeper too, and never without late rows that the others lack
				s.Await("the rows have changed hands", func() bool { return len(s.shelf().Former) == 0 })
				stop := s.trickle(series, s.b)
				s.Sleep(20 * time.Second)
				s.z.Wipe()
				s.z.Start()
				s.soon(20*time.Second, "z is ready", func() bool { return ready(s.z) })
				s.NoError(s.Drain(s.x.ID, false))
				s.soon(30*time.Second, "x is off the shelf", func() bool {
					return len(s.PastDays().Shelves.Overlapping(extent.All).Involving(s.x.ID)) == 0
				})
				stop()
			})
		})
	}
}

// The simulator checks the disks whenever a node becomes ready, and whenever verify or ok-to-stop says yes.
func TestEveryDiskIsReplacedInTurnUnderLateRowsAndMoves(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		stop := s.StartClients()
		s.Sleep(5 * time.Second)
		for _, h := range slices.Clone(s.Hosts) {
			s.Await("it is ok to stop "+h.Addr, func() bool {
				s.Sleep(100 * time.Millisecond)
				return s.OkToStop(h, h).OK
			})
			h.Wipe()
			h.Start()
			s.soon(time.Minute, h.Addr+" is ready", func() bool { return ready(h) })
			if h == s.y {
				s.AddHost()
			}
			s.Sleep(time.Second)
		}
		v := s.Verify(s.a)
		s.True(v.OK, "%+v", v.Problems)
		stop()
		s.unaided()
	}, restless, func(s *sim.Settings) {
		s.LateChance, s.MaxLate, s.BatchRows = 0.5, 3*oneDay, 8
		s.ToMidnight, s.Policy.CloseAfter = 10*time.Second, time.Second
	})
}

func TestLateRowsOfAMoveGetTheirThirdCopyAtOnce(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		leaver, staying := s.a, s.b
		s.backfill(20 * time.Second)
		lift := s.drop(func(p simnet.Packet) bool { return p.Method == "repair.survey" })
		s.NoError(s.Drain(leaver.ID, false))
		s.Await("the move has begun", func() bool { return staying.Node.View.Table().At(s.Series[0].Key).Move != nil })
		s.saveLate(staying)
		s.False(holdsAll(leaver, staying))
		lift()
		s.soon(6*time.Second, "all rows have three copies", func() bool { return !s.seated(leaver) && s.Status(staying).ThreeCopies })
	}, nodes(15))
}

func TestAWipedNodeIsNotNewToAnOldControl(t *testing.T) {
	play(t, func(s *story) {
		backup, founders := s.Control.Backup(), slices.Clone(s.Hosts)
		added := s.AddHost()
		added.AwaitServing()
		s.NoError(s.Drain(s.a.ID, false))
		s.Await("it has a's seat", func() bool { return s.seated(added) })
		s.saveParts(2, s.b, s.c, added)
		s.Sleep(10 * time.Second)
		for _, h := range founders {
			h.Process.Pause()
		}
		added.Wipe()
		s.Control.Restore(backup)
		s.Control.Start()
		everyone := &shelved{story: s}
		lift := everyone.starve(s.Hosts...)
		added.AwaitServing()
		for _, h := range founders {
			h.Process.Resume()
		}
		s.staysUnready(added)
		lift()
		s.readyWithThreeCopies(added)
	})
}

func TestAFormerKeeperWaitsForItsSuccessorAlone(t *testing.T) {
	for name, successorAway := range map[string]bool{"another keeper is away": false, "the successor is away": true} {
		t.Run(name, func(t *testing.T) {
			playShelved(t, func(s *shelved) {
				s.handOver()
				lift := s.starve(s.a)
				s.shelve(s.a, s.y, s.z)
				if successorAway {
					s.a.Kill()
					s.starve(s.x) // or it would make the third copy itself
				} else {
					s.y.Kill()
				}
				s.Sleep(20 * time.Second)
				s.x.Wipe()
				s.staysUnready(s.x)
				if lift(); successorAway {
					s.staysUnready(s.x)
					s.a.Start()
				}
				s.soon(time.Minute, "x is ready", func() bool { return ready(s.x) })
				s.NotEmpty(closedRows(s.a))
			})
		})
	}
}

func TestANodeIsNotReadyOnANewBucketAfterItHasMissedItsParts(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(3, s.Hosts...)
		lift := s.drop(fetches(s.a))
		s.a.DeleteParts()
		s.NoError(s.a.Scrub())
		s.a.Stop()
		s.a.DeleteParts() // and the label, which the node had put back
		s.staysUnready(s.a)
		lift()
		s.readyWithThreeCopies(s.a)
	}, partsOnly)
}

func TestASuccessorThatIsAwayDoesNotEndTheWaitForARefill(t *testing.T) {
	for name, away := range map[string]time.Duration{"for a restart": 2 * time.Second, "for long": time.Minute} {
		t.Run(name, func(t *testing.T) {
			playShelved(t, func(s *shelved) {
				s.handOver()
				s.Sleep(5 * time.Minute) // for the files of a to go
				lift := s.starve(s.a, s.x)
				s.x.Wipe()
				s.Forget(s.x.ID)
				s.Await("a is the keeper", func() bool { return s.shelf().Keeps(s.a.ID) })
				s.staysUnready(s.x)
				s.a.Kill()
				s.Sleep(away)
				s.a.AwaitServing()
				s.staysUnready(s.x)
				lift()
				s.readyWithThreeCopies(s.x)
			})
		})
	}
}

func TestAWipedStandInDoesNotWaitForTheShelvesOfTheNodeThatItAwaits(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.Sleep(time.Minute)
		s.a.Kill()
		s.Await("a has a stand-in", func() bool { return s.seated(s.x) })
		s.x.Wipe()
		s.x.Start()
		s.soon(time.Minute, "x is ready", func() bool { return ready(s.x) })

		s.saveLate(s.b)
		s.x.Wipe()
		lift := s.starve(s.x)
		s.staysUnready(s.x) // it had one of the three copies of those
		lift()
		s.readyAgain(s.x)
	})
}

func TestPartsThatAreAdoptedForADamagedIndexAreCheckedToo(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(3, s.Hosts...)
		s.a.Stop()
		for _, p := range s.a.Parts() {
			for i := range p.Blocks {
				p.RotBlock(i)
			}
		}
		s.a.RotData(index.FileName, 20)
		lift := s.drop(fetches(s.a))
		s.staysUnready(s.a)
		s.True(s.a.Node.Store.Boot().Damaged)
		lift()
		s.readyWithThreeCopies(s.a)
	}, partsOnly, idleCompactor)
}

func TestPartsThatAStartIsStillCheckingAreNoCopies(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(3, s.Hosts...)
		s.a.Stop()
		for _, p := range s.a.Parts() {
			for i := range p.Blocks {
				p.RotBlock(i)
			}
		}
		s.a.Disk.SetFaults(simdisk.Faults{Latency: 100 * time.Millisecond})
		lift := s.drop(fetches(s.a))
		s.a.AwaitServing()
		for range 100 {
			s.False(s.Status(s.b).ThreeCopies)
			s.False(s.OkToStop(s.c, s.b).OK)
			s.Sleep(20 * time.Millisecond)
		}
		s.a.Disk.SetFaults(s.Disk)
		lift()
		s.readyWithThreeCopies(s.a)
	}, partsOnly, idleCompactor)
}

func TestARestartDoesNotEndTheScrubThatASampleCalledFor(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(3, s.Hosts...)
		s.a.Stop()
		sound := s.a.Disk.Durable()
		rot := func(parts []sim.PartFile) {
			for _, p := range parts {
				for i := range p.Blocks {
					p.RotBlock(i)
				}
			}
		}
		files := s.a.Parts()
		rot(files)
		s.a.Disk.SetFaults(simdisk.Faults{Latency: 100 * time.Millisecond})
		lift := s.drop(fetches(s.a))
		s.a.AwaitServing()
		s.Await("the sample has failed", func() bool { return len(s.a.Node.Session.Disk().Refilling) > 0 })
		s.a.Disk.SetFaults(s.Disk)
		s.a.Disk.SetHook(func(op simdisk.Op) error { // the scrub gets nowhere
			if op.Dir != sim.DataDir && op.Kind == simdisk.Read {
				s.Sleep(time.Hour)
			}
			return nil
		})
		s.Sleep(time.Second)
		s.a.Kill()
		s.a.Disk.SetHook(nil)

		// With one part left damaged, the next sample passes, as it would by chance among many.
		for _, p := range files[1:] {
			s.a.Disk.Put(sim.BucketDir, p.Name, sound.Bytes(sim.BucketDir, p.Name))
		}
		s.staysUnready(s.a)
		lift()
		s.readyWithThreeCopies(s.a)
	}, partsOnly, idleCompactor)
}
