package sim_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// One node has the last copy of some rows, and its disk lies about the log for a while.
// The rows must come back from the node, or from a salvage of its disk.
func TestLyingDiskSeeds(t *testing.T) {
	t.Parallel()
	for i := range uint64(min(*seedCount, 12*tellings)) {
		seed := *firstSeed + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playSeed(t, seed, func(s *story) { s.misreadLastCopy(rand.New(rand.NewPCG(seed, 0))) }, partsOnly)
		})
	}
}

func (s *story) misreadLastCopy(draw *rand.Rand) {
	crash := func() { []func(){s.a.Kill, s.a.PowerCut, s.a.Stop}[draw.IntN(3)]() }
	s.c.Kill()
	for range 2 + draw.IntN(10) {
		s.save(s.a)
	}
	crash()
	s.b.Wipe()
	recant := s.a.MisreadLog()
	for range 1 + draw.IntN(2) {
		for _, h := range s.Hosts {
			h.Start()
		}
		s.Sleep(time.Second << (2 + draw.IntN(7)))
		if s.a.Serving() && draw.IntN(2) == 0 {
			s.a.Node.Store.DropLog() // as for a purge
			s.Sleep(time.Minute)
		}
		crash()
	}
	if draw.IntN(3) == 0 {
		report, err := s.SalvageWith(s.c, s.a.Disk.Durable(), slowScratch(s.c))
		s.NoError(err)
		s.Empty(report.Unread)
		s.a.Wipe()
		s.a.Start()
		s.Converge()
		s.True(holdsAll(s.c, s.b))
		for _, loss := range s.Holes(s.c).Accepted {
			s.Empty(loss.Writes, "rows were given up")
		}
		return
	}
	s.a.AwaitServing()
	recant()
	s.Sleep(2 * time.Minute)
	s.unaided()
	s.Await("the log goes", func() bool { return len(s.a.Node.Store.Unread()) == 0 })
}

// flushAll flushes the hosts, and waits until their logs are gone.
func (s *story) flushAll(hosts ...*sim.Host) {
	for _, h := range hosts {
		s.NoError(h.Flush())
	}
	s.Await("the logs go", func() bool { return !slices.ContainsFunc(hosts, func(h *sim.Host) bool { return len(logsOf(h)) > 0 }) })
}

func TestAfterAPowerCutTheLogGoesWithNoWarningAndNoCensus(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		for range 2 {
			for _, h := range s.Hosts {
				h.PowerCut()
			}
			for _, h := range s.Hosts {
				h.Start()
			}
			for _, h := range s.Hosts {
				h.AwaitServing()
			}
		}
		s.Sleep(time.Minute)
		s.Empty(s.Status(s.a).Warnings)
		for _, h := range s.Hosts {
			s.Positive(h.Node.Store.RoomToAdopt())
			s.drop(calls(h, "admin.roll"))
		}
		s.flushAll(s.Hosts...)
	}, partsOnly)
}

// No seal and no count shows the last commit, so the start sees just what a power cut leaves.
func TestATailThatIsMisreadAfterAPowerCutIsKept(t *testing.T) {
	play(t, func(s *story) {
		s.c.Kill()
		s.save(s.a)
		s.Sleep(5 * time.Second)
		name := slices.Max(logsOf(s.a))
		right := s.a.Disk.Bytes(sim.DataDir, name)
		s.Control.Kill()
		s.NoError(s.Write(s.a, s.Scrape()))
		s.a.PowerCut()
		s.b.Wipe()
		s.a.Misread(name, simdisk.Lie{From: usedBytes(right), To: 1 << 30})
		s.Control.Start()
		for _, h := range s.Hosts {
			h.Start()
		}
		s.a.AwaitServing()
		s.Empty(s.a.Node.Store.Unread(), "the start had a sign of the loss")
		s.NoError(s.a.Flush())
		s.Sleep(5 * time.Minute)
		s.Contains(s.a.Node.Store.Unread(), name, "status does not name the file beside the hole")

		s.a.Disk.Recant()
		s.Sleep(2 * time.Minute)
		s.unaided()
	}, partsOnly)
}

func TestALossFromBeforeALogWasDamagedDoesNotKeepIt(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(1, s.Hosts...)
		rotAll(s.Hosts...)
		s.Converge()
		s.NotEmpty(s.Holes(s.c).Accepted)

		s.save(s.a)
		s.save(s.a)
		s.a.Kill()
		name := slices.Max(logsOf(s.a))
		s.a.RotData(name, 200)
		s.a.AwaitServing()
		s.Contains(s.a.Node.Store.Unread(), name)
		s.a.Kill()
		s.a.AwaitServing()
		s.Await("it has gone", func() bool { return s.a.Disk.Bytes(sim.DataDir, name) == nil })
	}, partsOnly)
}

func TestAPurgeLeavesTheMisreadLogOfAnAcceptedLoss(t *testing.T) {
	play(t, func(s *story) {
		s.c.Kill()
		s.save(s.a)
		s.save(s.a)
		s.a.Kill()
		s.b.Wipe()
		name := slices.Max(logsOf(s.a))
		s.a.Misread(name, simdisk.Lie{From: 300, To: 310})
		for _, h := range s.Hosts {
			h.Start()
		}
		s.Await("there is a hole", func() bool { return s.c.Serving() && len(s.Holes(s.c).Holes) > 0 })
		s.NoError(s.Accept(s.c, adminapi.AcceptRequest{All: true}))
		s.a.Node.Store.DropLog()
		s.Sleep(5 * time.Minute)
		s.Contains(s.a.Node.Store.Unread(), name)

		s.a.Disk.Recant()
		s.Await("the loss is recovered, and the log goes", func() bool { return s.a.Disk.Bytes(sim.DataDir, name) == nil })
		s.RequireThreeCopies()
	}, partsOnly)
}

func usedBytes(file []byte) int64 { return int64(len(bytes.TrimRight(file, "\x00"))) }
