package sim_test

import (
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
)

// missDays has c miss a write on each of so many days, which its peers flush.
func (s *story) missDays(days int) {
	s.c.Kill()
	for day := range days {
		s.NoError(s.Write(s.a, s.NewRows(s.World.Now().AddDate(0, 0, -day), s.Series...)))
	}
	s.NoError(s.a.Flush())
	s.NoError(s.b.Flush())
	s.Sleep(time.Second)
}

func (s *story) awaitHealed() {
	s.c.AwaitServing()
	s.Await("c has fetched", func() bool { return holdsAll(s.c, s.a) })
}

// saveHours writes a row to every series for each minute of yesterday from one hour up to another.
func (s *story) saveHours(from, to int) { s.NoError(s.Write(s.a, s.hours(from, to))) }

func (s *story) hours(from, to int) (rows []*sim.Row) {
	yesterday := s.World.Now().Truncate(24*time.Hour).AddDate(0, 0, -1)
	for minute := from * 60; minute < to*60; minute++ {
		rows = append(rows, s.NewRows(yesterday.Add(time.Duration(minute)*time.Minute), s.Series...)...)
	}
	return rows
}

func TestManyCellsShareTheirCallsAndEdits(t *testing.T) {
	play(t, func(s *story) {
		const days = 80
		s.missDays(days)
		var reads, edits int
		s.drop(func(p simnet.Packet) bool {
			if fetches(s.c)(p) {
				reads++
			}
			return false
		})
		s.c.Disk.SetHook(func(op simdisk.Op) error {
			if op.Kind == simdisk.Sync && strings.HasPrefix(op.Name, index.FileName) {
				edits++
			}
			return nil
		})
		s.awaitHealed()
		s.Less(reads, days/4)
		s.Less(edits, days/4)
		s.unaided()
	}, partsOnly, idleCompactor)
}

func TestASlowSourceHoldsNothingUp(t *testing.T) {
	play(t, func(s *story) {
		s.missDays(80)
		s.delay(9*time.Second, func(p simnet.Packet) bool { return p.To == s.b.Addr && fetches(s.c)(p) })
		began := s.World.Now()
		s.awaitHealed()
		s.Less(s.World.Now().Sub(began), 3*time.Second)
		s.unaided()
	}, partsOnly, idleCompactor)
}

// missAnHourThatIsThenMerged has c miss hour 10, and heal after a and b have merged it with all the others.
func (s *story) missAnHourThatIsThenMerged() {
	s.Converge()
	s.c.Kill()
	s.saveHours(10, 11)
	s.NoError(s.a.Flush())
	s.NoError(s.b.Flush())
	s.compact(s.a, s.b)
	s.Len(s.a.Parts(), 1)
	s.Sleep(time.Second)
	s.awaitHealed()
}

func TestWhatWasMissedIsPickedOutOfAMergedPart(t *testing.T) {
	play(t, func(s *story) {
		s.saveHours(0, 10)
		s.saveHours(11, 20)
		s.missAnHourThatIsThenMerged()
		s.Less(s.c.Node.Fetcher.BytesIn(), blockBytes(s.a)/2)
		s.unaided()
	}, partsOnly, idleCompactor, func(s *sim.Settings) { s.SeriesPerTenant = 3 })
}

func TestWhatWasMissedIsPickedOutFromAmongHeldWrites(t *testing.T) {
	play(t, func(s *story) {
		s.saveHours(0, 20)
		s.missAnHourThatIsThenMerged()
		s.Less(s.c.Node.Fetcher.BytesIn(), blockBytes(s.a), "the part is not copied whole")
		s.unaided()
	}, partsOnly, idleCompactor, func(s *sim.Settings) { s.SeriesPerTenant = 3 })
}

func TestOneBadBlockIsMendedWithoutCopyingItsPart(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.a, s.b, s.c)
		damaged := s.c.Parts()[0]
		damaged.RotBlock(len(damaged.Blocks) / 2)
		s.NoError(s.c.Scrub())
		s.Converge()
		s.AwaitTidy()
		s.NoError(s.c.Scrub())
		s.Zero(s.c.Node.Store.Stats().Quarantined, "the same damage is not found again")
		var written int64
		for _, f := range s.c.Parts() {
			if f.ID != damaged.ID {
				written += part.Bytes(f.Blocks)
			}
		}
		s.Less(written, part.Bytes(damaged.Blocks)/10)
		s.unaided()
	}, partsOnly, idleCompactor, func(s *sim.Settings) { s.SeriesPerTenant, s.Tuning.BlockBytes = 40, 1 })
}
