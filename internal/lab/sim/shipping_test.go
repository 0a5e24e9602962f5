package sim_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// In these stories missed writes arrive as their sources' log records.

// shipsAll has even a few missed rows shipped.
func shipsAll(s *sim.Settings) { s.Tuning.RepairFlushRows = 5 }

// smallParcels makes a shipment of a few writes take several calls and commits.
func smallParcels(s *sim.Settings) { s.Tuning.RepairCycleBytes = 600 }

// missWrites has c miss n scrapes of series whose labels came with a write that it has.
func (s *story) missWrites(n int) {
	s.save(s.a)
	s.cut(s.c, s.a, s.b)
	for range n {
		s.save(s.a)
	}
	s.Sleep(3 * time.Second) // for a to stop sending them
}

// shipped requires that c catches up from the others' logs alone, and that nobody flushes for that.
func (s *story) shipped() {
	parcels, flushes, byID := s.countCalls("repair.parcel"), s.countCalls("repair.flush"), s.countCalls("repair.writes")
	s.heal()
	s.awaitHealed()
	s.Positive(*parcels)
	s.Zero(*flushes + *byID)
}

// readsAlone requires that c has every row, by taking the other two disks away.
func (s *story) readsAlone() {
	s.RequireThreeCopies()
	s.Await("c is proven", func() bool { return s.proven(s.c) })
	s.a.Wipe()
	s.a.AwaitServing()
	s.Await("a has its rows again", func() bool { return holdsAll(s.a, s.c) && s.proven(s.a) })
	s.b.Wipe()
	s.unaided()
}

// holdReplay keeps a host from reading its log until the function that it returns is called.
func (s *story) holdReplay(h *sim.Host) (release func()) {
	held := true
	h.Disk.SetHook(func(op simdisk.Op) error {
		for held && op.Kind == simdisk.Read && strings.HasSuffix(op.Name, ".log") {
			sched.Sleep(context.Background(), h.Process, time.Millisecond)
		}
		return nil
	})
	return func() { held = false }
}

func segmentsOf(h *sim.Host) (names []string) {
	for _, f := range h.Disk.Files(sim.DataDir) {
		if _, ok := segment.ParseName(f.Name); ok {
			names = append(names, f.Name)
		}
	}
	return names
}

func TestMissedWritesAreShippedAndNobodyFlushes(t *testing.T) {
	for name, fault := range map[string]func(*sim.Host){"cut off": func(*sim.Host) {}, "killed": (*sim.Host).Kill, "wiped": (*sim.Host).Wipe} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.missWrites(5)
				fault(s.c)
				s.shipped()
				s.RequireThreeCopies()
				s.Sleep(5 * time.Second)
				s.Empty(slices.Concat(s.a.Parts(), s.b.Parts(), s.c.Parts()))
				s.readsAlone()
			}, shipsAll)
		})
	}
}

func TestFlushedWritesComeAsPartsAndTheRestIsShipped(t *testing.T) {
	play(t, func(s *story) {
		s.cut(s.c, s.a, s.b)
		s.saveParts(3, s.a, s.b)
		for range 3 {
			s.save(s.a)
		}
		s.Sleep(3 * time.Second)
		s.shipped()
		s.Equal(3*len(s.Series), rowsInParts(s.c))
		s.Equal(3*len(s.Series), rowsInParts(s.a))
		s.readsAlone()
	}, shipsAll, idleCompactor)
}

func TestANodeThatReturnsAfterTheLogHasGoneCopiesAtMostOneFlushAgain(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(4, s.a, s.b, s.c)
		s.missWrites(1)
		s.saveParts(3, s.a, s.b)
		s.compact(s.a, s.b)
		s.heal()
		s.awaitHealed()
		s.Sleep(time.Second) // for the files that the copy has replaced to go
		const had, missed, inTheSameFlush = 4, 4, 1
		s.LessOrEqual(rowsInParts(s.c), (had+missed+inTheSameFlush)*len(s.Series))
	}, partsOnly, idleCompactor)
}

// Whatever a node counts as held must be on its disk at that instant.
func TestAShippedCopyCountsOnlyOnceItIsSynced(t *testing.T) {
	play(t, func(s *story) {
		s.missWrites(5)
		s.c.Disk.SetFaults(simdisk.Faults{SyncDelay: 50 * time.Millisecond})
		s.shipped()
		s.RequireThreeCopies()
	}, shipsAll)
}

