package control

import (
	"context"
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// maxShardLosses bounds the marks of one record, which messages about its shard carry.
const maxShardLosses = 4096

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

func (t *term) mark(ctx context.Context, req *MarkRequest) (*Marked, error) {
	reply := new(Marked)
	_, err := t.amend(ctx, func(d *draft) (err error) {
		reply.Records, err = d.markRestores(req)
		return err
	})
	return reply, err
}

func (d *draft) markRestores(req *MarkRequest) (records []*quorum.Record, err error) {
	if len(d.table) == 0 {
		return nil, ErrBehind // it may have lost its data, and not have noticed yet
	}
	if slices.ContainsFunc(req.Add, func(l quorum.Loss) bool { return !l.IsMark() || !l.Extent.IsEmpty() || l.MinTime > l.MaxTime }) {
		return nil, fmt.Errorf("%w: a mark is malformed", ErrRefused)
	}
	var before, after []*quorum.Record
	for _, old := range d.table {
		onRecord := func(l quorum.Loss) bool { return l.Unrestored.Keys.Overlaps(old.Keys) }
		// A restore that is run again may find its marks in place. The new epoch keeps an earlier Abandon from lifting them.
		begins := slices.ContainsFunc(req.Add, func(l quorum.Loss) bool { return l.Unrestored.Pending && onRecord(l) })
		switch r := req.ApplyTo(old, d.latest); {
		case len(r.Losses) > max(maxShardLosses, len(old.Losses)):
			return nil, fmt.Errorf("%w: shard %v would have more than %d marks; end some restores first", ErrRefused, r.Keys, maxShardLosses)
		case d.changedSince(req.Basis, req.contested(old, d.Lifted)) && !r.SameMarks(old):
			return nil, ErrLate
		case begins || !r.SameMarks(old):
			before, after = append(before, old), append(after, r)
		case slices.ContainsFunc(req.Add, onRecord):
			records = append(records, old)
		}
	}
	if err := d.checkConfirmed(before...); err != nil {
		return nil, err
	}
	for i, r := range after {
		r.Epoch = d.nextEpoch()
		d.replace(before[i], r)
	}
	if len(after) > 0 && (req.Abandon || len(req.Lift) > 0) {
		d.Lifted = d.Epoch
	}
	return append(records, after...), nil
}

// contested returns the last epoch at which a record may have had a change that the request could undo.
// A restore can undo only a lifting, and must not wait for all shards to stand still.
func (req *MarkRequest) contested(r *quorum.Record, lifted quorum.Epoch) quorum.Epoch {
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
	if len(r.Losses) > max(maxShardLosses, len(old.Losses)) { // as after restores of many tenants, one by one
		r.Coarsen()
	}
	return r
}
