package control

import (
	"context"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func (t *term) reshelve(ctx context.Context, req *wire.ReshelveRequest) (*wire.Empty, error) {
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
	return &wire.Empty{}, err
}
