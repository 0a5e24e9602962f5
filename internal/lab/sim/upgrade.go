package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/node/member"
)

// TryFinish asks once, through any node, for the upgrade to be finished.
func (c *Cluster) TryFinish() (finished bool, err error) {
	h := c.anyServing()
	if h == nil {
		return false, nil
	}
	session := h.Node.Session
	h.Process.Do(func() {
		var reply *wire.Finished
		reply, err = member.CallControl(context.Background(), session, wire.FinishUpgrade, &wire.Empty{})
		finished = err == nil && reply.Version == compat.Newest && !reply.Provisional
	})
	return finished, err
}

// FinishUpgrade raises a cluster that began at Settings.Version to the newest, and waits until every serving node has heard.
func (c *Cluster) FinishUpgrade() {
	c.note("upgrade finished")
	c.Await("the upgrade is finished", func() bool {
		finished, _ := c.TryFinish() // it is refused while a control process is down
		return finished
	})
	for _, h := range c.Hosts {
		c.Await(h.Addr+" has heard of the finish", func() bool { return !h.Serving() || h.Node.View.ClusterVersion() == compat.Newest })
	}
}

// ExploreUpgrade runs the random history of one seed on a cluster of the previous release. In a first storm of faults its
// processes go forward and back. In a second they only go forward, and an operator keeps trying to finish.
func ExploreUpgrade(seed uint64, opts Options) (Stats, error) {
	settings := randomSettings(rand.New(rand.NewPCG(seed, 0))) //nolint:gosec // a run must be repeatable
	settings.Version = compat.Oldest
	return Play(seed, settings, opts, func(c *Cluster) {
		c.installEverywhere(compat.Previous())
		badClock := c.anyMachine()
		var finished bool
		for _, finishing := range []bool{false, true} {
			stopClients, s := c.StartClients(), newStorm(c, badClock)
			wait := c.Go(func() { finished = s.rollOut(finishing) })
			s.rage()
			wait()
			stopClients()
			c.Settle()
			c.checkVersions()
		}
		if !finished {
			c.installEverywhere(compat.This())
			c.FinishUpgrade()
		}
		for _, h := range c.Hosts {
			c.Await(h.Addr+" is at the newest version", func() bool { return h.Serving() && h.Node.View.ClusterVersion() == compat.Newest })
		}
		c.Settle()
	})
}

// installEverywhere restarts the processes that run another build.
func (c *Cluster) installEverywhere(b compat.Build) {
	for _, m := range c.Control.Members {
		if m.Build.OrThis() != b {
			m.install(b)
		}
	}
	for _, h := range c.Hosts {
		if h.Build.OrThis() != b {
			h.Stop()
			h.Build = b
			h.AwaitServing()
		}
	}
	c.Converge()
}

func (m *Controller) install(b compat.Build) {
	m.plane.cluster.note("control restarted as "+b.Release, m.Addr)
	m.Build = b
	if !m.Process.Dead() { // or else a fault is keeping it down
		m.Process.Kill()
		m.Start()
		m.plane.Elect()
	}
}

// rollOut changes builds for as long as the storm lasts, and reports whether the upgrade was finished.
func (s *storm) rollOut(finishing bool) (finished bool) {
	pace := s.length / time.Duration(len(s.Hosts)+len(s.Control.Members))
	for s.rest(context.Background(), pace) && s.ctx.Err() == nil {
		b := compat.This()
		if !finishing && s.World.Chance(0.4) {
			b = compat.Previous()
		}
		controls := slices.DeleteFunc(slices.Clone(s.Control.Members), func(m *Controller) bool { return m.Build.OrThis() == b })
		if len(controls) > 0 && s.World.Chance(0.5) {
			pick(s.rand, controls...).install(b)
		}
		s.hold(slices.DeleteFunc(slices.Clone(s.Hosts), func(h *Host) bool { return h.Build.OrThis() == b }), func(h *Host) {
			s.note("node restarted as "+b.Release, h)
			pick(s.rand, h.Stop, h.Kill, h.PowerCut)()
			h.Build = b
		})
		if finishing && !finished {
			if finished, _ = s.TryFinish(); finished { // it is mostly refused
				s.note("upgrade finished in a storm")
			}
		}
		s.checkVersions()
	}
	return finished
}

// checkVersions requires that no node has heard of the newest version while any process is still to be upgraded.
func (c *Cluster) checkVersions() {
	raised := slices.IndexFunc(c.Hosts, func(h *Host) bool { return h.Serving() && h.Node.View.ClusterVersion() == compat.Newest })
	if raised < 0 {
		return
	}
	for _, h := range c.Hosts {
		if h.Build == compat.Previous() {
			c.Failf("%s has heard that the upgrade is finished, but %s runs the previous release", c.Hosts[raised], h)
		}
	}
	for _, m := range c.Control.Members {
		if m.Build == compat.Previous() {
			c.Failf("%s has heard that the upgrade is finished, but %s runs the previous release", c.Hosts[raised], m.Addr)
		}
	}
}
