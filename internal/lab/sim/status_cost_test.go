package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

func TestWhatAStatusSendsEachNodeDoesNotGrowWithTheFleet(t *testing.T) {
	t.Parallel()
	perNode := map[int]int{}
	for _, size := range []int{6, 24} {
		playSeed(t, *firstSeed, func(s *story) {
			s.Sleep(5 * time.Second)
			s.Status(s.b)
			var bytes int
			lift := s.Intercept(func(p simnet.Packet) (time.Duration, bool) {
				if p.Method == "admin.report" && !p.Reply {
					bytes += p.Bytes
				}
				return 0, false
			})
			s.True(s.Status(s.a).Converged)
			lift()
			perNode[size] = bytes / (size - 1)
		}, nodes(size), settled)
	}
	require.InEpsilon(t, perNode[6], perNode[24], 0.1, fmt.Sprint(perNode))
}

func TestAStatusSendsTheRollAgainIfAnotherHasReplacedIt(t *testing.T) {
	play(t, func(s *story) {
		s.Status(s.a)
		s.delay(2*time.Second, func(p simnet.Packet) bool { return p.From == s.a.Addr && p.Method == "admin.report" && !p.Reply })
		s.drop(func(p simnet.Packet) bool {
			return p.From == s.b.Addr && p.To == s.a.Addr && p.Method == "admin.roll" && !p.Reply
		})
		other := s.Go(func() { s.False(s.statusOf(s.a, s.b).Up) })
		s.True(s.Status(s.a).Converged)
		other()
	})
}
