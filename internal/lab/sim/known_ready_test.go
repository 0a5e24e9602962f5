package sim_test

import (
	"testing"
	"time"

	bug "github.com/corvane-telemetry/stemma/internal/lab/known"
)

func TestKnownAWipedStandInIsReadyAfterAMemberHasRestarted(t *testing.T) {
	bug.Fails(t, "wiped-stand-in-waits-for-absent-node", `it waits for rows that it never had`, func(t *testing.T) {
		playShelved(t, func(s *shelved) {
			s.a.Kill()
			s.Await("a has a stand-in", func() bool { return s.seated(s.x) })
			s.b.Stop()
			s.b.AwaitServing()
			s.x.Wipe()
			s.x.Start()
			s.Sleep(2 * time.Minute)
			s.True(ready(s.x), "it waits for rows that it never had")
		})
	})
}