func TestCrashInsideAShipment(t *testing.T) {
	for name, crash := range map[string]func(*sim.Host){"kill": (*sim.Host).Kill, "power cut": (*sim.Host).PowerCut} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			step := 0
			for crashed := true; crashed; {
				step++
				playSeed(t, *firstSeed, func(s *story) {
					s.missWrites(8)
					var counted int64
					s.c.Disk.CrashBefore(step, func() {
						counted = held(s.c)
						crash(s.c)
					})
					s.heal()
					s.Await("c has fetched", func() bool { return !s.c.Running() || holdsAll(s.c, s.a) })
					if s.c.Running() {
						_ = s.c.Flush() // and so on, until the adopted segments are deleted
						s.Sleep(time.Second)
					}
					s.c.Disk.SetHook(nil)
					if crashed = !s.c.Running(); crashed {
						lift := s.drop(fetches(s.c))
						s.c.AwaitServing()
						s.GreaterOrEqual(held(s.c), counted)
						lift()
					}
					s.unaided()
				}, shipsAll, smallParcels, partsOnly, idleCompactor)
			}
			require.Greater(t, step, 20)
		})
	}
}

func TestASourceCrashesBeforeEachParcel(t *testing.T) {
	t.Parallel()
	parcel := 0
	for crashed := true; crashed; {
		parcel++
		playSeed(t, *firstSeed, func(s *story) {
			s.missWrites(8)
			left := parcel
			var source *sim.Host
			s.heal()
			s.drop(func(p simnet.Packet) bool {
				if calls(s.c, "repair.parcel")(p) {
					if left--; left == 0 {
						source = map[string]*sim.Host{s.a.Addr: s.a, s.b.Addr: s.b}[p.To]
					}
				}
				return source != nil && p.To == source.Addr && calls(s.c, "repair.parcel")(p)
			})
			s.Await("c has fetched", func() bool { return source != nil || holdsAll(s.c, s.a) })
			if crashed = source != nil; crashed {
				source.PowerCut()
				source.Start()
			}
			s.unaided()
		}, shipsAll, smallParcels)
	}
	require.Greater(t, parcel, 3)
}

// The new process numbers its segments from 1 again, and its series in another way.
func TestASourceIsWipedInTheMiddleOfAShipment(t *testing.T) {
	play(t, func(s *story) {
		s.missWrites(8)
		s.heal()
		var source *sim.Host
		var parcels int
		s.delay(4*time.Second, func(p simnet.Packet) bool {
			if !calls(s.c, "repair.parcel")(p) {
				return false
			}
			if parcels++; parcels == 2 {
				source = map[string]*sim.Host{s.a.Addr: s.a, s.b.Addr: s.b}[p.To]
			}
			return parcels == 2
		})
		s.Await("c asks for its second parcel", func() bool { return source != nil })
		source.Wipe()
		source.AwaitServing()
		slices.Reverse(s.Series)
		for range 8 {
			s.save(source)
		}
		s.unaided()
	}, shipsAll, smallParcels)
}

func TestShippedRowsAreNotAnsweredShortBeforeTheirReplay(t *testing.T) {
	play(t, func(s *story) {
		s.missWrites(5)
		release := s.holdReplay(s.c)
		s.shipped()
		s.False(replayed(s.c))
		s.whole(s.c, s.a)

		s.a.Kill()
		s.drop(calls(s.b, "query.")) // so that nothing is read there
		waited := s.Go(func() { s.NoError(s.c.Flush()) })
		_ = s.QueryAll(s.c, false) // the ledger checks any answer
		release()
		waited()
		s.Equal(6*len(s.Series), rowsInParts(s.c))
		s.unaided()
	}, shipsAll, idleCompactor)
}

func TestACopyThatIsNotReplayedYetIsShippedOn(t *testing.T) {
	play(t, func(s *story) {
		s.missWrites(5)
		s.shipped()
		s.c.Kill() // the next process finds the adopted segment as any other
		s.c.AwaitServing()
		s.drop(func(p simnet.Packet) bool { return p.To == s.b.Addr && calls(s.a, "repair.offer")(p) })
		parcels := s.countCalls("repair.parcel")
		s.a.Wipe()
		s.a.AwaitServing()
		s.Await("a has its rows again", func() bool { return holdsAll(s.a, s.c) })
		s.Positive(*parcels)
		s.RequireThreeCopies()
	}, shipsAll)
}

