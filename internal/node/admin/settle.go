package admin

import (
	"context"
	"net/http"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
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
	if slices.ContainsFunc(a.cfg.Census.Take(ctx).Table, func(r *quorum.Record) bool { return slices.ContainsFunc(r.Losses, quorum.Loss.Unsettled) }) {
		return adminapi.Settled{}, adminapi.Refuse(http.StatusConflict, "control has settled nothing; if it runs release 0.7.0 or earlier, upgrade it first")
	}
	return adminapi.Settled{}, nil
}
