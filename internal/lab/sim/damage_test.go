package sim_test

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
)

// loseEveryPart empties all the buckets, and has the nodes find out.
func (s *story) loseEveryPart() {
	for _, h := range s.Hosts {
		h.DeleteParts()
	}
	for _, h := range s.Hosts {
		s.NoError(h.Scrub())
	}
}

func TestNoWholeCopyAnywhere(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.Hosts...)
		// Each block is left on one replica alone.
		for i, h := range s.Hosts {
			f := h.Parts()[0]
			s.Greater(len(f.Blocks), 3)
			for block := range f.Blocks {
				if block%3 != i {
					f.RotBlock(block)
				}
			}
			s.drop(fetches(h))
		}
		s.whole(s.Hosts...)
		s.unaided()
	}, partsOnly)
}

func TestRepairOutlivesRetention(t *testing.T) {
	play(t, func(s *story) {
		s.NoError(s.Write(s.a, s.NewRows(s.World.Now().Add(-24*time.Hour), s.Series...)))
		s.Converge()
		for _, h := range s.Hosts {
			s.NoError(h.Flush())
		}
		s.Sleep(time.Second)
		stale := s.c.Disk.Durable()
		s.loseEveryPart()
		s.Equal(1, s.Status(s.a).Holes)
		s.refused(s.a)

		s.Sleep(2 * time.Minute)
		s.c.RollBack(stale)
		s.unaided()
		s.AwaitTidy()
		s.Await("the stale node has dropped the day", func() bool { return len(s.c.Parts()) == 0 })
		s.Zero(s.Status(s.a).Wants)
		s.Zero(held(s.a) + held(s.b) + held(s.c))
	}, partsOnly, func(s *sim.Settings) {
		s.Retention, s.ToMidnight, s.PurgeAfter = 24*time.Hour, time.Minute, time.Second
	})
}

func TestBadInputToAMerge(t *testing.T) {
	const parts = 200
	play(t, func(s *story) {
		s.b.Kill()
		for range parts {
			s.save(s.a)
			s.NoError(s.a.Flush())
		}
		s.Sleep(time.Second)
		s.Len(s.a.Parts(), parts)
		bad, process := s.a.Parts()[0], s.a.Process
		bad.RotBlock(0)
		s.drop(fetches(s.a))

		s.compact(s.a)
		s.Same(process, s.a.Process)
		s.Len(s.a.Node.Store.Parts(), 2, "the others have merged")
		status := s.Status(s.a)
		s.Len(status.Nodes[slices.Index(s.Hosts, s.a)].Quarantined, 1)
		s.unaided()
	}, partsOnly, idleCompactor, func(s *sim.Settings) { s.SeriesPerTenant = 3 })
}

// obliterate destroys a part's footer, and the index that lists it.
func (s *story) obliterate(h *sim.Host, f sim.PartFile) {
	h.Stop()
	f.RotFooter()
	for offset := range int64(len(h.Disk.Bytes(sim.DataDir, index.FileName))) {
		h.Disk.Flip(sim.DataDir, index.FileName, offset)
	}
	h.RotData(index.FileName, 0)
}

func earliest(h *sim.Host) sim.PartFile {
	return slices.MinFunc(h.Parts(), func(x, y sim.PartFile) int { return int(x.MinTime - y.MinTime) })
}

func intactParts(h *sim.Host) int {
	return len(slices.DeleteFunc(h.Node.Store.Parts(), func(p store.PartStatus) bool { return p.Quarantined }))
}

func TestUnreadableAndUnknownOnOneReplica(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(5, s.Hosts...)
		s.obliterate(s.a, earliest(s.a))
		s.unaided()
		s.compact(s.a)
		s.Equal(1, intactParts(s.a))
	}, partsOnly, idleCompactor, noSeals)
}

