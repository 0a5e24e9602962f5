package control

import (
	"context"
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func (t *term) mark(ctx context.Context, req *wire.MarkRequest) (*wire.Marked, error) {
	reply := new(wire.Marked)
	_, err := t.amend(ctx, func(d *draft) (err error) {
		reply.Records, err = d.markRestores(req)
		return err
	})
	return reply, err
}

func (d *draft) markRestores(req *wire.MarkRequest) (records []*quorum.Record, err error) {
	if len(d.table) == 0 {
		return nil, wire.ErrBehind // it may have lost its data, and not have noticed yet
	}
	if slices.ContainsFunc(req.Add, func(l quorum.Loss) bool { return !l.IsMark() || !l.Extent.IsEmpty() || l.MinTime > l.MaxTime }) {
		return nil, fmt.Errorf("%w: a mark is malformed", wire.ErrRefused)
	}
	var before, after []*quorum.Record
	for _, old := range d.table {
		onRecord := func(l quorum.Loss) bool { return l.Unrestored.Keys.Overlaps(old.Keys) }
		// A restore that is run again may find its marks in place. The new epoch keeps an earlier Abandon from lifting them.
		begins := slices.ContainsFunc(req.Add, func(l quorum.Loss) bool { return l.Unrestored.Pending && onRecord(l) })
		switch r := req.ApplyTo(old, d.latest); {
		case wire.IsCrowded(r, old):
			return nil, fmt.Errorf("%w: shard %v would have more than %d marks; end some restores first", wire.ErrRefused, r.Keys, wire.MaxShardLosses)
		case d.changedSince(req.Basis, req.Contested(old, d.Lifted)) && !r.SameMarks(old):
			return nil, wire.ErrLate
		case begins || !r.SameMarks(old):
			before, after = append(before, old), append(after, r)
		case slices.ContainsFunc(req.Add, onRecord):
			records = append(records, old)
		}
	}
	if len(req.Add) > 0 && isOverfull(d.table, before, after) {
		return nil, fmt.Errorf("%w: the marks of restores would take more than the limit of %d MiB; end some restores first, or restore fewer days at a time",
			wire.ErrRefused, wire.MaxMarkBytes>>20)
	}
	if err := d.checkConfirmed(before...); err != nil {
		return nil, err
	}
	d.Ended = d.Ended.With(req.Waived(before, d.Cluster), wire.MaxEndings)
	for i, r := range after {
		r.Epoch = d.nextEpoch()
		d.replace(before[i], r)
	}
	if len(after) > 0 && (req.Abandon || len(req.Lift) > 0) {
		d.Lifted = d.Epoch
	}
	return append(records, after...), nil
}

// isOverfull reports whether replacing some of a table's records would add to its marks, and leave more than control can store.
func isOverfull(table, before, after []*quorum.Record) bool {
	size := func(records []*quorum.Record) (bytes int) {
		for _, r := range records {
			bytes += wire.MarkBytes(r.Losses)
		}
		return bytes
	}
	growth := size(after) - size(before)
	return growth > 0 && size(table)+growth > wire.MaxMarkBytes
}

func (t *term) endGaps(ctx context.Context, req *wire.EndedGaps) (*wire.EndedGaps, error) {
	reply := new(wire.EndedGaps)
	_, err := t.amend(ctx, func(d *draft) error {
		if len(d.table) == 0 {
			return wire.ErrBehind
		}
		*reply = req.ApplyTo(wire.EndedGaps{Tenure: d.Tenure.ID, Endings: d.Ended})
		d.Ended = reply.Endings
		return nil
	})
	return reply, err
}

func (t *term) salvaged(ctx context.Context, req *wire.SalvagedRequest) (*wire.Empty, error) {
	_, err := t.amend(ctx, func(d *draft) error {
		for _, ref := range req.Shards {
			if r := d.changeable(ref); r != nil {
				d.salvaged(r, req.Disk)
			}
		}
		return nil
	})
	return &wire.Empty{}, err
}

func (d *draft) salvaged(r *quorum.Record, found quorum.Disk) {
	if !slices.ContainsFunc(r.Doubts, func(doubt quorum.Doubt) bool { return doubt.Awaits(found) }) {
		return
	}
	d.edit(r, func(next *quorum.Record) {
		next.Doubts = nil
		for _, doubt := range r.Doubts {
			if rest, settled := doubt.Salvaged(found); !settled {
				next.Doubts = append(next.Doubts, rest)
			}
		}
	})
}
