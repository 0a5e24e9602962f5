package admin

import (
	"context"
	"net/http"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/audit"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
)

func (a *Admin) routeSalvage(mux *http.ServeMux) {
	mux.Handle("POST "+adminapi.ComparePath, adminapi.ServeStep(a.Salvager.Compare, "By"))
	mux.Handle("POST "+adminapi.GivePath, adminapi.InTurn(a.cfg.Budget.NewTurns(), a.Salvager.Give, "By"))
	mux.Handle("POST "+adminapi.SettlePath, adminapi.ServeStep(func(ctx context.Context, k *salvage.Knowledge) (*salvage.Outcome, error) {
		audit.Note(ctx, "node", string(k.Disk.Node))
		outcome, err := a.Salvager.Settle(ctx, k)
		if err == nil {
			a.cfg.Log.Warn("salvaged a disk", "of", k.Disk.Node, "shards_settled", outcome.Settled)
		}
		return outcome, err
	}))
}
