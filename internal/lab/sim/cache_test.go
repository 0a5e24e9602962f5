package sim_test

import (
	"testing"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim"
)

func TestAPanelIsNeverStale(t *testing.T) { playPanels(t, (*sim.Cluster).Panel) }

func TestAComputedPanelIsNeverStale(t *testing.T) { playPanels(t, (*sim.Cluster).ComputedPanel) }

func playPanels(t *testing.T, panel func(*sim.Cluster, *sim.Host, string) error) {
	playTenants(t, func(s *story) {
		refresh := func(hosts ...*sim.Host) {
			for _, h := range hosts {
				s.NoError(panel(s.Cluster, h, sim.Doomed))
			}
			s.counted(hosts...)
		}
		s.saveAged(3 * oneDay)
		refresh(s.Hosts...)

		s.cut(s.c, s.a, s.b)
		s.NoError(s.Write(s.a, s.NewRows(s.World.Now().Add(-30*time.Hour), s.Series...)))
		s.heal()
		s.Converge()
		refresh(s.c, s.a)

		s.a.Kill()
		s.a.AwaitServing()
		s.saveAged(60 * time.Hour)
		refresh(s.Hosts...)

		for _, retention := range []time.Duration{oneDay, 0} {
			s.NoError(s.SetRetention(sim.Doomed, retention))
			refresh(s.Hosts...)
		}
	})
}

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
