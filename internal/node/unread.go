package node

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/node/keep"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// unreadEvery is how often a node that has files of unknown contents looks whether they can go.
const unreadEvery = 30 * time.Second

// dropUnread gives up the files of the bucket whose contents the store does not know, once no saved row is short of a copy,
// and the owners have read back every row that those may have. It keeps those that may have rows whose loss has been accepted.
func (n *Node) dropUnread(ctx context.Context, log *slog.Logger) {
	var proof unreadProof
	for sched.Sleep(ctx, n.rt, unreadEvery) {
		if len(n.Store.UnreadObjects()) == 0 {
			proof = unreadProof{}
			continue
		}
		lost, accounted := n.Census.LostTimes(ctx)
		if !accounted {
			continue
		}
		if names := n.Store.UnreadOutside(lost...); len(names) > 0 && n.advance(ctx, &proof, names) {
			if err := n.Store.DropUnread(ctx, names); err != nil && ctx.Err() == nil {
				log.Warn("could not give up the files that cannot be read", "error", err)
			}
		}
	}
}

// unreadProof is the reading back that some files wait for. They may have rows of any keys, since the node may have had any.
type unreadProof struct {
	files []string
	// due is the writes of the files' days that were known after the files, and have yet to be read.
	due extent.ByDay
}

// advance has the owners go on reading, and reports whether they have ended.
func (n *Node) advance(ctx context.Context, p *unreadProof, names []string) bool {
	more := slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(p.files, name) })
	if !more && len(p.due) == 0 {
		return true
	}
	known, ok := n.writesThatMayBeIn(ctx, names)
	if !ok {
		return false
	} else if more {
		p.due = known
	}
	p.files, p.due = names, p.due.Intersect(known)
	pastDays := n.View.PastDays()
	var copies []keep.Surplus
	for _, r := range n.View.Table() {
		copies = append(copies, keep.Surplus{Keys: r.Keys, Version: r.Epoch, Writes: p.due.Since(pastDays.Open).Clip(r.Keys), Owners: r.Voters()})
	}
	for _, s := range pastDays.Shelves {
		if owners := s.Owners(); len(owners) == len(s.Keepers) {
			copies = append(copies, keep.Surplus{Keys: s.Keys, Version: s.Version, Writes: p.due.Before(pastDays.Open).Clip(s.Keys), Owners: owners})
		}
	}
	p.due = p.due.Subtract(extent.UnionByDay(n.Keeper.ReadBack(ctx, pastDays.Open, copies...)...))
	return len(p.due) == 0
}

// writesThatMayBeIn returns the cluster's writes on the days of some parts, or with a pack among them on all days.
func (n *Node) writesThatMayBeIn(ctx context.Context, names []string) (_ extent.ByDay, ok bool) {
	first, anyDay, days := extent.MaxDay, false, map[extent.Day]bool{}
	for _, name := range names {
		day, _, isPart := part.ParseName(name)
		if !isPart {
			day, anyDay = n.View.PurgeLine(), true
		}
		first, days[day] = min(first, day), true
	}
	needs, err := n.Reader.Needs(ctx, extent.All, first, nil)
	if err != nil || needs.Unvouched {
		return nil, false
	}
	var each []extent.ByDay
	for _, cell := range needs.Cells {
		if anyDay || days[cell.Day] {
			each = append(each, extent.ByDay{}.With(cell.Day, cell.Extent.Subtract(cell.Accepted)))
		}
	}
	return extent.UnionByDay(each...), true
}
