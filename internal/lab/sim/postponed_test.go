package sim_test

import (
	"testing"
	"time"
)

func TestRule15AMarkedMemberStartsAndSuppliesRowsWhileAPartnerIsAway(t *testing.T) {
	play(t, func(s *story) {
		s.save(s.a)
		s.Sleep(time.Minute)
		s.c.Kill()
		s.a.Replace().Scrap()
		s.drop(fetches(s.a))
		s.b.PowerCut()
		s.startAll(s.a, s.b)
		s.Await("both are marked", func() bool {
			return s.a.Serving() && s.a.Node.View.Ready() && len(s.Table().At(s.Series[0].Key).Doubts) > 0
		})
		before := s.Table().At(s.Series[0].Key)

		s.cutPower()
		s.heal()
		s.Sleep(time.Hour)
		s.Control.Start()
		s.startAll(s.a, s.b)
		s.Sleep(time.Minute)
		s.True(s.b.Serving(), "b has not started")
		s.True(holdsAll(s.a, s.b))
		s.Equal(before.Doubts, s.Table().At(s.Series[0].Key).Doubts)

		// Until the doubt covers b's last start, b helps nobody to proof.
		s.Contains(s.a.Node.View.Awaited(s.Table().At(s.Series[0].Key)), s.b.ID)

		s.c.Start()
		s.soon(time.Minute, "all are proven", func() bool { return s.proven(s.a) && s.proven(s.b) && s.proven(s.c) })
		s.Greater(s.Table().At(s.Series[0].Key).Doubts[0].Until, before.Doubts[0].Until+time.Hour.Milliseconds())
	})
}
