package control

import (
	"context"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// Salvaged takes a disk off the doubts that name it, and ends those that need no other. It may be repeated.
var Salvaged = rpc.NewMethod[SalvagedRequest, Empty]("control.salvaged")

// SalvagedRequest says that all three members of each record know all that an undamaged disk does.
// Records that have changed since are left alone.
type SalvagedRequest struct {
	Disk   quorum.Disk
	Shards []quorum.Ref
}

func (t *term) salvaged(ctx context.Context, req *SalvagedRequest) (*Empty, error) {
	_, err := t.amend(ctx, func(d *draft) error {
		for _, ref := range req.Shards {
			if r := d.changeable(ref); r != nil {
				d.salvaged(r, req.Disk)
			}
		}
		return nil
	})
	return &Empty{}, err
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
