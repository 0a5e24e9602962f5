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
