package control

import (
	"context"
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Records from before the oldest supported version are raised to it once, when control takes over. That would shut out
// whatever still runs on an earlier release, and end its way back. So it is done only to a cluster that has been stopped.

// isOutdated reports whether the records are those of a cluster that has not reached the oldest version.
func (s *state) isOutdated() bool { return len(s.table) > 0 && s.Version < compat.Oldest }

// CheckStart fails if a control process would join a running cluster that its release cannot be part of.
// stored is what its disk holds. The check comes before any change to that disk.
func CheckStart(ctx context.Context, peers wire.Client, stored []Entry) error {
	s, err := decodeState(stored)
	if err != nil {
		return err
	}
	if s.Version >= compat.Oldest {
		return nil
	}
	if len(peers.Addrs) > 0 {
		switch o, err := peers.Overview(ctx); {
		case err != nil || !o.Formed:
		case o.Version >= compat.Oldest:
			return nil // the disk is only behind the others
		default:
			return fmt.Errorf("the cluster has not reached version %d: %w", compat.Oldest, compat.ErrFarBehind)
		}
	}
	return checkStopped(ctx, peers.Runtime, peers.Endpoint, s.presentNodes())
}

// presentNodes returns the nodes that are not forgotten.
func (s *state) presentNodes() (nodes []quorum.Node) {
	for _, id := range s.ids {
		if entry := s.nodes[id]; !entry.Node.Forgotten && entry.Node.Addr != "" {
			nodes = append(nodes, entry.Node)
		}
	}
	return nodes
}

// checkStopped fails if any of the nodes answers, and runs an earlier release.
func checkStopped(ctx context.Context, rt sched.Runtime, e *rpc.Endpoint, nodes []quorum.Node) error {
	if len(nodes) == 0 {
		return nil
	}
	ctx, cancel := rt.WithTimeout(ctx, wire.HelloTimeout)
	defer cancel()
	running := make([]quorum.NodeID, len(nodes))
	_ = sched.Each(rt, len(nodes), len(nodes), func(i int) error {
		if occupant, err := wire.Hello.Call(ctx, e, rpc.Address(nodes[i]), &wire.Empty{}); err == nil && !occupant.Build.WorksAt(compat.Newest) {
			running[i] = nodes[i].ID
		}
		return nil
	})
	if running = slices.DeleteFunc(running, func(id quorum.NodeID) bool { return id == "" }); len(running) == 0 {
		return nil
	}
	return fmt.Errorf("an earlier release runs on %s, and the upgrade to %s is not finished: %w",
		wire.NameNodes(running), compat.Previous().Release, compat.ErrFarBehind)
}

// showOutdatedCluster reports whether a rebuild would raise a cluster in which an earlier release still runs.
func (ts testimonies) showOutdatedCluster(s *state) bool {
	witnesses := ts.witnesses()
	return s.Version < compat.Oldest &&
		!slices.ContainsFunc(witnesses, func(w *wire.Testimony) bool { return w.ClusterVersion >= compat.Oldest }) &&
		slices.ContainsFunc(witnesses, func(w *wire.Testimony) bool { return w.Formed && !w.Build.WorksAt(compat.Newest) })
}

// raiseOutdated brings stored records to the oldest version. The tenants' policies get their Ancestry once they are confirmed.
func (d *draft) raiseOutdated() {
	if d.isOutdated() {
		d.raise(compat.Oldest)
	}
	// A deletion that was undone before that has a version which could hide later policies that only an absent node has.
	if d.UndoneAfter != nil && !d.tenants.Stamped() {
		var undone []*tenant.Policy
		for _, r := range d.tenants.List {
			if r.Version > *d.UndoneAfter {
				undone = append(undone, r.Clone())
				undone[len(undone)-1].By = tenant.Unstamped
			}
		}
		d.tenants.Version = *d.UndoneAfter
		d.putPolicies(undone)
		d.makeFirm()
	}
	d.UndoneAfter = nil
}
