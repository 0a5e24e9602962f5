package sim_test

import (
	"context"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/storage/owner"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// hang has the selected calls to a host's disk hang until the story heals.
func (s *story) hang(h *sim.Host, selected func(simdisk.Op) bool) {
	s.lifts = append(s.lifts, h.HangCalls(selected))
}

func TestAPartThatHangsWhileItIsFetchedHarmsNoOther(t *testing.T) {
	play(t, func(s *story) {
		s.c.Kill()
		s.saveParts(5, s.a, s.b)
		s.b.Kill()
		hung := s.a.Parts()[0].Name
		s.hang(s.a, func(op simdisk.Op) bool { return op.Kind == simdisk.Read && op.Name == hung })
		s.c.AwaitServing()
		s.soon(2*time.Minute, "c has the other parts", func() bool { return held(s.c) == 4 })
		s.False(slices.ContainsFunc(s.a.Node.Store.Parts(), func(p store.PartStatus) bool { return p.Quarantined && p.File != hung }))
	}, partsOnly, idleCompactor)
}

func TestALogThatHangsAtTheOnlySourceDoesNotStopAHeal(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.c.Kill()
		s.save(s.a)
		s.b.Kill()
		s.hang(s.a, func(op simdisk.Op) bool { return op.Kind == simdisk.Read && strings.Contains(op.Name, ".log") })
		s.c.AwaitServing()
		s.soon(2*time.Minute, "c has all rows", func() bool { return holdsAll(s.c, s.a) })
	})
}

func TestANodeWhoseFlushHangsIsEvicted(t *testing.T) {
	for name, selected := range map[string]func(simdisk.Op) bool{
		"the index":  func(op simdisk.Op) bool { return op.Kind == simdisk.Sync && strings.HasPrefix(op.Name, "index") },
		"the bucket": func(op simdisk.Op) bool { return op.Kind == simdisk.SyncDir && op.Dir == sim.BucketDir },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *story) {
				s.save(s.a)
				s.hang(s.a, selected)
				s.Go(func() { _ = s.a.Flush() })
				s.Sleep(30 * time.Second)
				s.awaitEviction(s.a)
			}, nodes(4), settled)
		})
	}
}

func TestALabelThatStaysUnreadableIsWrittenAgain(t *testing.T) {
	for _, label := range []string{owner.BucketFile, owner.DiskFile} {
		t.Run(label, func(t *testing.T) {
			play(t, func(s *story) {
				spoil := func() {
					s.a.Disk.SetHook(func(op simdisk.Op) error {
						if op.Kind == simdisk.Rename && strings.HasPrefix(op.Name, label) {
							s.a.Disk.SetHook(nil)
						} else if op.Kind == simdisk.Read && op.Name == label {
							return syscall.EIO
						}
						return nil
					})
				}
				s.save(s.a)
				spoil()
				_ = s.a.Flush()
				s.Sleep(time.Minute)
				s.NoError(s.a.Flush())
				s.a.Kill()
				spoil()
				s.a.Start()
				s.soon(time.Minute, "a serves", s.a.Serving)
			})
		})
	}
}

// The holder answers everything else, as it does while its disk hangs only on reads.
func TestABackupGoesOnBesideAHolderWhoseReadsHang(t *testing.T) {
	play(t, func(s *story) {
		for days := range 30 {
			s.saveAged(time.Duration(days) * oneDay)
		}
		s.Converge()
		var asked int
		s.delay(time.Hour, func(p simnet.Packet) bool {
			hangs := p.To == s.c.Addr && p.Method == "backup.read"
			if hangs {
				asked++
			}
			return hangs
		})
		began := s.World.Elapsed()
		s.backUp(s.a, s.NewPlace(), place.Whole)
		s.Positive(asked)
		s.Less(s.World.Elapsed()-began, 20*time.Second, "the backup waits for the holder")
	})
}

func TestAJobEndsIfItsNodeFallsSilent(t *testing.T) {
	play(t, func(s *story) {
		s.delay(time.Hour, func(p simnet.Packet) bool { return p.To == s.c.Addr && calls(s.a, "admin.")(p) })
		began := s.World.Elapsed()
		s.ErrorContains(s.a.Do(func(ctx context.Context, n *node.Node) error {
			return errorOf(n.Admin.Run(context.WithoutCancel(ctx), adminapi.Scrub, s.c.ID))
		}), "stopped answering")
		s.Less(s.World.Elapsed()-began, 2*time.Minute)
	})
}

func TestAnOperatorsFlushEndsOnAHungDisk(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		defer s.a.HungDisk()()
		s.ErrorContains(s.b.Do(func(ctx context.Context, n *node.Node) error {
			ctx, cancel := s.b.Process.WithTimeout(context.WithoutCancel(ctx), 2*time.Minute)
			defer cancel()
			_, err := n.Admin.Run(ctx, adminapi.Flush, s.a.ID)
			return err
		}), "has hung")
	})
}

func TestReadsThatS3HangsOnKeepNoPlacesOnceTheirQueriesHaveEnded(t *testing.T) {
	play(t, func(s *story) {
		const queries = 24
		s.saveParts(3, s.Hosts...)
		s.Sleep(time.Minute)
		all := query.Request{Tenant: s.Series[0].Tenant, MinTime: math.MinInt64, MaxTime: math.MaxInt64}
		recent := all
		recent.MinTime = s.a.Process.Now().Add(-30 * time.Second).UnixMilli()
		s.save(s.a)

		s.lifts = append(s.lifts, s.a.HangObject(s.a.Parts()[0].Name))
		answered := 0
		for range queries {
			s.a.Process.Go(func() {
				if _, err := s.a.Node.Reader.Select(context.Background(), all); err == nil {
					answered++
				}
			})
		}
		s.Sleep(time.Second)
		s.Zero(answered, "they have not met the part")
		s.Sleep(2 * time.Second)
		s.Equal(queries, answered, "by another replica")
		s.within(time.Second, func() { s.NoError(s.Query(s.a, recent)) })
		s.heal()
	}, onS3, partsOnly, idleCompactor)
}
