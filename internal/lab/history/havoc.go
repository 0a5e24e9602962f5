package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

// Havoc is a cluster and the faults of Inflict, for a caller that brings its own load and checks.
// Its methods are for one task at a time, and each returns once the cluster has converged.
type Havoc struct{ t *trial }

// WithHavoc starts a cluster, and calls run. It fails if run does, or if a process has crashed.
// Of load it uses the seed, the record and the progress.
func WithHavoc(ctx context.Context, local Local, load Load, run func(Havoc) error) error {
	return withTrial(ctx, local, load, func(t *trial) error { return errors.Join(run(Havoc{t}), t.inspectLogs()) })
}

// Cluster returns the cluster.
func (h Havoc) Cluster() *harness.Cluster { return h.t.cluster }

// Spare keeps later episodes from ending a node's process, so that a leak in it can show.
func (h Havoc) Spare(n *harness.Node) {
	h.t.spared, h.t.deck = n, nil
	h.t.faults = slices.DeleteFunc(slices.Clone(h.t.faults), func(f fault) bool { return f.alone })
}

// Episode inflicts the next episode.
func (h Havoc) Episode(ctx context.Context) error { return h.t.nextEpisode(ctx) }

// Outage kills a node for a time.
func (h Havoc) Outage(ctx context.Context, length time.Duration) error {
	return h.t.episode(ctx, []fault{{name: "long outage", inflict: func(b *blow) error {
		b.length = length
		return b.kill()
	}}})
}

// Heal gives a node an empty disk, and returns the time from its start until the cluster has converged.
func (h Havoc) Heal(ctx context.Context, n *harness.Node) (time.Duration, error) {
	h.t.log("timing the heal of %s", n.ID)
	if err := errors.Join(n.Kill(ctx), n.Wipe(ctx)); err != nil {
		return 0, err
	}
	began := time.Now()
	if err := n.Start(); err != nil {
		return 0, err
	}
	err := h.t.recover(ctx)
	return time.Since(began), err
}

// Grow adds nodes.
func (h Havoc) Grow(ctx context.Context, nodes int) error {
	h.t.log("adding %d nodes", nodes)
	if _, err := h.t.cluster.Grow(ctx, nodes); err != nil {
		return fmt.Errorf("adding nodes: %w", err)
	}
	return h.t.recover(ctx)
}
