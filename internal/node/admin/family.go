package admin

import (
	"context"
	"net/http"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi/phrase"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// familyClaims is how many claims a family is folded to, so that a person can read it.
const familyClaims = 48

var (
	locateMethod = rpc.NewMethod[lineage.PartID, location]("admin.locate")
	familyMethod = rpc.NewMethod[location, adminapi.Family]("admin.family")
)

// location is a part as one node's catalog has it.
type location struct {
	Found  bool
	Part   lineage.PartID
	Day    extent.Day
	Extent extent.Extent
}

// Lineage finds a part in any node's catalog, and asks every holder of its keys
// how they came by its rows.
func (a *Admin) Lineage(ctx context.Context, id lineage.PartID) (adminapi.Lineage, error) {
	at, finder, err := a.locate(ctx, id)
	if err != nil {
		return adminapi.Lineage{}, err
	}
	nodes, history := []quorum.NodeID{finder}, a.cfg.View.PastDays()
	var keepers []quorum.NodeID
	for _, keys := range at.Extent.Keys() {
		for _, r := range a.cfg.View.Shards(keys) {
			nodes = append(nodes, r.Holders()...)
		}
		if history.Closed(at.Day) {
			for _, shelf := range history.Shelves.Overlapping(keys) {
				keepers = append(keepers, shelf.Owners()...)
				nodes = append(nodes, shelf.Holders()...)
			}
		}
	}
	nodes = phrase.SortedSet(nodes)
	result := adminapi.Lineage{Part: id, Day: at.Day, Extent: at.Extent}
	families, errs := ask.All(ctx, a.peers, familyMethod, nodes, at, ask.Timeout)
	for i, family := range families {
		if errs[i] != nil {
			family = &adminapi.Family{Node: nodes[i], Error: errs[i].Error()}
		}
		family.Keeper = slices.Contains(keepers, nodes[i])
		if len(keepers) > 0 && !family.Keeper && family.Error == "" && len(family.Claims) == 0 && family.Missing.Equal(at.Extent) {
			continue // a member that is not meant to have the rows, and never had them
		}
		result.Replicas = append(result.Replicas, *family)
	}
	return result, nil
}

// locate looks here first, and then everywhere.
func (a *Admin) locate(ctx context.Context, id lineage.PartID) (*location, quorum.NodeID, error) {
	var everyone, silent []quorum.NodeID
	for _, n := range a.peers.Nodes() {
		everyone = append(everyone, n.ID)
	}
	for _, nodes := range [][]quorum.NodeID{{a.cfg.View.Self()}, everyone} {
		replies, errs := ask.All(ctx, a.peers, locateMethod, nodes, &id, ask.Timeout)
		for i, at := range replies {
			if errs[i] != nil {
				silent = append(silent, nodes[i])
			} else if at.Found {
				return at, nodes[i], nil
			}
		}
	}
	if len(silent) > 0 {
		return nil, "", adminapi.Refuse(http.StatusNotFound, "no node that answered knows part %v; there was no answer from %s", id, phrase.Inline(silent, phrase.MaxInline))
	}
	return nil, "", adminapi.Refuse(http.StatusNotFound, "no node knows part %v: it never existed, has expired, or was replaced long ago", id)
}

func (a *Admin) serveLocate(_ context.Context, id *lineage.PartID) (*location, error) {
	for _, cell := range slices.Backward(a.cfg.Store.Cells(extent.All, extent.MinDay, extent.MaxDay)) {
		claims := a.cfg.Store.Claims(cell.Day)
		makes := func(c lineage.Claim) bool {
			return slices.ContainsFunc(c.Outputs, func(out lineage.Output) bool { return out.Part == *id })
		}
		if !slices.ContainsFunc(claims, makes) {
			continue
		}
		catalog, err := lineage.Replay(claims)
		if err != nil {
			return nil, err
		}
		e, _ := catalog.Extent(*id)
		return &location{true, *id, cell.Day, e}, nil
	}
	return &location{}, nil
}

func (a *Admin) serveFamily(_ context.Context, at *location) (*adminapi.Family, error) {
	states := map[lineage.PartID]adminapi.PartState{}
	kin := []lineage.PartID{at.Part}
	var live []lineage.Piece
	for _, p := range a.cfg.Store.Parts() {
		if states[p.ID] = stateOf(p); p.Day == at.Day && p.Extent.Overlaps(at.Extent) {
			kin, live = append(kin, p.ID), append(live, lineage.Piece{Part: p.ID, Extent: p.Extent, Bytes: p.Size})
		}
	}
	for _, p := range a.cfg.Store.Lost(extent.All, at.Day) {
		if states[p.ID] = adminapi.Lost; p.Extent.Overlaps(at.Extent) {
			kin = append(kin, p.ID)
		}
	}
	catalog, err := lineage.Replay(a.cfg.Store.Claims(at.Day))
	if err != nil {
		return nil, err
	}
	picks, missing := lineage.Cover(at.Extent, live)
	for _, cell := range a.cfg.Store.Cells(extent.All, at.Day, at.Day) {
		missing = missing.Subtract(cell.Held) // rows that are still in the log
	}

	catalog.Fold(kin, familyClaims)
	family := &adminapi.Family{Node: a.cfg.View.Self(), Claims: append([]lineage.Claim{}, catalog.Chain(kin...)...), Parts: []adminapi.Relative{}, Missing: missing}
	for _, claim := range family.Claims {
		for _, out := range claim.Outputs {
			relative := adminapi.Relative{ID: out.Part, State: phrase.Choose(claim.Node == string(family.Node), adminapi.Replaced, adminapi.Foreign)}
			relative.Extent, _ = catalog.Extent(out.Part)
			relative.Covers = slices.ContainsFunc(picks, func(p lineage.Pick) bool { return p.Part == out.Part })
			if state, ok := states[out.Part]; ok {
				relative.State = state
			}
			family.Parts = append(family.Parts, relative)
		}
	}
	return family, nil
}
