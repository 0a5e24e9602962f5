package admin

import (
	"context"
	"net/http"
	"slices"
	"strconv"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
)

// Dismiss ends doubts whose only ground is that a disk may be an old copy. It ends all that are named, or none.
func (a *Admin) Dismiss(ctx context.Context, req adminapi.DismissRequest) (adminapi.Dismissed, error) {
	if req.All == (len(req.IDs) > 0) {
		return adminapi.Dismissed{}, adminapi.Refuse(http.StatusBadRequest, "name the doubts to dismiss, or ask for all, but not both")
	}
	doubts, result, err := censusView{a.cfg.Census.Take(ctx)}.planDismiss(req)
	if err != nil || len(doubts) == 0 {
		return result, err
	}
	if err := checkAll(ctx, result.Dismissed); req.All && err != nil {
		return adminapi.Dismissed{}, err
	}
	update, err := tell(ctx, a, wire.Dismiss, &wire.DismissRequest{Doubts: doubts})
	if err != nil {
		return adminapi.Dismissed{}, err
	}
	a.cfg.View.Adopt(update.Records...)
	a.cfg.Log.Warn("dismissed doubts, on an operator's word that no disk was put back", "ids", result.Dismissed)
	return result, nil
}

// DismissBasis is the first call of a dismissal.
func (a *Admin) DismissBasis(ctx context.Context) (adminapi.Basis, error) {
	_, all, err := censusView{a.cfg.Census.Take(ctx)}.planDismiss(adminapi.DismissRequest{All: true})
	return basisOfAll(all.Dismissed), err
}

// planDismiss returns what to tell control, and the same for the operator to read.
func (c censusView) planDismiss(req adminapi.DismissRequest) (doubts []quorum.Ref, result adminapi.Dismissed, err error) {
	for _, r := range c.Table {
		for _, d := range r.Doubts {
			switch id := doubtID(d); {
			case d.Dismissible() && (req.All || slices.Contains(req.IDs, id)):
				doubts, result.Dismissed = append(doubts, quorum.Ref{Keys: r.Keys, Epoch: d.ID}), append(result.Dismissed, id)
			case slices.Contains(req.IDs, id):
				return nil, adminapi.Dismissed{}, adminapi.Refuse(http.StatusConflict, "%s cannot be dismissed: rows may be missing even if no disk was put back. See `stemma holes`", id)
			default:
				result.Open = append(result.Open, id)
			}
		}
	}
	for _, id := range req.IDs {
		if !slices.Contains(result.Dismissed, id) {
			return nil, adminapi.Dismissed{}, adminapi.Refuse(http.StatusNotFound, "%q is not an open doubt: it has changed or ended. See `stemma holes`", id)
		}
	}
	return doubts, adminapi.Dismissed{Dismissed: phrase.SortedSet(result.Dismissed), Open: phrase.SortedSet(result.Open)}, nil
}

func (a *Admin) postDismiss(ctx context.Context, f *form) (any, error) {
	req := adminapi.DismissRequest{IDs: f.Form["id"], All: optional(f, "all", strconv.ParseBool)}
	if f.err != nil {
		return nil, f.err
	}
	return a.Dismiss(ctx, req)
}
