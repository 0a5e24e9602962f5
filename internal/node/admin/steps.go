package admin

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/audit"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
)

func (a *Admin) routeBackup(mux *http.ServeMux) {
	mux.Handle("POST "+adminapi.OutlinePath, adminapi.ServeStep(a.outline, "Confirm"))
	mux.Handle("POST "+adminapi.SurveyPath, adminapi.ServeStep(a.Backups.Survey))
	mux.Handle("POST "+adminapi.ReadPath, adminapi.InTurn(a.cfg.Budget.NewTurns(), a.Backups.Answer))
	mux.Handle("POST "+adminapi.AnnouncePath, adminapi.ServeStep(a.Backups.Announce, "By"))
	mux.Handle("POST "+adminapi.MarkPath, adminapi.ServeStep(a.mark))
	routePrepare(mux, adminapi.MarkCommand, a.prepareControl)
}

// mark tells the audit of a step that is a command of its own. One that ends the restore of limits puts those in force, as a change of them does.
func (a *Admin) mark(ctx context.Context, req *wire.MarkRequest) (*salvage.Marked, error) {
	if req.Abandon {
		audit.Note(ctx, "abandon", "true")
		audit.Note(ctx, "tenant", req.Tenant)
		audit.Note(ctx, "gaps", strconv.FormatBool(req.Gaps))
	}
	marked, err := a.Backups.Mark(ctx, req)
	if err == nil && slices.ContainsFunc(req.Lift, func(done quorum.Restored) bool { return quota.HasSettings(done.Held) }) {
		if _, err := a.cfg.Quota.Enforce(ctx); err != nil { // as if the backup lacks some, which the restore reports
			a.cfg.Log.Warn("could not confirm the restored limits", "error", err)
		}
	}
	return marked, err
}

// outline refuses the commands of release 0.6.0 and earlier. They do not see the place's later histories,
// and after a site has been put back their backups can lack a tenant.
func (a *Admin) outline(ctx context.Context, req *backup.Inquiry) (*backup.Outline, error) {
	if req.Confirm && req.Release == "" {
		return nil, adminapi.Refuse(http.StatusBadRequest, "%v", adminapi.ErrEarlier)
	}
	outline, err := a.Backups.Outline(ctx, req)
	if err == nil && outline.Exemptions && strings.HasPrefix(req.Release, "0.7.") {
		return nil, adminapi.Refuse(http.StatusBadRequest, "this cluster has finished its upgrade, and may have rows that release %.20s cannot read; use the command of %s", req.Release, compat.Release)
	}
	return outline, err
}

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
