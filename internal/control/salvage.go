package control

import (
	"context"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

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
