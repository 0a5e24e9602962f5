package sim_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

func TestStatusCountsTheShardsThatRefuse(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.b.Kill()
		s.Zero(s.Status(s.a).Refusing)
		s.save(s.a)

		s.c.Kill()
		status := s.Status(s.a)
		s.Equal(adminapi.Refusing{Writes: status.Shards, Queries: status.Shards}, status.Refusing)
		s.Error(s.Write(s.a, s.Scrape()))
		s.refused(s.a)

		s.c.AwaitServing()
		s.Await("nothing is refused", func() bool { return s.Status(s.a).Refusing == adminapi.Refusing{} })
		s.save(s.a)
		s.whole(s.a)
	})
}

func TestStatusCountsWhatAnOutageOfS3Refuses(t *testing.T) {
	play(t, func(s *story) {
		s.saveParts(2, s.Hosts...)
		s.loseBuckets(sim.Refusing, s.a, s.b)
		s.Sleep(noticeTime)
		s.Zero(s.Status(s.a).Refusing)

		s.loseBuckets(sim.Refusing, s.c)
		s.Sleep(noticeTime)
		status := s.Status(s.a)
		s.Equal(adminapi.Refusing{Queries: status.Shards}, status.Refusing)
		s.refused(s.a)
	}, onS3)
}

func TestRefusedUploadsCountAsRefusedWritesOnlyOnceTheHeadsAreFull(t *testing.T) {
	play(t, func(s *story) {
		for _, h := range s.Hosts {
			h.Disk.SetHook(func(op simdisk.Op) error {
				if op.Dir == sim.BucketDir && op.Kind == simdisk.Write {
					return errors.New("403 Forbidden")
				}
				return nil
			})
		}
		s.save(s.a)
		for _, h := range s.Hosts {
			s.Await("a flush has failed", h.Node.Store.CannotWrite)
		}
		s.Zero(s.Status(s.a).Refusing)
		s.save(s.a)

		s.Await("the heads are full", func() bool { return s.Write(s.a, s.Scrape()) != nil })
		status := s.Status(s.a)
		s.Equal(adminapi.Refusing{Writes: status.Shards}, status.Refusing)

		for _, h := range s.Hosts {
			h.Disk.SetHook(nil)
		}
		s.Await("nothing is refused", func() bool { return s.Status(s.a).Refusing == adminapi.Refusing{} })
	}, onS3, func(s *sim.Settings) { s.Tuning.FlushInterval, s.Tuning.MaxHeadBytes = 2*time.Second, 64<<10 })
}

func TestStatusWarnsOfAControlProcessThatIsDown(t *testing.T) {
	play(t, func(s *story) {
		s.Empty(s.Status(s.a).Warnings)
		s.Control.Members[1].Process.Pause()
		s.Control.Elect()
		s.Sleep(5 * time.Second)
		warnings := s.Status(s.a).Warnings
		s.Len(warnings, 1)
		s.Contains(warnings[0], "control process c1 is down (it does not answer), so 2 of 3 are up")
		s.Control.Members[1].Process.Resume()
		s.Control.Elect()
	})
}

func TestAnEmptyControlThatHasHeardNoNodeShowsAsRebuilding(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		lift := s.drop(func(p simnet.Packet) bool {
			return strings.HasPrefix(p.Method, "control.") && p.Method != "control.overview"
		})
		s.Sleep(time.Second) // or a may reuse an answer of the old control
		s.Control.Wipe()
		s.Control.Start()
		s.Await("control answers", func() bool { return s.Status(s.a).Control.Up })
		status := s.Status(s.a)
		s.True(status.Control.Rebuilding)
		s.Contains(strings.Join(status.Reasons, "\n"), "has yet to hear from a node")
		lift()
		s.awaitRebuilt(s.a)
	})
}

// A heal that fills the links holds up the census's answers, while small calls still pass.
func TestStatusCallsNoNodeDownForBeingSlowToAnswer(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.c.Kill()
		s.Sleep(2 * time.Second)
		for _, by := range []time.Duration{500 * time.Millisecond, 5 * time.Second} {
			lift := s.delay(by, func(p simnet.Packet) bool { return p.From == s.b.Addr && p.Reply && p.Method == "admin.roll" })
			for range 2 {
				status := s.Status(s.a)
				s.Zero(status.Refusing)
				s.Regexp("^"+s.c.ID+" since ", status.Outlook.Down)
				s.Equal(by < time.Second, s.statusOf(s.b, s.a).Up)
				s.save(s.a)
			}
			lift()
		}
		s.b.Process.Pause()
		s.Sleep(10 * time.Second)
		s.NotZero(s.Status(s.a).Refusing)
		s.b.Process.Resume()
		s.c.Start()
	})
}

func TestStatusFindsControlUpWhileOneOfItsProcessesIsSilent(t *testing.T) {
	play(t, func(s *story) {
		for _, m := range s.Control.Members {
			s.Sleep(20 * time.Second)
			s.Net.Cut(s.a.Addr, m.Addr)
			control := s.Status(s.a).Control
			s.True(control.Up, control.Error)
			s.heal()
		}
	})
}

func TestANodesFirstStatusWaitsForASlowControl(t *testing.T) {
	play(t, func(s *story) {
		s.a.Kill()
		s.a.AwaitServing()
		s.delay(500*time.Millisecond, calls(s.a, "control.overview"))
		s.True(s.Status(s.a).Control.Up)
	})
}

func TestStatusDoesNotReportAnOutageOfControlThatIsOver(t *testing.T) {
	play(t, func(s *story) {
		s.Control.Kill()
		s.Sleep(5 * time.Second)
		s.False(s.Status(s.a).Control.Up)
		s.Sleep(5 * time.Second)
		s.Control.Start()
		s.Sleep(time.Minute)
		s.True(s.Status(s.a).Control.Up)
	})
}
