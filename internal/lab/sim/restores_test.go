package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

func TestASmallOwnerIsSentTwoSlicesAtOnceHoweverManyRestoresRun(t *testing.T) {
	small := func(s *sim.Settings) { s.Tuning.BackgroundBytes = 64 << 20 }
	playShelved(t, func(s *shelved) {
		at := s.NewPlace()
		s.handOver()
		s.backUp(s.a, at, place.Whole)
		s.loseEveryPart()
		var underWay, most int
		lift := s.Intercept(func(p simnet.Packet) (time.Duration, bool) {
			switch {
			case p.Method != "salvage.install":
			case p.Reply && p.From == s.x.Addr:
				underWay--
			case !p.Reply && p.To == s.x.Addr:
				underWay++
				most = max(most, underWay)
				return time.Second, false
			}
			return 0, false
		})
		var waits []func()
		for _, via := range []*sim.Host{s.a, s.b, s.c, s.a, s.b, s.c} {
			waits = append(waits, s.Go(func() { s.restore(via, at) }))
		}
		for _, wait := range waits {
			wait()
		}
		lift()
		s.Equal(2, most)
		s.unaided()
	}, small)
}
