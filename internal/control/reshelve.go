package control

import (
	"context"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// Reshelve gives the shelf of a key to three nodes, whatever placement would have chosen.
// It lets the simulator's stories set up an exact layout, and no command calls it.
var Reshelve = rpc.NewMethod[ReshelveRequest, Empty]("control.reshelve", ErrRefused)

// ReshelveRequest names a shelf by one of its keys, and its new keepers.
type ReshelveRequest struct {
	Key     extent.Key
	Keepers [quorum.Replicas]quorum.NodeID
}

func (t *term) reshelve(ctx context.Context, req *ReshelveRequest) (*Empty, error) {
	_, err := t.amend(ctx, func(d *draft) error {
		for _, id := range req.Keepers {
			if _, err := d.entryFor(id); err != nil {
				return err
			}
		}
		d.editShelves(func(s *quorum.Shelf) bool { return s.Keys.Contains(req.Key) }, func(s *quorum.Shelf) {
			holders := s.Holders()
			s.Keepers = req.Keepers
			s.Former = slices.DeleteFunc(holders, s.Keeps)
		})
		return nil
	})
	return &Empty{}, err
}
