package ingest

import (
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// step returns the context for one step of some writes. It ends after the usual time, which is well before their requests
// do, so that other members can be tried. If isLastHope then says that there are none, it lasts as long as a request.
// A second try would only wait for the same slow member, with less time left.
func (t *transit) step(ctx context.Context, usual time.Duration, isLastHope func() bool) (context.Context, context.CancelFunc) {
	ctx, cancel := t.rt.WithTimeout(ctx, writeTimeout)
	stop := sched.After(ctx, t.rt, usual, func() {
		if !isLastHope() {
			cancel()
		}
	})
	return ctx, func() {
		stop()
		cancel()
	}
}

// isShort reports whether a member of a shard is silent, other than the node that is being waited for.
// That one must be neither cut off with its zone nor long silent itself. It is empty if no call is meant.
func (t *transit) isShort(rec *quorum.Record, awaited quorum.NodeID) bool {
	if awaited != "" && (t.endpoint.CutOff(awaited) || t.endpoint.Unreachable(awaited)) {
		return false
	}
	return slices.ContainsFunc(rec.Members[:], func(m quorum.Member) bool {
		silence, failed := t.endpoint.Silence(m.Node)
		return m.Node != awaited && (failed || silence >= stallTime)
	})
}
