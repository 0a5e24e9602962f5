package control

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// The cluster version rises in one transaction, once no process is left that could not follow. It never
// falls: a control that has lost it takes it back from the first node that has heard of it.

// canvassTimeout is how long a control process has to say what it runs.
const canvassTimeout = time.Second

var (
	// FinishUpgrade raises the cluster to the newest version that control supports. It may be repeated.
	FinishUpgrade = rpc.NewMethod[Empty, Finished]("control.finish", ErrRefused)
	// describe is answered by the process that is called, whether or not it is active.
	describe = rpc.NewMethod[Empty, Process]("control.describe")
)

// Finished is the version that the cluster has reached.
type Finished struct {
	Version compat.Version
	// Provisional says that too few nodes have stored it yet for it to survive the loss of control's data.
	Provisional bool
}

// Process is one control process.
type Process struct {
	Addr  string
	Build compat.Build
	// Down says why it did not answer, and Unready why it does not vote although it did.
	Down, Unready string `cbor:",omitempty"`
}

// Canvass asks each of the control processes at addrs what it runs.
func Canvass(ctx context.Context, rt sched.Runtime, e *rpc.Endpoint, addrs []string) []Process {
	ctx, cancel := rt.WithTimeout(ctx, canvassTimeout)
	defer cancel()
	all := make([]Process, len(addrs))
	_ = sched.Each(rt, len(addrs), len(addrs), func(i int) error {
		switch reply, err := describe.Call(ctx, e, addrs[i], &Empty{}); {
		case err == nil && reply.Addr != addrs[i] && slices.Contains(addrs, reply.Addr): // it would count for two
			all[i].Down = e.Misled(addrs[i], reply.Addr).Error()
		case err == nil:
			all[i] = *reply
		case cannotDescribeItself(err):
			all[i].Build = compat.Previous()
		case ctx.Err() != nil:
			all[i].Down = "it does not answer"
		default:
			all[i].Down = err.Error()
		}
		all[i].Addr = addrs[i]
		return nil
	})
	return all
}

func (c *Controller) describe(context.Context, *Empty) (*Process, error) {
	p := &Process{Addr: c.cfg.Addr, Build: c.cfg.Endpoint.Build}
	if c.cfg.Voting != nil {
		if err := c.cfg.Voting(); err != nil {
			p.Unready = err.Error()
		}
	}
	return p, nil
}

// Awaited says which processes keep a cluster from rising to version v, in a phrase for each reason.
func Awaited(v compat.Version, controls []Process, nodes []NodeOverview) (reasons []string) {
	for _, p := range controls {
		if p.Down != "" {
			reasons = append(reasons, fmt.Sprintf("control process %s is down", p.Addr))
		} else if !p.Build.WorksAt(v) {
			reasons = append(reasons, fmt.Sprintf("control process %s runs release %s", p.Addr, p.Build.Release))
		}
	}
	var running, down []quorum.NodeID
	for _, n := range nodes {
		switch id := n.Node.ID; {
		case n.Node.Forgotten || n.Build.WorksAt(v):
		case n.Live:
			running = append(running, id)
		default:
			down = append(down, id)
		}
	}
	if len(running) > 0 {
		reasons = append(reasons, "these nodes have not reported the new release: "+nameNodes(running))
	}
	if len(down) > 0 {
		reasons = append(reasons, "these nodes are down, and must be started on the new release or forgotten: "+nameNodes(down))
	}
	return reasons
}

// version returns the cluster version.
func (s *state) version() compat.Version { return s.Version.OrOldest() }

// raise takes the cluster to version v, unless it is there already.
func (d *draft) raise(v compat.Version) {
	if v > d.version() {
		d.Version = v
		for _, id := range d.ids {
			d.told[id] = true
		}
	}
}

func (t *term) finishUpgrade(ctx context.Context, _ *Empty) (*Finished, error) {
	target, controls := t.Endpoint.Build.Supports, Canvass(ctx, t.Runtime, t.Endpoint, t.Peers)
	borneOut := t.isBorneOut(t.state.Load())
	s, err := t.amend(ctx, func(d *draft) error {
		if len(d.table) == 0 {
			return fmt.Errorf("%w: %s", ErrRefused, Unformed)
		}
		if d.version() >= target {
			return nil
		}
		var nodes []NodeOverview
		for _, id := range d.ids {
			nodes = append(nodes, t.presence(id).overview(&d.state, id, t.Runtime.Uptime()))
		}
		if reasons := Awaited(target, controls, nodes); len(reasons) > 0 {
			return fmt.Errorf("%w: %s", ErrRefused, strings.Join(reasons, "; "))
		}
		if !borneOut { // its records may be an old copy, from before a node went back to the previous release
			return fmt.Errorf("%w: control has yet to hear from most of the nodes", ErrRefused)
		}
		d.raise(target)
		t.Log.Info("finishing the upgrade", "cluster_version", target)
		return nil
	})
	if err != nil {
		return nil, err
	}
	stored, err := t.awaitStored(ctx, s, func(hb *Heartbeat) bool { return hb.VersionStored.OrOldest() >= s.version() })
	return &Finished{Version: s.version(), Provisional: !stored}, err
}

// firstVersion returns that of a cluster which forms now: the newest, unless a process is known not to support it.
func (t *term) firstVersion(d *draft, controls []Process) compat.Version {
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
func (t *term) recallVersion(ctx context.Context, id Identity) error {
	if s := t.state.Load(); id.ClusterVersion <= s.version() || s.Cluster == 0 || id.Cluster != s.Cluster {
		return nil
	}
	_, err := t.transact(ctx, func(d *draft) error {
		d.raise(id.ClusterVersion)
		return nil
	})
	return err
}

// recoverVersion gives a rebuilt control the highest version that any witness has.
func (d *draft) recoverVersion(witnesses []*Testimony) {
	for _, w := range witnesses {
		d.raise(w.ClusterVersion)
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

// noteBuild stores what a node has reported. A rebuild loses that, and so does a control of the previous release.
func (d *draft) noteBuild(id quorum.NodeID, b compat.Build) {
	if b.Supports > d.nodes[id].Build.Supports {
		d.editNode(id).Build = b
	}
}