func TestASourceFindsDamageInTheLogThatItShips(t *testing.T) {
	for name, share := range map[string]int64{"labels": 10, "rows": 90} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.missWrites(5)
				damaged := segmentsOf(s.a)[0]
				s.a.RotData(damaged, s.a.Node.Store.Stats().LogBytes*share/100)
				lift := s.drop(func(p simnet.Packet) bool { return p.To == s.b.Addr && calls(s.c, "repair.offer")(p) })
				s.Net.Heal()
				s.Await("a has given up the segment", func() bool { return !slices.Contains(segmentsOf(s.a), damaged) })
				s.awaitHealed()
				lift()
				s.RequireThreeCopies()
			}, shipsAll)
		})
	}
}

func TestDamageToAnAdoptedSegmentIsRepaired(t *testing.T) {
	for name, restart := range map[string]bool{"before its replay": false, "at a start": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.missWrites(5)
				release := s.holdReplay(s.c)
				s.shipped()
				s.c.RotData(slices.Max(segmentsOf(s.c)), 200) // in the labels
				if release(); restart {
					s.c.Kill()
				}
				s.Sleep(time.Second)
				s.unaided()
				s.RequireThreeCopies()
			}, shipsAll)
		})
	}
}

func TestANodeThatCannotReadItsLogIsNotShippedAgain(t *testing.T) {
	play(t, func(s *story) {
		s.missWrites(5)
		mend := s.c.FailReads(simdisk.Read, []string{".log"})
		manifests := s.countCalls("repair.manifests")
		s.heal()
		s.Sleep(20 * time.Second)
		s.Equal(1, *manifests)
		s.Equal(5*len(s.Series), rowsInParts(s.c)-len(s.Series), "the rows have come as parts, beside the write that it had")
		mend()
		s.unaided()
	}, shipsAll, idleCompactor)
}

// Shipped records take commit numbers above those of the node's own last writes, and must not hide that those are gone.
func TestTheCountOfCommitsShowsALostTailBehindAnAdoptedSegment(t *testing.T) {
	play(t, func(s *story) {
		s.missWrites(5)
		own := segmentsOf(s.c)[0]
		s.shipped()
		s.Sleep(time.Second)
		s.c.Kill()
		counted := s.c.Node.Store.Commits()
		s.c.RotData(own, wal.HeaderBytes)
		s.c.Disk.Put(sim.DataDir, own, s.c.Disk.Bytes(sim.DataDir, own)[:wal.HeaderBytes])
		s.c.AwaitServing()
		s.Less(s.c.Node.Store.Boot().Commits, counted)
		s.unaided()
	}, shipsAll)
}

// The parcel was packed before the purge. The node that gets it has heard of that, and has nothing left to erase.
func TestAPurgedRowIsNotShipped(t *testing.T) {
	play(t, func(s *story) {
		s.c.Kill()
		for range 5 {
			s.save(s.a)
		}
		var packed bool
		s.delay(6*time.Second, func(p simnet.Packet) bool {
			late := !packed && p.Reply && p.Method == "repair.parcel"
			packed = packed || late
			return late
		})
		s.drop(calls(s.c, "repair.blocks", "repair.writes"))
		s.c.Start()
		s.Await("a parcel is on its way", func() bool { return packed })
		s.NoError(s.DeleteTenant(deleteNow))
		for range 100 {
			s.Sleep(100 * time.Millisecond)
			s.NotContains(s.doomedHolders(), s.c.Addr)
		}
		s.heal()
		s.erasedInAMinute()
	}, shipsAll, namesakes, oneControl)
}

func TestAPurgeBetweenAShipmentAndItsReplay(t *testing.T) {
	play(t, func(s *story) {
		s.missWrites(5)
		release := s.holdReplay(s.c)
		s.shipped()
		s.NoError(s.DeleteTenant(deleteNow))
		s.Sleep(3 * time.Second)
		release()
		s.erasedInAMinute()
	}, shipsAll, namesakes, oneControl)
}

func TestADayClosesBetweenAShipmentAndItsReplay(t *testing.T) {
	play(t, func(s *story) {
		s.missWrites(5)
		release := s.holdReplay(s.c)
		s.shipped()
		day := extent.DayOf(s.World.Now().UnixMilli())
		s.Await("the day has closed", func() bool { return s.PastDays().Closed(day) })
		s.Sleep(5 * time.Second)
		s.CheckDisks()
		release()
		s.unaided()
		s.AwaitTidy()
	}, shipsAll, nodes(6), func(s *sim.Settings) { s.ToMidnight, s.Policy.CloseAfter = 15*time.Second, time.Second })
}

