package sim_test

import (
	"testing"
	"time"
)

func TestANodeThatWaitsForControlAnswersQueriesFromItsPeers(t *testing.T) {
	play(t, func(s *story) {
		s.saveAged(5 * oneDay)
		s.a.Stop()
		s.Control.Kill()
		s.save(s.b) // a's own disk lacks this
		s.a.Start()
		s.Sleep(100 * time.Millisecond)
		s.whole(s.a)
		s.save(s.c)
		s.whole(s.a)
		s.False(s.a.Serving())

		// It is no voter.
		s.c.Kill()
		s.refused(s.a)
		s.Control.Start()
		s.c.AwaitServing()
		s.a.AwaitServing()
		s.unaided()
	}, nodes(6), oneControl)
}

func TestBorrowedRoutesFollowMoves(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.a.Stop()
		s.keepFromControl(s.a)
		s.a.Start()
		s.Sleep(time.Second)
		s.Await("a has a stand-in", func() bool { return !s.seated(s.a) })
		s.NoError(s.Drain(s.b.ID, false))
		s.Await("b has left", func() bool { return !s.seated(s.b) })
		s.c.Kill()
		s.Sleep(time.Second)
		s.save(s.b)
		s.whole(s.a)
		s.c.AwaitServing()
	}, nodes(6))
}