func TestUnreadableAndUnknownEverywhere(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(5, s.Hosts...)
		for _, h := range s.Hosts {
			s.obliterate(h, earliest(h))
		}
		for _, h := range s.Hosts {
			h.AwaitServing()
		}
		s.Await("the hole is named", func() bool { return len(s.Holes(s.a).Holes) == 1 })
		s.refused(s.Hosts...)
		s.compact(s.a)
		s.Equal(1, intactParts(s.a), "merges go on")
	}, partsOnly, idleCompactor)
}

func TestManyGaps(t *testing.T) {
	const days, partsPerDay = 80, 25
	t.Parallel()
	playSeed(t, *firstSeed, func(s *story) {
		for range partsPerDay {
			var rows []*sim.Row
			for day := range days {
				rows = append(rows, s.NewRows(s.World.Now().AddDate(0, 0, -day), s.Series[0])...)
			}
			s.NoError(s.Write(s.a, rows))
			s.Converge()
			for _, h := range s.Hosts {
				s.NoError(h.Flush())
			}
		}
		s.Sleep(time.Second)
		s.save(s.a)
		s.Len(s.a.Parts(), days*partsPerDay)
		s.loseEveryPart()
		s.refused(s.Hosts...)
		err := s.QueryAll(s.a, true)
		s.Equal(query.MaxGaps, strings.Count(err.Error(), "may be missing"))
		s.ErrorContains(err, "more gaps")
	}, partsOnly, idleCompactor)
}

func TestTotalOutage(t *testing.T) {
	play(t, func(s *story) {
		for range 12 {
			s.save(s.a)
		}
		s.Control.Kill()
		for i, h := range s.Hosts {
			h.Kill()
			for _, f := range h.Disk.Files(sim.DataDir) {
				// The first write, which defines the labels, takes up much of the segment.
				if written := len(strings.TrimRight(string(h.Disk.Bytes(sim.DataDir, f.Name)), "\x00")); strings.HasSuffix(f.Name, ".log") {
					h.RotData(f.Name, int64(written*(5+3*i)/12))
				}
			}
		}
		s.Control.Start()
		s.unaided()
	})
}

func TestASweptPartDoesNotComeBack(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.NoError(s.a.Flush())
		s.Sleep(time.Second)
		f := s.a.Parts()[0]
		for block := range f.Blocks {
			f.RotBlock(block)
		}
		// The file outlasts its entry in the index.
		s.a.Disk.SetHook(func(op simdisk.Op) error {
			if op.Kind == simdisk.Remove && op.Name == f.Name {
				return syscall.EIO
			}
			return nil
		})
		s.NoError(s.a.Scrub())
		s.Await("the part is swept", func() bool { return len(s.a.Node.Store.Parts()) == 0 })
		s.Converge()
		s.a.Disk.SetHook(nil)
	}, partsOnly)
}

func TestDisksThatCannotReadForAWhile(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.Hosts...)
		for _, h := range s.Hosts {
			h.Disk.SetFaults(simdisk.Faults{ReadError: 1})
		}
		s.refused(s.Hosts...)
		s.Await("the parts are given up", func() bool { return held(s.a)+held(s.b)+held(s.c) == 0 })
		for _, h := range s.Hosts {
			h.Disk.SetFaults(s.Disk)
		}
		s.Await("a part is back, with no scrub", func() bool { return held(s.a) > 0 })
		s.unaided()
	}, partsOnly)
}

func TestAPartPutBackHealsAHole(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.Hosts...)
		name := s.a.Parts()[0].Name
		backup := s.a.Disk.Bytes(sim.BucketDir, name)
		s.loseEveryPart()
		s.refused(s.a)
		s.b.Disk.Put(sim.BucketDir, name, backup)
		s.unaided()
	}, partsOnly)
}

func TestALostPartIsFoundBehindFoldedClaims(t *testing.T) {
	play(t, func(s *story) {
		s.c.Kill()
		for range 8 {
			s.saveParts(1, s.a, s.b)
			s.compact(s.a, s.b)
		}
		s.unaided()
	}, partsOnly, idleCompactor, func(s *sim.Settings) { s.Tuning.CatalogClaims = 8 })
}
