package ingest

import (
	"context"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// shortOfCPU is the endpoint's Congestion from which the fleet counts as that.
const shortOfCPU = 4

// step returns the context for one step of some writes. It ends after the usual time, which is well before their requests
// do, so that other members can be tried. If isLastHope then says that there are none, it lasts as long as a request.
// A second try would only wait for the same slow member, with less time left. So it would while all members are slow.
func (t *transit) step(ctx context.Context, usual time.Duration, isLastHope func() bool) (context.Context, context.CancelFunc) {
	ctx, cancel := t.rt.WithTimeout(ctx, writeTimeout)
	stop := sched.After(ctx, t.rt, usual, func() {
		if !t.isCongested() && !isLastHope() {
			cancel()
		}
	})
	return ctx, func() {
		stop()
		cancel()
	}
}

// isCongested reports whether most nodes answer so late that the fleet counts as short of CPU.
func (t *transit) isCongested() bool { return t.endpoint.Congestion() >= shortOfCPU }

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
