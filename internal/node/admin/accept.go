package admin

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// maxReasonBytes bounds a reason, which every message about its shard then carries.
const maxReasonBytes = 500

// Accept gives up on holes and doubts. It accepts all that are named, or none.
func (a *Admin) Accept(ctx context.Context, req adminapi.AcceptRequest) (adminapi.Accepted, error) {
	if err := validateAccept(req); err != nil {
		return adminapi.Accepted{}, err
	}
	// A loss covers hidden days too, since they may come back. With nothing purged yet, it starts in 1970.
	first := max(a.cfg.View.PurgeLine(), min(a.cfg.View.Horizon(), 0))
	c, err := a.viewWholeCensus(ctx)
	if err != nil {
		return adminapi.Accepted{}, err
	}
	losses, listed, err := c.planAccept(req, first)
	if err != nil {
		return adminapi.Accepted{}, err
	}
	if !req.DryRun && len(losses) > 0 {
		if err := checkAll(ctx, idsOfLosses(listed)); req.All && err != nil {
			return adminapi.Accepted{}, err
		}
		update, err := tell(ctx, a, wire.Accept, &wire.AcceptRequest{Losses: losses})
		if err != nil {
			return adminapi.Accepted{}, err
		}
		a.cfg.View.Adopt(update.Records...)
		for _, loss := range listed {
			a.cfg.Log.Warn("accepted a loss", "id", loss.ID, "shard", loss.Shard, "from", loss.From, "to", loss.To, "reason", loss.Reason)
		}
	}
	return adminapi.Accepted{DryRun: req.DryRun, Losses: listed}, nil
}

// AcceptBasis is the first call of an acceptance of all that is open.
func (a *Admin) AcceptBasis(ctx context.Context) (adminapi.Basis, error) {
	all, err := a.Accept(ctx, adminapi.AcceptRequest{All: true, DryRun: true})
	return basisOfAll(idsOfLosses(all.Losses)), err
}

func (a *Admin) prepareAccept(ctx context.Context, f *form) (adminapi.Basis, error) {
	if !optional(f, "all", strconv.ParseBool) || optional(f, "dry_run", strconv.ParseBool) {
		return 0, f.err // an id means the same whenever it arrives
	}
	return a.AcceptBasis(ctx)
}

func idsOfLosses(losses []adminapi.Loss) (ids []string) {
	for _, l := range losses {
		ids = append(ids, l.ID)
	}
	return ids
}

func validateAccept(req adminapi.AcceptRequest) error {
	switch {
	case req.All == (len(req.IDs) > 0):
		return adminapi.Refuse(http.StatusBadRequest, "name the holes and doubts to accept, or ask for all, but not both")
	case !req.DryRun && strings.TrimSpace(req.Reason) == "":
		return adminapi.Refuse(http.StatusBadRequest, "give a reason; it is shown with every answer that the loss makes partial")
	case len(req.Reason) > maxReasonBytes:
		return adminapi.Refuse(http.StatusBadRequest, "the reason has %d bytes, and the limit is %d", len(req.Reason), maxReasonBytes)
	case !req.To.IsZero() && req.To.Before(req.From):
		return adminapi.Refuse(http.StatusBadRequest, "the time range ends before it starts")
	}
	return nil
}

// planAccept returns what to tell control, and the same for the operator to read.
func (c censusView) planAccept(req adminapi.AcceptRequest, first extent.Day) ([]wire.Acceptance, []adminapi.Loss, error) {
	var losses []wire.Acceptance
	listed := []adminapi.Loss{}
	add := func(id string, r *quorum.Record, doubt quorum.Epoch, loss quorum.Loss) {
		loss.Reason = req.Reason
		losses = append(losses, wire.Acceptance{Shard: r.Ref(), Doubt: doubt, Loss: loss})
		listed = append(listed, describeLoss(r, loss))
		listed[len(listed)-1].ID = id
	}
	for _, r := range c.Table {
		for _, h := range c.holesOf(r) {
			if req.All || slices.Contains(req.IDs, h.ID) {
				add(h.ID, r, 0, quorum.Loss{Day: h.Day, Extent: h.Extent, MinTime: h.From.UnixMilli(), MaxTime: h.To.UnixMilli()})
			}
		}
		for _, d := range r.Doubts {
			if !req.All && !slices.Contains(req.IDs, doubtID(d)) {
				continue
			}
			loss := quorum.Loss{MinTime: first.Start(), MaxTime: d.Until}
			if !req.From.IsZero() {
				loss.MinTime = max(loss.MinTime, req.From.UnixMilli())
			}
			if !req.To.IsZero() {
				loss.MaxTime = min(loss.MaxTime, req.To.UnixMilli())
			}
			if loss.MaxTime < loss.MinTime {
				return nil, nil, adminapi.Refuse(http.StatusBadRequest, "the time range lies outside %s, which runs from the oldest day that is kept to %s",
					doubtID(d), adminapi.TimeAt(d.Until).Format(time.RFC3339))
			}
			if loss.MinTime > first.Start() || loss.MaxTime < d.Until {
				if err := c.checkNarrowing(r, d); err != nil {
					return nil, nil, err
				}
			}
			add(doubtID(d), r, d.ID, loss)
		}
	}
	for _, id := range req.IDs {
		if !slices.ContainsFunc(listed, func(l adminapi.Loss) bool { return l.ID == id }) {
			return nil, nil, adminapi.Refuse(http.StatusNotFound, "%q is not open: it has healed, changed or been accepted. See `stemma holes`", id)
		}
	}
	return losses, listed, nil
}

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
