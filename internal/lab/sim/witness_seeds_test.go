package sim_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

// Two members save a write that only their witnesses hear of. The site then loses power, their disks may be put back,
// and the other nodes return one by one, minutes apart. No answer may be short, and intact disks need no operator.
func TestSeedsWithAbsentWitnesses(t *testing.T) {
	count := *seedCount
	if count == steadySeeds || testing.Short() {
		count /= 10
	}
	for i := range uint64(max(count, 1)) {
		seed := *firstSeed + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 0))
			playSeed(t, seed, func(s *story) { outwaitWitnesses(s, r) }, oneControl, func(s *sim.Settings) {
				s.Nodes, s.Zones, s.SeriesPerTenant = 6+r.IntN(6), 3+r.IntN(2), 1
				s.Nodes = max(s.Nodes, 2*s.Zones)
			})
		})
	}
}

func outwaitWitnesses(s *story, r *rand.Rand) {
	putBack, intact := s.lodgeCounts(), r.IntN(3) == 0
	if !intact {
		putBack(s.a, s.b)
	}
	s.cutPower()
	s.Control.Start()
	late := slices.DeleteFunc(slices.Clone(s.Hosts), func(h *sim.Host) bool { return h == s.a || h == s.b || h == s.c })
	r.Shuffle(len(late), func(i, j int) { late[i], late[j] = late[j], late[i] })
	s.startAll(s.a, s.b, s.c)
	for len(late) > 0 {
		s.Sleep(70 * time.Second)
		s.CheckVouchers()
		switch r.IntN(6) {
		case 0:
			s.Control.Kill()
			s.Control.Start()
		case 1:
			s.a.Kill()
			s.a.Start()
		}
		some := 1 + r.IntN(len(late))
		s.startAll(late[:some]...)
		late = late[some:]
	}
	if s.Sleep(time.Minute); intact {
		s.Empty(s.Holes(s.a).Doubts)
		s.unaided()
	} else {
		s.refused(s.Hosts...)
	}
}
