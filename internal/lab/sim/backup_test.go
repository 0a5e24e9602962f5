package sim_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// Each backup in these stories is checked against the ledger.

func (s *story) backUp(via *sim.Host, to place.Place, want place.State) place.Summary {
	made, err := s.Backup(via, to)
	s.NoError(err)
	s.Equal(want, made.State, "%v", made.Gaps)
	return made
}

func (s *story) restore(via *sim.Host, from place.Place) (bytes int64) {
	restored, err := s.Restore(via, from)
	s.NoError(err)
	return restored.Bytes
}

func TestABackupHasWhatTheNodeThatIsCalledHasMissed(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.drop(replication(s.c))
		s.drop(fetches(s.c))
		s.save(s.a)
		s.a.Kill()
		s.a.Isolate()
		s.backUp(s.c, s.NewPlace(), place.Whole)
	})
}

func TestABackupThatTwoMembersCannotVouchForIsPartial(t *testing.T) {
	play(t, func(s *story) {
		at := s.NewPlace()
		s.save(s.a)
		s.cut(s.c, s.a, s.b)
		s.save(s.a)
		s.Positive(s.backUp(s.c, at, place.Partial).Bytes, "it has what c holds")
		_, err := s.Restore(s.a, at)
		s.ErrorContains(err, "is partial")

		s.Go(func() {
			s.Sleep(10 * time.Second)
			s.heal()
		})
		s.backUp(s.c, at, place.Whole)
	})
}

func TestABackupNamesADoubt(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.saveOnlyOnAAndB()
		s.loseDisks(s.a, s.b)
		s.backUp(s.c, s.NewPlace(), place.Partial)
	}, noSeals)
}

func TestABackupNamesAHoleUnlessThePlaceHasItsRows(t *testing.T) {
	play(t, func(s *story) {
		earlier := s.NewPlace()
		s.saveParts(2, s.Hosts...)
		s.backUp(s.a, earlier, place.Whole)
		s.loseEveryPart()
		s.Await("there is a hole", func() bool { return len(s.Holes(s.a).Holes) > 0 })
		s.save(s.a)
		s.Empty(s.backUp(s.a, earlier, place.Whole).Gaps)
		s.backUp(s.a, s.NewPlace(), place.Partial)
		s.False(s.Status(s.a).ThreeCopies, "a backup is no copy")

		s.NoError(s.Accept(s.a, adminapi.AcceptRequest{All: true, Reason: "lost"}))
		s.Sleep(time.Second)
		s.NotEmpty(s.backUp(s.a, s.NewPlace(), place.Whole).Gaps)
	}, partsOnly)
}

func TestABackupReadsClosedDaysFromTheLastKeeper(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.saveLate(s.a)
		s.save(s.a)
		s.drop(func(p simnet.Packet) bool {
			return (p.To == s.x.Addr || p.To == s.y.Addr) && (p.Method == "backup.read" || p.Method == "admin.ping")
		})
		s.backUp(s.b, s.NewPlace(), place.Whole)
	})
}

// Both keepers are members of other shards too, for which nobody can vouch now.
func TestABackupWithTwoKeepersAwayHasAllThatTheThirdHolds(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.saveLate(s.a)
		s.save(s.a)
		s.x.Isolate()
		s.y.Isolate()
		made := s.backUp(s.b, s.NewPlace(), place.Partial)
		for _, gap := range made.Gaps {
			s.False(gap.Keys.Contains(s.Series[0].Key), "%v excuses the rows that were saved", gap)
		}
	})
}

func TestALaterBackupCopiesOnlyNewRowsOfAMergedPart(t *testing.T) {
	play(t, func(s *story) {
		at, day := s.NewPlace(), s.World.Now().AddDate(0, 0, -2).Truncate(24*time.Hour)
		saveHours := func(from, to int) {
			for hour := from; hour < to; hour++ {
				var made []*sim.Row
				for range 60 {
					made = append(made, s.NewRows(day.Add(time.Duration(hour)*time.Hour+s.World.Between(0, time.Hour-1)), s.Series[:5]...)...)
				}
				s.NoError(s.Write(s.a, made))
			}
			s.Sleep(time.Second)
			for _, h := range s.Hosts {
				s.NoError(h.Flush())
			}
			for _, h := range s.Hosts {
				s.NoError(h.Do(func(ctx context.Context, n *node.Node) error {
					_, err := n.Admin.Run(ctx, adminapi.ForcedCompact, "")
					return err
				}))
			}
			s.Sleep(time.Minute) // for the inputs to go
		}
		saveHours(0, 8)
		first := s.backUp(s.a, at, place.Whole)
		saveHours(8, 24)
		s.Len(s.a.Parts(), 1)
		grown := s.backUp(s.a, s.NewPlace(), place.Whole).Bytes - first.Bytes
		s.Less(s.backUp(s.a, at, place.Whole).Copied, grown*13/10)
		s.Zero(s.backUp(s.a, at, place.Whole).Copied)
	}, idleCompactor)
}

func TestARestoreFillsAHoleInClosedDaysWithAKeeperAway(t *testing.T) {
	playShelved(t, func(s *shelved) {
		at := s.NewPlace()
		s.handOver()
		s.backUp(s.a, at, place.Whole)
		s.Zero(s.restore(s.a, at), "the cluster lacks nothing")
		s.loseEveryPart()
		s.Await("there is a hole", func() bool { return len(s.Holes(s.a).Holes) > 0 })
		s.z.Isolate()
		s.Positive(s.restore(s.a, at))
		s.whole(s.a)
		s.unaided()
	})
}

