package control

import (
	"context"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func (t *term) dismiss(ctx context.Context, req *wire.DismissRequest) (*wire.Update, error) {
	s, err := t.amend(ctx, func(d *draft) error {
		for _, ref := range req.Doubts {
			if err := d.checkConfirmed(d.table.Overlapping(ref.Keys)...); err != nil {
				return err
			}
		}
		for _, ref := range req.Doubts {
			named := func(doubt quorum.Doubt) bool { return doubt.ID == ref.Epoch && doubt.Dismissible() }
			for _, r := range d.table.Overlapping(ref.Keys) { // an edit swaps one record in place
				if slices.ContainsFunc(r.Doubts, named) {
					d.edit(r, func(r *quorum.Record) { r.Doubts = slices.DeleteFunc(r.Doubts, named) })
				}
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	var records []*quorum.Record
	for _, ref := range req.Doubts {
		records = append(records, s.table.Overlapping(ref.Keys)...)
	}
	return t.update(s, records, s.Epoch), nil
}
