package adminapi

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
)

// The steps of a backup and a restore.
const (
	OutlinePath  = Prefix + "backup/outline"
	SurveyPath   = Prefix + "backup/survey"
	ReadPath     = Prefix + "backup/read"
	AnnouncePath = Prefix + "backup/announce"
	MarkPath     = Prefix + MarkCommand
	MarkCommand  = "backup/mark"
)

// Backups returns the node's end of a backup and of a restore. If that node stops answering, another takes its place.
func (c *Client) Backups() backup.Cluster {
	r := remoteServer{new(detour), c}
	r.via.Store(c)
	return r
}

// remoteServer is the backup.Cluster at the other end of a client.
type remoteServer struct {
	*detour
	client *Client
}

func (r remoteServer) Outline(ctx context.Context, req *backup.Inquiry) (*backup.Outline, error) {
	outline, err := stepAround[backup.Outline](ctx, r.detour, OutlinePath, &backup.Inquiry{Confirm: req.Confirm, Ended: req.Ended, Release: compat.Release})
	if err == nil {
		r.first.CompareAndSwap(nil, outline)
	}
	return outline, err
}

func (r remoteServer) Survey(ctx context.Context, h *backup.Holdings) (*query.Needs, error) {
	return stepAround[query.Needs](ctx, r.detour, SurveyPath, h)
}

func (r remoteServer) Read(ctx context.Context, need *query.Need) (*backup.Slices, error) {
	return backup.ReadInPieces(ctx, func(ctx context.Context, req *backup.Reading) (*backup.Slices, error) {
		return stepAround[backup.Slices](ctx, r.detour, ReadPath, req)
	}, need, r.client.longBytes())
}

func (r remoteServer) Compare(ctx context.Context, inv *salvage.Inventory) (*salvage.Shortfall, error) {
	return stepAround[salvage.Shortfall](ctx, r.detour, ComparePath, inv)
}

func (r remoteServer) Give(ctx context.Context, rows *salvage.Rows) (*salvage.Empty, error) {
	return r.client.give(ctx, rows, func(ctx context.Context, rows *salvage.Rows) (*salvage.Empty, error) {
		return stepAround[salvage.Empty](ctx, r.detour, GivePath, rows)
	})
}

func (r remoteServer) Announce(ctx context.Context, inv *salvage.Inventory) (*salvage.Empty, error) {
	return stepAround[salvage.Empty](ctx, r.detour, AnnouncePath, inv)
}

func (r remoteServer) Mark(ctx context.Context, req *wire.MarkRequest) (*salvage.Marked, error) {
	if !req.Abandon && len(req.Add) == 0 { // a lifting stays true however late it comes
		return stepAround[salvage.Marked](ctx, r.detour, MarkPath, req)
	}
	basis, err := r.via.Load().prepare(ctx, MarkCommand, nil)
	if err != nil {
		if !req.Abandon {
			_, _ = r.Outline(ctx, &backup.Inquiry{}) // finds another node for the next attempt
		}
		return nil, err
	}
	based := *req
	based.Basis = (*quorum.Epoch)(basis)
	marked, err := stepAround[salvage.Marked](ctx, r.detour, MarkPath, &based)
	return marked, unanswered(err, mayBeMade)
}
