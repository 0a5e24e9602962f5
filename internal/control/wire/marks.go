package wire

import (
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

const (
	// MaxShardLosses bounds the marks of one record, which messages about its shard carry.
	MaxShardLosses = 4096
	// maxPendingMarks is how many more it may have of rows that are to come, which take one for each day and cannot be joined.
	maxPendingMarks = 16384
	// MaxMarkBytes bounds the marks of all records. Whenever control is founded anew, it stores all that it has in one transaction
	// of at most 64 MiB. That leaves room for the other entries, and for the copies that splits make of marks.
	MaxMarkBytes = 24 << 20
	// MaxEndings bounds those that control keeps, since each transaction stores them.
	MaxEndings = 256
)

var (
	// Mark changes the marks of restores, in one transaction. It may be repeated.
	Mark = rpc.NewMethod[MarkRequest, Marked]("control.mark", ErrRefused, ErrLate)
	// EndGaps notes that the cluster's records answer for some gaps of its own backups, and returns all for which they do.
	EndGaps = rpc.NewMethod[EndedGaps, EndedGaps]("control.endGaps", ErrBehind)
)

// EndedGaps are true in one tenure. Control notes none from another, since a site that is put back begins a new one.
type EndedGaps struct {
	Tenure  uint64
	Endings quorum.Endings
}

// ApplyTo returns what control keeps after the request.
func (req *EndedGaps) ApplyTo(old EndedGaps) EndedGaps {
	if req.Tenure == old.Tenure && req.Tenure != 0 {
		old.Endings = old.Endings.With(req.Endings, MaxEndings)
	}
	return old
}

// MarkRequest lifts marks, and then adds some. Control sets each Loss.At.
type MarkRequest struct {
	Lift []quorum.Restored
	Add  []quorum.Loss
	// Within, if set, has all the keys that those are about. It only spares control the other records.
	Within extent.Ranges `cbor:",omitempty"`
	// Abandon lifts the marks of all rows that are still to come, or with Tenant those of restores of just that tenant.
	Abandon bool
	Tenant  string
	// Gaps has Abandon also lift the marks of rows that the backups lack.
	Gaps bool `cbor:",omitempty"`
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

// ApplyTo returns a record with the changes made, at the time now.
func (req *MarkRequest) ApplyTo(old *quorum.Record, now int64) *quorum.Record {
	if len(req.Within) > 0 && !req.Within.Overlaps(old.Keys) {
		return old
	}
	r := old.Clone()
	r.Losses = slices.DeleteFunc(r.Losses, req.abandons)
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
	if IsCrowded(r, old) { // as after restores of many tenants, one by one
		r.Coarsen()
	}
	return r
}

func (req *MarkRequest) abandons(l quorum.Loss) bool {
	return req.Abandon && l.IsMark() && (l.Unrestored.Pending || req.Gaps) && (req.Tenant == "" || req.Tenant == l.Unrestored.Restore.Tenant)
}

// Waived returns the gaps of a cluster's own backups that the request gives up for good, so that later backups do not hand them on.
func (req *MarkRequest) Waived(table quorum.Table, own quorum.ClusterID) (endings quorum.Endings) {
	if !req.Gaps || req.Tenant != "" {
		return nil
	}
	for _, r := range table {
		for _, l := range r.Losses {
			if u := l.Unrestored; req.abandons(l) && u.Entire && u.Restore.Source == own {
				endings = append(endings, quorum.Ending{Gaps: u.Restore.Backup, From: extent.MinDay})
			}
		}
	}
	return endings
}

// IsCrowded reports whether a record has too many marks, and more than it had before.
func IsCrowded(r, old *quorum.Record) bool {
	pending := 0
	for _, l := range r.Losses {
		if l.IsMark() && l.Unrestored.Pending {
			pending++
		}
	}
	return len(r.Losses) > max(MaxShardLosses+min(pending, maxPendingMarks), len(old.Losses))
}

// MarkBytes returns the stored size of the marks among some losses.
func MarkBytes(losses []quorum.Loss) (bytes int) {
	for _, l := range losses {
		if l.IsMark() {
			encoded, _ := cbor.Marshal(l) // a loss always encodes
			bytes += len(encoded)
		}
	}
	return bytes
}
