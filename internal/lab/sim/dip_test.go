package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// Each sender has one request at a time. With 24 under way the others get their turn in time, and with 12 they would not.
func TestSlowWritesOfFewSendersAreNotShed(t *testing.T) {
	const senders = 40
	play(t, func(s *story) {
		s.save(s.a)
		slowFrom := s.World.Elapsed() + 5*time.Second
		s.delay(100*time.Millisecond, func(p simnet.Packet) bool { return p.Method == "ingest.replicate" && p.Reply })
		s.delay(2100*time.Millisecond, func(p simnet.Packet) bool {
			return p.Method == "ingest.replicate" && !p.Reply && s.World.Elapsed() > slowFrom
		})
		outcomes := s.offer(senders, 50*time.Millisecond, func(int) (err error) {
			for err == nil && s.World.Elapsed() < slowFrom+time.Minute {
				err = s.Write(s.a, s.NewRows(s.World.Now(), s.Series[0]))
			}
			return err
		})
		for i, o := range outcomes {
			s.NoError(o.err, "sender %d", i)
		}
	})
}
