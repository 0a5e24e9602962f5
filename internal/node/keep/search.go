package keep

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// searchMethod asks a node what it holds or is fetching of one shard, on days closed or not.
var searchMethod = rpc.NewMethod[searchRequest, searchReply]("keep.search").UntilSilentFor(askTimeout)

var errOtherVersion = errors.New("it has another version of a shelf")

type searchRequest struct {
	Shard   *quorum.Record
	Open    extent.Day
	Shelves quorum.Shelves
	// Ignore is the writes that the asker is not looking for.
	Ignore extent.ByDay
	// Nowhere, in the second round, is the damaged writes that no holder had in the first.
	Nowhere extent.ByDay `cbor:",omitempty"`
}

type searchReply struct {
	Found, Damaged extent.ByDay
	// Start and Losses are the same in two replies only if the node has neither restarted nor lost rows between them.
	Start, Losses uint64
}

// Search is the outcome of asking every holder of a shard twice.
type Search struct {
	// Found is the writes that some holder had or was fetching. There was a moment at which no holder had any other.
	Found extent.ByDay
	// Holders is all who were asked, and Damaged has for each the writes that it lost to a bad part.
	Holders []quorum.NodeID
	Damaged []extent.ByDay
}

// Search finds out what the holders of a shard have, apart from the writes to ignore. It asks
// the keepers of the closed keys too. It fails unless all of them answer: silence is never absence.
//
// Each holder is asked twice (rule H9). Answers are not simultaneous, so after one round, rows that are
// changing hands may have reached one node after it answered and left another before it did. But if
// no node had them at either answer, and none lost any rows in between, there was a moment when nobody did.
func (k *Keeper) Search(ctx context.Context, pastDays quorum.PastDays, rec *quorum.Record, closed extent.Ranges, ignore extent.ByDay) (*Search, error) {
	req := &searchRequest{Shard: rec, Open: pastDays.Open, Ignore: ignore}
	s := &Search{Holders: rec.Holders()}
	if rec.Move != nil { // the joiner may have been seated, and have fetched the rows, before any other holder hears of that
		s.Holders = include(s.Holders, rec.Move.Joining)
	}
	for _, shelf := range pastDays.Shelves.Overlapping(rec.Keys) {
		if !closed.Overlaps(shelf.Keys) {
			continue
		}
		if shelf.Unsure { // rule H10
			return nil, errors.New("control was rebuilt, and a node that it has not heard since may hold past days")
		}
		req.Shelves, s.Holders = append(req.Shelves, shelf), include(s.Holders, shelf.Holders()...)
	}
	first, err := k.search(ctx, s.Holders, req)
	if err != nil {
		return nil, err
	}
	req.Nowhere = nowhere(req, closed, first)
	second, err := k.search(ctx, s.Holders, req)
	if err != nil {
		return nil, err
	}
	for i, node := range s.Holders {
		if first[i].Start != second[i].Start || first[i].Losses != second[i].Losses {
			return nil, fmt.Errorf("rows are changing hands on %s", node)
		}
		s.Found, s.Damaged = extent.UnionByDay(s.Found, first[i].Found, second[i].Found), append(s.Damaged, second[i].Damaged)
	}
	return s, nil
}

// nowhere returns the sought writes that some holders have lost and none has, on the days and keys whose holders were all asked.
func nowhere(req *searchRequest, closed extent.Ranges, replies []*searchReply) extent.ByDay {
	var damaged, found extent.ByDay
	for _, r := range replies {
		damaged, found = extent.UnionByDay(damaged, r.Damaged), extent.UnionByDay(found, r.Found)
	}
	lost := damaged.Clip(req.Shard.Keys).Subtract(found).Subtract(req.Ignore)
	return extent.UnionByDay(lost.Before(req.Open).ClipTo(closed), lost.Since(req.Open))
}

func (k *Keeper) search(ctx context.Context, nodes []quorum.NodeID, req *searchRequest) ([]*searchReply, error) {
	replies := make([]*searchReply, len(nodes))
	return replies, sched.Each(k.rt, len(nodes), len(nodes), func(i int) (err error) {
		replies[i], err = searchMethod.Call(ctx, k.Endpoint, k.View.Addr(nodes[i]), req)
		if err != nil {
			return fmt.Errorf("%s does not answer: %w", nodes[i], err)
		}
		return nil
	})
}

// recheckCopies keeps passing errors and wrong bytes from being taken for a hole, which an operator might accept.
// It gives up early, so that a disk which is bad for good does not keep the search from ending.
func (k *Keeper) recheckCopies(ctx context.Context, req *searchRequest) {
	ctx, cancel := k.rt.WithTimeout(ctx, askTimeout/3)
	defer cancel()
	k.Store.ResortTo(req.Nowhere)
	k.Store.Recheck(ctx, req.Shard.Keys, req.Ignore)
}

func (k *Keeper) serveSearch(ctx context.Context, req *searchRequest) (*searchReply, error) {
	if req.Shard == nil || slices.Contains(req.Shelves, nil) {
		return nil, errors.New("the search names no shard, or an empty shelf")
	}
	k.View.Adopt(req.Shard)
	k.View.AdoptPastDays(req.Open, req.Shelves...)
	k.recheckCopies(ctx, req)
	k.Fetcher.AwaitOffers(ctx, req.Shard.Keys, req.Ignore) // or a question that nobody can answer would hide a hole
	if err := k.Store.Sync(ctx); err != nil {
		return nil, err
	}
	// In this order, rows whose fetch ends meanwhile are seen at least once.
	arriving := k.Fetcher.Arriving(req.Shard.Keys)
	held := k.Store.Held(req.Shard.Keys, extent.MinDay, extent.MaxDay)
	reply := &searchReply{Found: extent.UnionByDay(arriving, held).Subtract(req.Ignore), Start: k.start, Losses: k.Store.Losses()}
	for _, d := range k.Store.Known(req.Shard.Keys, extent.MinDay, extent.MaxDay).Subtract(req.Ignore) {
		var lost extent.Extent
		for _, p := range k.Store.Lost(req.Shard.Keys, d.Day) {
			lost = lost.Union(p.Extent)
		}
		reply.Damaged = reply.Damaged.With(d.Day, lost)
	}

	// A newer record may name a holder that the asker does not know of.
	if _, err := k.View.Table().Match(req.Shard.Ref()); err != nil {
		return nil, err
	}
	pastDays := k.View.PastDays()
	if pastDays.Open != req.Open || slices.ContainsFunc(req.Shelves, func(s *quorum.Shelf) bool { return !pastDays.Shelves.Current(s) }) {
		return nil, errOtherVersion
	}
	return reply, nil
}
