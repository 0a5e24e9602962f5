package sim_test

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/owner"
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
