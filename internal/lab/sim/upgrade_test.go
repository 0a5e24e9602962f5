package sim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/lab/sim"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
)

// beforeTheFinish begins a story at the previous cluster version, with every process on the new release.
func beforeTheFinish(s *sim.Settings) { s.Version = compat.Oldest }

// restartAs restarts a node as a build.
func (s *story) restartAs(h *sim.Host, b compat.Build) {
	h.Stop()
	h.Build = b
	h.AwaitServing()
}

// requireVersion requires that all the nodes have heard of a version, and no later one.
func (s *story) requireVersion(v compat.Version) {
	for _, h := range s.Hosts {
		s.Equal(v, h.Node.View.ClusterVersion(), h.Addr)
	}
}

func (s *story) requireFinishRefused(why string) {
	_, err := s.TryFinish()
	s.ErrorIs(err, wire.ErrRefused)
	s.ErrorContains(err, why)
}

// requireOldBuildRefused starts a node as the previous release on an empty disk, where only control can know better.
func (s *story) requireOldBuildRefused(h *sim.Host) {
	h.Kill()
	h.Wipe()
	h.Build, h.Exit = compat.Previous(), nil
	h.Start()
	s.Await("the old build has exited or serves", func() bool { return h.Exit != nil || h.Serving() })
	s.ErrorContains(h.Exit, "has been upgraded")
	h.Build = compat.This()
	h.AwaitServing()
}

func TestANewClusterIsAtTheNewestVersion(t *testing.T) {
	play(t, func(s *story) {
		s.requireVersion(compat.Newest)
		s.requireOldBuildRefused(s.c)
	})
}

func TestTheFinishWaitsForAnOldNodeThatIsDown(t *testing.T) {
	play(t, func(s *story) {
		s.restartAs(s.c, compat.Previous())
		s.save(s.c)
		s.requireFinishRefused("have not reported the new release: " + string(s.c.ID))
		s.c.Stop()
		s.requireFinishRefused("are down")
		s.requireVersion(compat.Oldest)

		s.c.Build = compat.This()
		s.c.AwaitServing()
		s.c.Stop() // one that has run the new release need not be up
		s.FinishUpgrade()
		s.c.AwaitServing()
		s.requireVersion(compat.Newest)
	}, beforeTheFinish)
}

func TestTheFinishWaitsForEveryControlProcess(t *testing.T) {
	play(t, func(s *story) {
		m := s.Control.Members[0]
		m.Process.Kill()
		s.Control.Elect()
		s.Await("control is active", s.Control.Active)
		s.Sleep(2 * time.Second)
		s.requireFinishRefused("control process c0 is down")
		m.Build = compat.Previous()
		m.Start()
		s.requireFinishRefused("control process c0 runs release " + compat.Previous().Release)
		s.requireVersion(compat.Oldest)
	}, beforeTheFinish)
}

func TestTheIndexRecordsTheFinish(t *testing.T) {
	play(t, func(s *story) {
		s.restartAs(s.a, compat.This())
		s.Equal(compat.Oldest, s.a.Node.Store.Boot().ClusterVersion)
		s.FinishUpgrade()
		s.save(s.a)
		s.a.PowerCut()
		s.a.AwaitServing()
		s.Equal(compat.Newest, s.a.Node.Store.Boot().ClusterVersion)
	}, beforeTheFinish)
}

func TestANodeHearsOfTheFinishFromItsPeers(t *testing.T) {
	play(t, func(s *story) {
		defer s.Intercept(func(p simnet.Packet) (time.Duration, bool) { return 0, p.To == s.c.Addr && p.From[0] == 'c' })()
		s.FinishUpgrade()
		s.requireVersion(compat.Newest)
	}, beforeTheFinish)
}

func TestARebuiltControlKeepsTheVersion(t *testing.T) {
	play(t, func(s *story) {
		s.FinishUpgrade()
		s.Control.Wipe()
		s.Control.Start()
		s.Converge()
		s.requireOldBuildRefused(s.c)
	}, beforeTheFinish)
}

func TestARestoredControlKeepsTheVersion(t *testing.T) {
	play(t, func(s *story) {
		backup := s.Control.Backup()
		s.FinishUpgrade()
		s.Control.Restore(backup)
		s.Sleep(5 * time.Second)
		s.Converge()
		s.requireOldBuildRefused(s.c)
	}, beforeTheFinish)
}

func TestARebuildDoesNotFinishAnUpgrade(t *testing.T) {
	play(t, func(s *story) {
		s.restartAs(s.c, compat.Previous())
		s.Control.Wipe()
		s.Control.Start()
		s.Converge()
		s.save(s.c)
		s.requireFinishRefused(string(s.c.ID))
		s.requireVersion(compat.Oldest)
	}, beforeTheFinish)
}

func TestStatusSaysWhatTheUpgradeWaitsFor(t *testing.T) {
	play(t, func(s *story) {
		s.Empty(s.Status(s.a).Upgrade.WaitingFor)
		s.restartAs(s.c, compat.Previous())
		status := s.Status(s.a)
		s.Equal([]string{"these nodes have not reported the new release: " + string(s.c.ID)}, status.Upgrade.WaitingFor)
		s.Equal(compat.Previous().Release, s.statusOf(s.c, s.a).Version)
		s.restartAs(s.c, compat.This())
		s.FinishUpgrade()
		s.True(s.Status(s.a).Upgrade.Finished())
	}, beforeTheFinish)
}

func TestAnOldCopyOfControlDoesNotFinish(t *testing.T) {
	play(t, func(s *story) {
		backup := s.Control.Backup()
		s.restartAs(s.c, compat.Previous())
		lift := s.Intercept(func(p simnet.Packet) (time.Duration, bool) {
			return 0, p.To[0] == 'c' && p.From[0] == 'n' && p.Method != "control.finish"
		})
		s.Control.Restore(backup)
		s.Await("control is active", s.Control.Active)
		_, err := s.TryFinish()
		s.Error(err)
		lift()
		s.Converge()
		s.requireVersion(compat.Oldest)
	}, beforeTheFinish)
}

func TestUpgradeSeeds(t *testing.T) {
	runs := runSeeds(t, max(*seedCount/4, 1), sim.ExploreUpgrade)
	var total sim.Stats
	for _, run := range runs {
		total.Add(run)
	}
	t.Log(total)
	if len(runs) >= shortSeeds {
		require.Positive(t, total.Events["upgrade finished in a storm"])
	}
}
