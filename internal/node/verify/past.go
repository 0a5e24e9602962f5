package verify

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/node/keep"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Comparing closed days. Their rows may be on the keepers, or still on the nodes that are handing
// them over, and no holder is at fault for lacking what three others have. So the comparison looks
// only for damage and for an index that lies. Rows that are short of a copy are found by counting.

// latePatience is how long a holder of a closed day has to get the rows that another showed.
const latePatience = time.Second

var heldMethod = rpc.NewMethod[heldRequest, []heldDay]("verify.held")

type heldRequest struct {
	Keys     extent.Range
	From, To extent.Day
}

// heldDay is a day of which a node holds something, and the digest of that.
type heldDay struct {
	Day    extent.Day
	Digest extent.Digest
}

func (v *Verifier) serveHeld(_ context.Context, req *heldRequest) (*[]heldDay, error) {
	var days []heldDay
	for _, d := range v.store.Held(req.Keys, req.From, req.To) {
		days = append(days, heldDay{d.Day, d.Extent.Digest()})
	}
	return &days, nil
}

// comparePast compares the days before open, shelf by shelf. writes is their share of the progress.
func (w *walk) comparePast(ctx context.Context, open extent.Day, writes int64) {
	var pieces []keep.Piece
	for _, r := range w.View.Shards(w.keys) {
		pieces = append(pieces, keep.Pieces(w.View.PastDays(), r, w.View.PurgeLine())...)
	}
	for _, p := range pieces {
		days := w.holdersByDay(ctx, p, open)
		for _, day := range slices.Sorted(maps.Keys(days)) {
			w.advance(w.compareDay(ctx, p, day, days[day]), 0)
		}
		w.advance(0, writes/int64(len(pieces)))
	}
}

// compareDay compares the holders of one closed day of a piece, and returns how many rows they have between them.
func (w *walk) compareDay(ctx context.Context, p keep.Piece, day extent.Day, holders []holder) (rows int64) {
	groups := groupsOf(p.Shelf, holders)
	for _, group := range groups {
		rows = max(rows, w.compareGroup(ctx, compareRequest{Within: p.Keys, Day: day, Nodes: group}))
	}
	if len(groups[1]) == 0 && !slices.ContainsFunc(holders, func(h holder) bool { return h.digest != holders[0].digest }) {
		return rows
	}
	// Rows may have reached a keeper, and left their other holders, between those reads. So all are read together.
	all := slices.Concat(groups[0], groups[1], p.Shelf.Owners())
	slices.Sort(all)
	return max(rows, w.compareGroup(ctx, compareRequest{Within: p.Keys, Day: day, Nodes: slices.Compact(all), Count: true}))
}

// holder is a node with the digest of what it has of one day.
type holder struct {
	node   quorum.NodeID
	digest extent.Digest
}

// holdersByDay finds who has rows of each closed day of a piece.
func (w *walk) holdersByDay(ctx context.Context, p keep.Piece, open extent.Day) map[extent.Day][]holder {
	days := map[extent.Day][]holder{}
	nodes := w.askable(p.Holders())
	for attempt := 1; len(nodes) > 0; attempt++ {
		replies, errs := ask.All(ctx, w.Peers, heldMethod, nodes, &heldRequest{p.Keys, p.From, open - 1}, daysTimeout)
		var silent []quorum.NodeID
		for i, node := range nodes {
			switch {
			case errs[i] == nil:
				for _, d := range *replies[i] {
					days[d.Day] = append(days[d.Day], holder{node, d.Digest})
				}
			case !p.Shelf.Keeps(node): // its rows are safe elsewhere, or else the count says so
			case attempt < verifyAttempts && ctx.Err() == nil:
				silent = append(silent, node)
			default:
				w.blame([]Problem{{Kind: Unchecked, Node: node, Shard: p.Keys, Detail: errs[i].Error()}}, true)
			}
		}
		if nodes = w.askable(silent); len(nodes) > 0 {
			sched.Sleep(ctx, w.Runtime, verifyBackoff)
		}
	}
	return days
}

// groupsOf says who is compared with whom: the keepers with all who hold the same as one of them, and the others among themselves.
func groupsOf(shelf *quorum.Shelf, holders []holder) (groups [2][]quorum.NodeID) {
	for _, h := range holders {
		if slices.ContainsFunc(holders, func(o holder) bool { return shelf.Keeps(o.node) && o.digest == h.digest }) {
			groups[0] = append(groups[0], h.node)
		} else {
			groups[1] = append(groups[1], h.node)
		}
	}
	return groups
}

// compareGroup compares some nodes on one closed day, and returns how many rows they have.
func (w *walk) compareGroup(ctx context.Context, req compareRequest) (rows int64) {
	req.Keys, req.Nodes, req.Patience = req.Within, slices.Clone(req.Nodes), latePatience
	for failures := 0; ; {
		if req.Nodes = w.askable(req.Nodes); len(req.Nodes) == 0 {
			return rows
		}
		c, err := w.compareOn(ctx, new(req))
		if err == nil && len(c.Failures) == 0 {
			w.note(w.faults(c.Problems)...)
			if rows += c.Rows; c.Last == req.Keys.Last {
				return rows
			}
			req.Keys.First, failures = c.Last.Next(), 0
			continue
		}
		switch failures++; {
		case ctx.Err() != nil || err != nil && failures >= verifyAttempts:
			w.note(Problem{Kind: Unchecked, Shard: req.Within, Day: req.Day, Detail: cmp.Or(err, ctx.Err()).Error()})
			return rows
		case err == nil && w.blame(c.Failures, failures >= verifyAttempts):
			failures = 0
		default:
			sched.Sleep(ctx, w.Runtime, verifyBackoff)
		}
	}
}

// faults leaves out the problems that say only that one holder of a closed day has less than another.
func (w *walk) faults(problems []Problem) []Problem {
	return slices.DeleteFunc(problems, func(p Problem) bool { return p.Kind == Behind && w.View.PastDays().Closed(p.Day) })
}

var errHandedOver = errors.New("rows were deleted while they were being read")
