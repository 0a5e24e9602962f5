package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

func TestAStatusThatSeesAMemberDieDoesNotCountItsCopies(t *testing.T) {
	playSeed(t, *firstSeed, func(s *story) {
		s.beginStuckMove(func() { s.NoError(s.Drain(s.a.ID, false)) })
		s.True(s.Status(s.b).ThreeCopies)

		var status adminapi.Status
		wait := s.Go(func() { status = s.Status(s.b) })
		s.Sleep(500 * time.Millisecond) // it is looking again at the shard that moves
		s.c.Kill()
		wait()
		s.c.Start()
		s.True(slices.ContainsFunc(status.Nodes, func(n adminapi.NodeStatus) bool { return n.ID == s.c.ID && !n.Up }), "status has not seen the death")
		s.False(status.ThreeCopies, "the dead member's copies count")
	}, nodes(6))
}
