package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// refuseForEpoch saves a write that reaches c only after a has been drained. It returns just after c has refused it.
func (s *story) refuseForEpoch() {
	const late = 2 * time.Second
	s.save(s.b)
	s.Sleep(20 * time.Second) // for c to hear of the stream in a survey
	s.delay(100*time.Millisecond, func(p simnet.Packet) bool { return p.From == s.c.Addr && p.Method == "ingest.replicate" && p.Reply })
	lift := s.delay(late, func(p simnet.Packet) bool { return p.To == s.c.Addr && p.Method == "ingest.replicate" && !p.Reply })
	arrives := s.World.Elapsed() + late
	s.save(s.b)
	lift()
	s.NoError(s.Drain(s.a.ID, false))
	s.Sleep(arrives + 50*time.Millisecond - s.World.Elapsed())
	s.False(s.seated(s.a))
	s.False(holdsAll(s.c, s.b))
}

// loseSecondDelivery keeps the coordinator from sending c the write again, so that c must fetch it.
func (s *story) loseSecondDelivery() {
	const emptyBytes = 300 // more than a call with no write has
	s.drop(func(p simnet.Packet) bool {
		return p.To == s.c.Addr && p.Method == "ingest.replicate" && !p.Reply && p.Bytes > emptyBytes
	})
}

func TestAWriteThatIsRefusedForItsEpochIsFetchedAtOnce(t *testing.T) {
	play(t, func(s *story) {
		s.refuseForEpoch()
		s.Sleep(400 * time.Millisecond)
		s.True(holdsAll(s.c, s.b))
	}, nodes(4))
}

func TestStatusOutwaitsAWriteThatIsRefusedForItsEpoch(t *testing.T) {
	play(t, func(s *story) {
		s.delay(500*time.Millisecond, fetches(s.c))
		s.refuseForEpoch()
		s.loseSecondDelivery()
		s.Sleep(200 * time.Millisecond)
		s.requireSafe(s.b)
	}, nodes(4))
}

func TestStatusReportsAWriteThatStaysMissingAtANewEpoch(t *testing.T) {
	play(t, func(s *story) {
		s.drop(fetches(s.c))
		s.refuseForEpoch()
		s.loseSecondDelivery()
		s.Sleep(200 * time.Millisecond)
		s.Contains(s.Status(s.b).Reasons, string(s.c.ID)+" lacks writes (1 shard)")
	}, nodes(4))
}

func TestAMoveLeavesThreeCopiesThoughRepairIsSlow(t *testing.T) {
	play(t, func(s *story) {
		s.delay(6*time.Second, fetches(s.c))
		s.refuseForEpoch()
		s.Sleep(200 * time.Millisecond)
		s.requireSafe(s.b)
	}, nodes(4))
}

func TestTheWritesOfAMoveReachTheJoinerWithoutRepair(t *testing.T) {
	play(t, func(s *story) {
		joiner := s.outsiders()[0]
		s.drop(fetches(joiner))
		s.delay(time.Second, calls(joiner, "control.propose"))
		s.NoError(s.Drain(s.a.ID, false))
		s.Sleep(500 * time.Millisecond)
		s.NotNil(s.b.Node.View.Table().At(s.Series[0].Key).Move)
		s.save(s.b)
		s.Sleep(time.Second)
		s.True(s.seated(joiner))
		s.True(holdsAll(joiner, s.b))
	}, nodes(4))
}