// A series is spelled out once in a segment, here by a write of the shard from before its split, and of another day.
func TestLabelsAreShippedFromOtherCells(t *testing.T) {
	play(t, func(s *story) {
		s.NoError(s.Write(s.a, s.NewRows(s.World.Now().Add(-24*time.Hour), s.Series...)))
		s.scatter()
		s.Converge()
		s.a, s.b, s.c = s.Members()
		s.missWrites(5)
		parcels := s.countCalls("repair.parcel")
		s.unaided()
		s.Positive(*parcels)
		s.RequireThreeCopies()
	}, shipsAll, nodes(5), restless)
}

func TestAMovedSeatIsShipped(t *testing.T) {
	play(t, func(s *story) {
		for range 5 {
			s.save(s.a)
		}
		parcels, flushes := s.countCalls("repair.parcel"), s.countCalls("repair.flush")
		s.NoError(s.Drain(s.a.ID, false))
		s.Await("a has released", func() bool { return held(s.a) == 0 })
		s.Positive(*parcels)
		s.Zero(*flushes)
		s.Empty(slices.Concat(s.b.Parts(), s.c.Parts()))
		s.RequireThreeCopies()
	}, shipsAll, nodes(4))
}

func TestASlowReceiverIsSentAFlush(t *testing.T) {
	play(t, func(s *story) {
		s.missWrites(60)
		const bytesPerSecond = 2000
		s.Net.Trickle = func(p simnet.Packet) time.Duration {
			if p.To != s.c.Addr || p.Method != "repair.parcel" {
				return 0
			}
			return time.Duration(p.Bytes) * time.Second / bytesPerSecond
		}
		parcels, flushes := s.countCalls("repair.parcel"), s.countCalls("repair.flush")
		s.heal()
		s.awaitHealed()
		s.Positive(*parcels, "its speed is measured")
		s.Positive(*flushes)
		s.unaided()
	}, shipsAll, func(s *sim.Settings) { s.Tuning.RepairCycleBytes = 4000 })
}

func TestAnAdoptedSegmentStaysUntilItIsFlushed(t *testing.T) {
	play(t, func(s *story) {
		s.missWrites(5)
		s.NoError(s.c.Flush())
		release := s.holdReplay(s.c)
		s.shipped()
		for range 2 { // before its replay, and after
			s.c.Node.Store.Cut(extent.Range{}) // has it look at its log
			s.Sleep(time.Second)
			s.RequireThreeCopies()
			release()
		}
	}, shipsAll, partsOnly)
}

func TestAFlappingLinkLeavesFewFilesOpen(t *testing.T) {
	play(t, func(s *story) {
		for range 300 {
			s.missWrites(1)
			s.heal()
			s.awaitHealed()
		}
		s.Greater(len(segmentsOf(s.c)), 256, "most were shipped")
		s.Less(s.c.Disk.OpenFiles(), int64(100))
	}, shipsAll, func(s *sim.Settings) {
		s.SeriesPerTenant, s.Tuning.FlushInterval, s.Tuning.KeepLog = 8, time.Hour, time.Hour
	})
}

func TestWritesAreReadByIDFromAnAdoptedSegment(t *testing.T) {
	play(t, func(s *story) {
		s.missWrites(5)
		release := s.holdReplay(s.c)
		s.shipped()
		cell := s.c.Node.Store.Cells(extent.All, extent.MinDay, extent.MaxDay)[0]
		read := func() {
			s.NoError(s.c.Do(func(ctx context.Context, n *node.Node) error {
				writes, err := n.Store.ReadWrites(ctx, cell.Day, cell.Held, 1<<20)
				s.Len(writes, 6)
				return err
			}))
		}
		waited := s.Go(read)
		s.Sleep(time.Second)
		release()
		waited()
		s.Sleep(time.Second)
		read() // its series have left memory by now
	}, shipsAll)
}

// An adopted segment has a higher number than the one that takes the node's own writes, and must not wait for that to end.
func TestAnAdoptedSegmentGoesOnceItIsFlushed(t *testing.T) {
	play(t, func(s *story) {
		s.missWrites(5)
		s.shipped()
		adopted := slices.Max(segmentsOf(s.c))
		defer s.StartClients()()
		s.NoError(s.c.Do(func(ctx context.Context, n *node.Node) error { return n.Store.Flush(ctx, extent.All) }))
		s.Sleep(time.Second)
		s.NotContains(segmentsOf(s.c), adopted)
	}, shipsAll, partsOnly)
}
