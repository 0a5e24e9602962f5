package admin

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// Settle ends the marks that accepted losses leave on rule groups and limits, which no expiry does.
func (a *Admin) Settle(ctx context.Context) (adminapi.Settled, error) {
	marked, err := tell(ctx, a, wire.Mark, &wire.MarkRequest{Settle: true, Basis: epochOf(ctx)})
	if err != nil {
		return adminapi.Settled{}, err
	}
	if len(marked.Records) > 0 {
		a.cfg.View.Adopt(marked.Records...)
		a.cfg.Log.Warn("ended the marks on rule groups and limits, on an operator's word that they are right", "shards", len(marked.Records))
		return adminapi.Settled{Shards: len(marked.Records)}, nil
	}
	return adminapi.Settled{}, nil
}
