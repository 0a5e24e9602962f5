package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// countCalls counts the calls of a method from now on.
func (s *story) countCalls(method string) *int {
	calls := new(int)
	s.Intercept(func(p simnet.Packet) (time.Duration, bool) {
		if p.Method == method && !p.Reply {
			*calls++
		}
		return 0, false
	})
	return calls
}

// writeEvery begins n writes, a pause apart, whatever becomes of the earlier ones, and waits for all.
func (s *story) writeEvery(pause time.Duration, n int, write func()) {
	var waits []func()
	for range n {
		waits = append(waits, s.Go(write))
		s.Sleep(pause)
	}
	for _, wait := range waits {
		wait()
	}
}

func TestWritesThatNobodyCanSaveAreNotTriedOverAndOver(t *testing.T) {
	play(t, func(s *story) {
		const writes = 100
		s.save(s.a)
		s.lifts = append(s.lifts, s.b.ReadOnlyDisk(), s.c.ReadOnlyDisk())
		refused := func() { s.Error(s.Write(s.a, s.NewRows(s.World.Now(), s.Series[0]))) }
		refused()
		forwarded := s.countCalls("ingest.forward")
		s.writeEvery(100*time.Millisecond, writes, refused)
		s.LessOrEqual(*forwarded, 5*writes, "two rounds of two other members")
		s.heal()
		s.save(s.a)
	})
}

func TestRefusedWritesSetOffNoFloodOfSurveys(t *testing.T) {
	play(t, func(s *story) {
		const seconds = 10
		s.save(s.a)
		s.lifts = append(s.lifts, s.c.ReadOnlyDisk())
		surveys := s.countCalls("repair.survey")
		s.writeEvery(5*time.Millisecond, 200*seconds, func() { s.NoError(s.Write(s.a, s.NewRows(s.World.Now(), s.Series[0]))) })
		s.Less(*surveys, 30*seconds)
	})
}

func TestWritesThatWaitShareTheirPings(t *testing.T) {
	play(t, func(s *story) {
		const seconds = 2
		via, pings := s.outsiders()[0], 0
		s.save(via)
		s.delay(seconds*time.Second, func(p simnet.Packet) bool {
			if p.Method == "peer.ping" && !p.Reply {
				pings++
			}
			return p.Method == "ingest.replicate" && p.Reply
		})
		s.writeEvery(2*time.Millisecond, 500*seconds, func() { _ = s.Write(via, s.NewRows(s.World.Now(), s.Series[0])) })
		s.Positive(pings)
		s.Less(pings, 3*20*4*seconds, "20 a second to each member, while any write waits")
	}, nodes(4))
}

func TestAMissedLateWriteGetsItsThirdCopyAtOnce(t *testing.T) {
	playShelved(t, func(s *shelved) {
		s.handOver()
		s.starve(s.x, s.y, s.z)
		lift := s.drop(func(p simnet.Packet) bool { return p.Method == "ingest.replicate" && p.To == s.c.Addr })
		s.saveLate(s.a)
		lift()
		s.Sleep(5 * time.Second)
		s.True(s.Status(s.a).ThreeCopies)
	}, func(s *sim.Settings) { s.Tuning.KeepLog = 0 })
}
