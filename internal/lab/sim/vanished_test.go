package sim_test

import (
	"testing"
	"time"
)

// A write fails, and is left on one member, where a dashboard reads it. That member then loses its disk.
func TestAPanelForgetsAWriteThatHasVanished(t *testing.T) {
	play(t, func(s *story) {
		tenant := s.Series[0].Tenant
		s.save(s.a)
		s.cut(s.a, s.b, s.c)
		s.Error(s.Write(s.a, s.Scrape()))
		s.drop(fetches(s.b))
		s.drop(fetches(s.c))
		s.drop(calls(s.a, "ingest."))
		s.Net.Heal()
		s.Sleep(5 * time.Second)
		before, err := s.Dashboard(s.a, tenant, false)
		s.NoError(err)

		s.a.Kill()
		s.a.Wipe()
		s.heal()
		s.a.AwaitServing()
		s.Converge()
		fresh, err := s.Dashboard(s.b, tenant, true)
		s.NoError(err)
		s.Less(fresh[0], before[0], "the write has not vanished")
		cached, err := s.Dashboard(s.b, tenant, false)
		s.NoError(err)
		s.Equal(fresh, cached)
	}, nodes(3))
}
