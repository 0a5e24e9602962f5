package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// Five of six disks are lost, so no member knows of the rows that the last keeper has.
func TestH4RowsThatOnlyOneKeeperHasAreReadAgain(t *testing.T) {
	for name, away := range map[string]bool{"it is up": false, "it returns after the loss was accepted": true} {
		t.Run(name, func(t *testing.T) {
			playShelved(t, func(s *shelved) {
				s.handOver()
				writes := known(s.a)
				if away {
					s.z.Kill()
				}
				feed := s.starve(s.x, s.y)
				s.wipeTogether(s.a, s.b, s.c, s.x, s.y)
				s.Error(s.QueryAll(s.a, false))
				s.Error(s.narrow(s.a))
				if away {
					s.NoError(s.Accept(s.a, adminapi.AcceptRequest{All: true}))
					s.z.Start()
				}
				feed()
				for _, h := range []*sim.Host{s.a, s.b, s.c} {
					s.soon(time.Minute, "the member knows the writes", func() bool { return h.Serving() && known(h) == writes })
				}
			}, noSeals)
		})
	}
}