func TestARestoreNeedsTwoOwners(t *testing.T) {
	playShelved(t, func(s *shelved) {
		at := s.NewPlace()
		s.handOver()
		s.backUp(s.a, at, place.Whole)
		s.loseEveryPart()
		s.starve(s.y, s.z)
		lift := s.drop(func(p simnet.Packet) bool { return p.Method == "salvage.install" && p.To != s.x.Addr && !p.Reply })
		_, err := s.Restore(s.a, at)
		s.Error(err)
		lift()
		s.Sleep(10 * time.Second)
		s.Positive(held(s.x))
		s.Positive(s.restore(s.a, at), "one copy is not enough to resume from")
		s.Positive(held(s.y))
		s.unaided()
	})
}

func TestTheMembersKnowRestoredRowsAtOnce(t *testing.T) {
	playShelved(t, func(s *shelved) {
		at := s.NewPlace()
		s.handOver()
		s.backUp(s.a, at, place.Whole)
		writes := known(s.a)
		s.drop(func(p simnet.Packet) bool { return p.Method == "keep.inventory" })
		s.loseEveryPart()
		s.wipeTogether(s.a, s.b, s.c)
		s.awaitAllProven()
		a, b, c := s.Members()
		s.Zero(known(a) + known(b) + known(c))
		s.restore(s.x, at)
		for _, member := range []*sim.Host{a, b, c} {
			s.Equal(writes, known(member))
		}
	}, noSeals)
}

func TestBackupsWhileNodesFailAndRowsMove(t *testing.T) {
	playLong(t, func(s *story) {
		at := s.NewPlace()
		stop := s.StartClients()
		for round := range 12 {
			victim := s.Hosts[1+round%(len(s.Hosts)-1)]
			struck := s.Go(func() {
				s.Sleep(s.World.Between(0, 100*time.Millisecond))
				[]func(){victim.Kill, victim.Isolate, victim.PowerCut}[round%3]()
			})
			s.backUp(s.Hosts[0], at, place.Whole)
			struck()
			s.Sleep(s.World.Between(0, 3*time.Second))
			s.heal()
			victim.AwaitServing()
			s.Sleep(2 * time.Second)
		}
		stop()
		s.backUp(s.Hosts[0], at, place.Whole)
		s.Converge()
		for _, h := range s.Hosts {
			s.NoError(h.Flush())
		}
		s.Sleep(time.Second)
		s.loseEveryPart()
		s.restore(s.Hosts[0], at)
		s.unaided()
	}, nodes(6), busyStore, restless, partsOnly, func(s *sim.Settings) {
		s.Tenants, s.SeriesPerTenant, s.BatchRows, s.LateChance, s.MaxLate = 3, 12, 8, 0.3, 72*time.Hour
		s.Policy.ShelfBytes, s.Policy.StandInAfter = 2000, 2*time.Second
	})
}

func TestABackupKeepsAMarkThatARollbackTook(t *testing.T) { endAMark(t, false) }

func TestABackupDropsAMarkThatWasLiftedBeforeARestart(t *testing.T) { endAMark(t, true) }

func endAMark(t *testing.T, lifted bool) {
	t.Helper()
	playLibrary(t, func(l library) {
		at, putBack := l.NewPlace(), l.CopySite()
		l.Converge()
		from, times := quorum.Restore{Source: 1, Backup: "foreign"}, quorum.Lasting
		mark := quorum.Loss{MinTime: times.MinTime, MaxTime: times.MaxTime, Unrestored: &quorum.Unrestored{Restore: from, Keys: extent.Ranges{extent.All}}}
		_, err := l.a.Backups().Mark(context.Background(), &wire.MarkRequest{Add: []quorum.Loss{mark}})
		l.NoError(err)
		l.put("one", "g", "old")
		l.backUp(l.a, at, place.Whole)
		if lifted {
			_, err = l.a.Backups().Mark(context.Background(), &wire.MarkRequest{Lift: []quorum.Restored{{Restore: from, MaxTime: times.MaxTime}}})
			l.NoError(err)
			l.CopySite() // which restarts it
		} else {
			putBack()
		}
		l.Converge()
		l.backUp(l.a, at, place.Whole)
		l.restore(l.a, at)
		l.Sleep(5 * time.Second)
		texts, marked := l.read()
		l.Equal([]string{"one/g old"}, texts)
		l.Equal(!lifted, marked)
	})
}

// Whatever erases the texts of replaced versions has to keep this true.
func TestABackupHasAGroupWhoseLaterVersionsAreLost(t *testing.T) {
	playLibrary(t, func(l library) {
		at, early := l.NewPlace(), map[*sim.Host][]sim.PartFile{}
		l.put("one", "g", "backed_up")
		l.Converge()
		for _, h := range l.Hosts {
			l.NoError(h.Flush())
			early[h] = h.Parts()
		}
		l.backUp(l.a, at, place.Whole)
		l.Sleep(time.Minute)
		l.put("one", "g", "lost")
		l.Sleep(5 * time.Minute)
		for _, h := range l.Hosts {
			l.NoError(h.Flush())
			h.Node.Store.DropLog()
		}
		l.Sleep(5 * time.Second)
		for _, h := range l.Hosts {
			for _, f := range h.Parts() {
				if !slices.ContainsFunc(early[h], func(e sim.PartFile) bool { return f.MaxTime <= e.MaxTime }) {
					for block := range f.Blocks {
						f.RotBlock(block)
					}
				}
			}
		}
		for _, h := range l.Hosts {
			l.NoError(h.Scrub())
		}
		l.Sleep(time.Minute)
		l.acceptEverything()
		l.restore(l.a, at)
		l.has("one/g backed_up")
	}, purgeInAMinute)
}
