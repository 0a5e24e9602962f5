package wire

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// MaxShardLosses bounds the marks of one record, which messages about its shard carry.
const MaxShardLosses = 4096

// Mark changes the marks of restores, in one transaction. It may be repeated.
var Mark = rpc.NewMethod[MarkRequest, Marked]("control.mark", ErrRefused, ErrLate)

// MarkRequest lifts marks, and then adds some. Control sets each Loss.At.
type MarkRequest struct {
	Lift []quorum.Restored
	Add  []quorum.Loss
	// Abandon lifts the marks of all rows that are still to come, or with Tenant those of restores of just that tenant.
	Abandon bool
	Tenant  string
	// Settle ends the marks that losses leave on rule groups and limits.
	Settle bool `cbor:",omitempty"`
	// Basis is the Epoch of an Overview.
	Basis *quorum.Epoch `cbor:",omitempty"`
}

// Marked answers a MarkRequest.
type Marked struct {
	// Records are those that have changed, and those that already had a mark which was to be added.
	Records Records
}

// Contested returns the last epoch at which a record may have had a change that the request could undo.
// A restore can undo only a lifting, and must not wait for all shards to stand still.
func (req *MarkRequest) Contested(r *quorum.Record, lifted quorum.Epoch) quorum.Epoch {
	if req.Abandon || req.Settle {
		return r.Epoch
	}
	return min(r.Epoch, lifted)
}

// ApplyTo returns a copy of a record with the changes made, at the time now.
func (req *MarkRequest) ApplyTo(old *quorum.Record, now int64) *quorum.Record {
	r := old.Clone()
	r.Losses = slices.DeleteFunc(r.Losses, func(l quorum.Loss) bool {
		return req.Abandon && l.IsMark() && l.Unrestored.Pending && (req.Tenant == "" || req.Tenant == l.Unrestored.Restore.Tenant)
	})
	for i, l := range r.Losses {
		r.Losses[i].Settled = l.Settled || req.Settle && l.Unsettled()
	}
	for _, done := range req.Lift {
		r.Lift(done)
	}
	for _, mark := range req.Add {
		mark.At = now
		r.Mark(mark)
	}
	if len(r.Losses) > max(MaxShardLosses, len(old.Losses)) { // as after restores of many tenants, one by one
		r.Coarsen()
	}
	return r
}
