package admin

import (
	"context"
	"net/http"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/node/admin/backup"
	"github.com/corvane-telemetry/stemma/internal/node/admin/salvage"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

const (
	outlinePath  = Prefix + "backup/outline"
	surveyPath   = Prefix + "backup/survey"
	readPath     = Prefix + "backup/read"
	announcePath = Prefix + "backup/announce"
	markPath     = Prefix + "backup/mark"
)

func (a *Admin) routeBackup(mux *http.ServeMux) {
	mux.Handle("POST "+outlinePath, serveStep(a.Backups.Outline, "Confirm"))
	mux.Handle("POST "+surveyPath, serveStep(a.Backups.Survey))
	mux.Handle("POST "+readPath, inTurn(a.cfg.Budget.NewTurns(), a.Backups.Read))
	mux.Handle("POST "+announcePath, serveStep(a.Backups.Announce, "By"))
	mux.Handle("POST "+markPath, serveStep(a.Backups.Mark))
}

// Backups returns the node's end of a backup and of a restore.
func (c *Client) Backups() backup.Cluster { return remoteServer{remoteReceiver{c}} }

// remoteServer is the backup.Cluster at the other end of a client.
type remoteServer struct{ remoteReceiver }

func (r remoteServer) Outline(ctx context.Context, req *backup.Inquiry) (*backup.Outline, error) {
	return takeStep[backup.Outline](ctx, r.client, outlinePath, req)
}

func (r remoteServer) Survey(ctx context.Context, h *backup.Holdings) (*query.Needs, error) {
	return takeStep[query.Needs](ctx, r.client, surveyPath, h)
}

func (r remoteServer) Read(ctx context.Context, need *query.Need) (*backup.Slices, error) {
	return takeStep[backup.Slices](ctx, r.client, readPath, need)
}

func (r remoteServer) Announce(ctx context.Context, inv *salvage.Inventory) (*salvage.Empty, error) {
	return takeStep[salvage.Empty](ctx, r.client, announcePath, inv)
}

func (r remoteServer) Mark(ctx context.Context, req *control.MarkRequest) (*salvage.Marked, error) {
	return takeStep[salvage.Marked](ctx, r.client, markPath, req)
}
