package control

import (
	"context"
	"fmt"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// The cluster version rises in one transaction, once no process is left that could not follow. It never
// falls: a control that has lost it takes it back from the first node that has heard of it.

func (c *Controller) describe(context.Context, *wire.Empty) (*wire.Process, error) {
	p := &wire.Process{Addr: c.cfg.Addr, Build: c.cfg.Endpoint.Build}
	if c.cfg.Voting != nil {
		if err := c.cfg.Voting(); err != nil {
			p.Unready = err.Error()
		}
	}
	return p, nil
}

// version returns the cluster version.
func (s *state) version() compat.Version { return s.Version.OrOldest() }

// raise takes the cluster to version v, unless it is there already.
func (d *draft) raise(v compat.Version) {
	if v > d.Version {
		d.Version = v
		for _, id := range d.ids {
			d.told[id] = true
		}
	}
}

func (t *term) finishUpgrade(ctx context.Context, _ *wire.Empty) (*wire.Finished, error) {
	target, controls := t.Endpoint.Build.Supports, wire.Canvass(ctx, t.Runtime, t.Endpoint, t.Peers)
	borneOut := t.isBorneOut(t.state.Load())
	s, err := t.amend(ctx, func(d *draft) error {
		if len(d.table) == 0 {
			return fmt.Errorf("%w: %s", wire.ErrRefused, wire.Unformed)
		}
		if d.version() >= target {
			return nil
		}
		var nodes []wire.NodeOverview
		for _, id := range d.ids {
			nodes = append(nodes, t.presence(id).overview(&d.state, id, t.Runtime.Uptime()))
		}
		if reasons := wire.Awaited(target, controls, nodes); len(reasons) > 0 {
			return fmt.Errorf("%w: %s", wire.ErrRefused, strings.Join(reasons, "; "))
		}
		if !borneOut { // its records may be an old copy, from before a node went back to the previous release
			return fmt.Errorf("%w: control has yet to hear from most of the nodes", wire.ErrRefused)
		}
		d.raise(target)
		t.Log.Info("finishing the upgrade", "cluster_version", target)
		return nil
	})
	if err != nil {
		return nil, err
	}
	stored, err := t.awaitStored(ctx, s, func(hb *wire.Heartbeat) bool { return hb.VersionStored >= s.version() })
	return &wire.Finished{Version: s.version(), Provisional: !stored}, err
}

// firstVersion returns that of a cluster which forms now: the newest, unless a process is known not to support it.
func (t *term) firstVersion(d *draft, controls []wire.Process) compat.Version {
	v := t.Endpoint.Build.Supports
	for _, p := range controls {
		if p.Down == "" {
			v = min(v, p.Build.Supports)
		}
	}
	for _, id := range d.ids {
		if entry := d.nodes[id]; !entry.Node.Forgotten {
			v = min(v, t.presence(id).build(entry).Supports)
		}
	}
	return v
}

// recallVersion takes the cluster version from a node, if control has come back from a copy that is older than the finish.
func (t *term) recallVersion(ctx context.Context, id wire.Identity) error {
	if s := t.state.Load(); id.ClusterVersion <= s.version() || s.Cluster == 0 || id.Cluster != s.Cluster {
		return nil
	}
	_, err := t.transact(ctx, func(d *draft) error {
		d.raise(id.ClusterVersion)
		return nil
	})
	return err
}

// recoverVersion gives a rebuilt control the highest version that any witness has, and at least the oldest.
func (d *draft) recoverVersion(witnesses []*wire.Testimony) {
	if d.Cluster != 0 {
		d.raise(compat.Oldest)
	}
	for _, w := range witnesses {
		if w.ClusterVersion > compat.Oldest {
			d.raise(w.ClusterVersion)
		}
	}
}

// outgrown explains the refusal of a node that cannot work at the cluster's version.
func (s *state) outgrown(id quorum.NodeID) error {
	return fmt.Errorf("the cluster has been upgraded to version %d, which the release of node %s does not support; start release %s",
		s.version(), id, compat.Release)
}

// build returns what a node's latest start runs, as far as control knows.
func (p *presence) build(entry *nodeEntry) compat.Build {
	if hb := p.beat; entry.Build.Supports == 0 && hb != nil && hb.Start == entry.Start {
		return hb.Build
	}
	return entry.Build
}

// noteBuild stores what a node has reported. A rebuild loses that.
func (d *draft) noteBuild(id quorum.NodeID, b compat.Build) {
	if b.Supports > d.nodes[id].Build.Supports {
		d.editNode(id).Build = b
	}
}
