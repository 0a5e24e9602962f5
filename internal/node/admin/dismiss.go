package admin

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// DismissRequest names the doubts to dismiss, or asks for all that can be.
type DismissRequest struct {
	IDs []string
	All bool
}

// Dismissed lists the doubts that were ended, and those that are still open.
type Dismissed struct {
	Dismissed []string `json:"dismissed"`
	Open      []string `json:"open"`
}

// Dismiss ends doubts whose only ground is that a disk may be an old copy. It ends all that are named, or none.
func (a *Admin) Dismiss(ctx context.Context, req DismissRequest) (Dismissed, error) {
	if req.All == (len(req.IDs) > 0) {
		return Dismissed{}, refuse(http.StatusBadRequest, "name the doubts to dismiss, or ask for all, but not both")
	}
	doubts, result, err := a.takeCensus(ctx).planDismiss(req)
	if err != nil || len(doubts) == 0 {
		return result, err
	}
	if err := checkAll(ctx, result.Dismissed); req.All && err != nil {
		return Dismissed{}, err
	}
	update, err := tell(ctx, a, wire.Dismiss, &wire.DismissRequest{Doubts: doubts})
	if err != nil {
		return Dismissed{}, err
	}
	a.cfg.View.Adopt(update.Records...)
	a.cfg.Log.Warn("dismissed doubts, on an operator's word that no disk was put back", "ids", result.Dismissed)
	return result, nil
}

// DismissBasis is the first call of a dismissal.
func (a *Admin) DismissBasis(ctx context.Context) (Basis, error) {
	_, all, err := a.takeCensus(ctx).planDismiss(DismissRequest{All: true})
	return basisOfAll(all.Dismissed), err
}

// planDismiss returns what to tell control, and the same for the operator to read.
func (c *census) planDismiss(req DismissRequest) (doubts []quorum.Ref, result Dismissed, err error) {
	for _, r := range c.table {
		for _, d := range r.Doubts {
			switch id := doubtID(d); {
			case d.Dismissible() && (req.All || slices.Contains(req.IDs, id)):
				doubts, result.Dismissed = append(doubts, quorum.Ref{Keys: r.Keys, Epoch: d.ID}), append(result.Dismissed, id)
			case slices.Contains(req.IDs, id):
				return nil, Dismissed{}, refuse(http.StatusConflict, "%s cannot be dismissed: rows may be missing even if no disk was put back. See `stemma holes`", id)
			default:
				result.Open = append(result.Open, id)
			}
		}
	}
	for _, id := range req.IDs {
		if !slices.Contains(result.Dismissed, id) {
			return nil, Dismissed{}, refuse(http.StatusNotFound, "%q is not an open doubt: it has changed or ended. See `stemma holes`", id)
		}
	}
	return doubts, Dismissed{sortedSet(result.Dismissed), sortedSet(result.Open)}, nil
}

func (a *Admin) postDismiss(ctx context.Context, f *form) (any, error) {
	req := DismissRequest{IDs: f.Form["id"], All: optional(f, "all", strconv.ParseBool)}
	if f.err != nil {
		return nil, f.err
	}
	return a.Dismiss(ctx, req)
}

// Dismiss ends doubts whose only ground is that a disk may be an old copy.
func (c *Client) Dismiss(ctx context.Context, req DismissRequest) (Dismissed, error) {
	return command[Dismissed](ctx, c, "holes/dismiss", url.Values{"id": req.IDs, "all": {strconv.FormatBool(req.All)}})
}

// Print writes which doubts have ended, and which have not.
func (d Dismissed) Print(w io.Writer) {
	if len(d.Dismissed) == 0 {
		fmt.Fprintln(w, "No doubt was dismissed.")
	} else {
		fmt.Fprintf(w, "Dismissed %s.\n", inline(d.Dismissed, maxListed))
	}
	if len(d.Open) > 0 {
		fmt.Fprintf(w, "Still open: %s. See `stemma holes`.\n", inline(d.Open, maxListed))
	}
}
