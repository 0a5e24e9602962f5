package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// A round of questions that waits for one node must not begin again for the others each time that they answer.
func TestASlowKeeperSetsOffNoFloodOfQuestions(t *testing.T) {
	playSpread(t, func(s *spread) {
		const seconds = 10
		questions := 0
		s.delay(2*time.Second, func(p simnet.Packet) bool {
			if p.Method != "keep.inventory" || p.Reply {
				return false
			}
			questions++
			return p.To == s.x.Addr
		})
		for range 4 * seconds {
			s.NoError(s.Write(s.a, s.NewRows(s.World.Now().AddDate(0, 0, -3), s.Series...)))
			s.Sleep(time.Second / 4)
		}
		s.Less(questions, 20*seconds*len(s.Hosts), "20 a second for each node")
	})
}
