package salvage

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/node/member"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

var (
	compare = rpc.NewMethod[Inventory, Shortfall]("salvage.compare")
	install = rpc.NewMethod[Rows, Shortfall]("salvage.install").On(rpc.Bulk)
)

// An owner whose disk has hung still answers pings. One that is lagLimit behind enough others is
// given up, and for lagMemory is asked only if they do not suffice. Repair brings it the rows.
const lagLimit, lagMemory = 10 * time.Second, time.Minute

// Receiver is a node's end of a salvage, both as the node that the operator calls and as an owner.
type Receiver struct {
	peers    ask.Peers
	view     *member.View
	session  *member.Session
	store    *store.Store
	budget   *pace.Budget
	turns    turns
	laggards rpc.Laggards
	arrivals arrivals
}

// NewReceiver returns a Receiver that already answers those of other nodes.
func NewReceiver(peers ask.Peers, session *member.Session, st *store.Store, budget *pace.Budget) *Receiver {
	r := &Receiver{peers: peers, view: peers.View, session: session, store: st, budget: budget}
	r.turns.Turns, r.turns.granted = budget.NewTurns(), map[uint64]turn{}
	awaitTurn.Handle(peers.Endpoint, r.turns.serve)
	compare.Handle(peers.Endpoint, r.serveCompare)
	install.Handle(peers.Endpoint, r.serveInstall)
	inherit.Handle(peers.Endpoint, r.serveInherit)
	return r
}

// share is some keys, and the nodes that should store their rows of one day.
type share struct {
	day    extent.Day
	keys   extent.Range
	owners []quorum.NodeID
}

// shares divides keys among the owners of a day's rows. Nothing else here decides where rows go.
func (r *Receiver) shares(day extent.Day, keys extent.Ranges) ([]share, error) {
	if err := r.view.Unready(); err != nil {
		return nil, err
	}
	if day < r.view.PurgeLine() || len(keys) == 0 {
		return nil, nil
	}
	var shares []share
	if history := r.view.PastDays(); history.Closed(day) {
		for _, shelf := range history.Shelves.Overlapping(keys.Hull()) {
			shares = append(shares, share{day, shelf.Keys, shelf.Owners()})
		}
	} else {
		for _, rec := range r.view.Shards(keys.Hull()) {
			shares = append(shares, share{day, rec.Keys, rec.Voters()})
		}
	}
	shares = slices.DeleteFunc(shares, func(s share) bool { return !keys.Overlaps(s.keys) })
	for _, s := range shares {
		keys = keys.Subtract(extent.Ranges{s.keys})
	}
	if len(keys) > 0 {
		r.view.Refresh()
		return nil, fmt.Errorf("this node has not yet learnt from control who owns the keys %v", keys.Hull())
	}
	return shares, nil
}

// call asks one node.
type call[Req, Reply any] = func(context.Context, quorum.NodeID, *Req) (*Reply, error)

func long[Req, Reply any](r *Receiver, m rpc.Method[Req, Reply]) call[Req, Reply] {
	return func(ctx context.Context, n quorum.NodeID, req *Req) (*Reply, error) {
		return ask.Long(ctx, r.peers, m, n, req)
	}
}

// askEach calls the nodes at once. It returns the replies that came, and why others did not. Once enough have come, the rest have lagLimit.
func askEach[Req, Reply any](ctx context.Context, r *Receiver, m call[Req, Reply], nodes []quorum.NodeID, req *Req, enough int) ([]*Reply, error) {
	rt := r.peers.Runtime
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies, errs := make([]*Reply, len(nodes)), make([]error, len(nodes))
	var ended, replied atomic.Int64
	var overdue atomic.Bool
	r.peers.Each(len(nodes), len(nodes), func(i int) {
		if replies[i], errs[i] = m(ctx, nodes[i], req); errs[i] != nil && overdue.Load() {
			r.laggards.Note(nodes[i], rt.Uptime()+lagMemory)
		}
		if ended.Add(1) == int64(len(nodes)) {
			cancel()
		} else if errs[i] == nil && replied.Add(1) == int64(enough) {
			overdue.Store(sched.Sleep(ctx, rt, lagLimit))
			cancel()
		}
	})
	for i, err := range errs {
		if err != nil {
			replies[i], errs[i] = nil, fmt.Errorf("%s: %w", nodes[i], err)
		}
	}
	return slices.DeleteFunc(replies, func(reply *Reply) bool { return reply == nil }), errors.Join(errs...)
}

// isAway is stricter than suspicion, which an owner earns merely by being busy with other rows.
func (r *Receiver) isAway(n quorum.NodeID) bool {
	_, failed := r.peers.Endpoint.Silence(n)
	return failed || r.peers.Endpoint.Unreachable(n) || r.laggards.Has(n, r.peers.Runtime.Uptime())
}

// ownersNeeded is how many owners must have rows. Repair brings the others up to them.
func ownersNeeded(restoring bool) int {
	if restoring {
		return 2
	}
	return 1
}

// askOwners fails unless some number of the owners reply.
func askOwners[Req, Reply any](ctx context.Context, r *Receiver, m call[Req, Reply], s share, req *Req, needed int) ([]*Reply, error) {
	replies, silence := askEach(ctx, r, m, slices.DeleteFunc(slices.Clone(s.owners), r.isAway), req, needed)
	if len(replies) < needed {
		replies, silence = askEach(ctx, r, m, s.owners, req, needed)
	}
	if len(replies) < needed {
		return nil, fmt.Errorf("too few owners of the keys %v could take part: %w", s.keys, silence)
	}
	return replies, nil
}

// Compare implements Cluster.
func (r *Receiver) Compare(ctx context.Context, inv *Inventory) (*Shortfall, error) {
	return followingMoves(ctx, r, r.compare, inv)
}

func (r *Receiver) compare(ctx context.Context, inv *Inventory) (*Shortfall, error) {
	shares, err := r.shares(inv.Day, inv.Known.Keys())
	if err != nil {
		return nil, err
	}
	if own := r.peers.Endpoint.Cluster(); inv.Cluster != 0 && inv.Cluster != own {
		return nil, fmt.Errorf("%w: it belongs to the cluster with the identity %v, and this one has %v", ErrStranger, inv.Cluster, own)
	}
	all := new(Shortfall)
	var lacking []extent.Extent
	for _, s := range shares {
		writes, needed := inv.Known.Clip(s.keys), ownersNeeded(inv.Restoring)
		replies, err := askPresentOwners(ctx, r, long(r, compare), s, &Inventory{Day: inv.Day, Known: writes, By: r.placement(s.keys)}, needed)
		if err != nil {
			return nil, err
		}
		var held extent.Tally
		for _, reply := range replies {
			held.Add(writes.Subtract(reply.Lacking))
			all.Familiar = all.Familiar || reply.Familiar
		}
		lacking = append(lacking, writes.Subtract(held.AtLeast(needed)))
	}
	all.Lacking = extent.UnionAll(lacking...)
	return all, nil
}

func (r *Receiver) serveCompare(_ context.Context, inv *Inventory) (*Shortfall, error) {
	return r.asOwner(inv.By, inv.Day, inv.Known.Keys(), func() (*Shortfall, error) {
		shortfall := &Shortfall{Lacking: inv.Known}
		for _, own := range r.store.Cells(extent.All, inv.Day, inv.Day) {
			shortfall.Lacking, shortfall.Familiar = inv.Known.Subtract(own.Held), inv.Known.Overlaps(own.Known.Extent)
		}
		return shortfall, nil
	})
}

// Give implements Cluster.
func (r *Receiver) Give(ctx context.Context, rows *Rows) (*Empty, error) {
	return followingMoves(ctx, r, r.give, rows)
}

func (r *Receiver) give(ctx context.Context, rows *Rows) (*Empty, error) {
	blocks := rows.Part.Blocks
	if !rows.isSound() {
		return nil, errors.New("the bytes that were sent are not those of the blocks listed")
	}
	shares, err := r.shares(rows.Part.Info.Day, rows.Part.Info.Extent.Clip(part.KeysOf(blocks)).Keys())
	if err != nil {
		return nil, err
	}
	for _, s := range shares {
		own := rows.within(s.keys)
		own.By, own.Turn = r.placement(s.keys), r.peers.Runtime.Uint64()
		if _, err := askPresentOwners(ctx, r, r.installOn, s, own, ownersNeeded(rows.Restoring)); err != nil {
			return nil, err
		}
	}
	return &Empty{}, nil
}

// within returns the blocks that overlap keys.
func (rows Rows) within(keys extent.Range) *Rows {
	if rows.Within = keys; rows.Piece != nil {
		return &rows
	}
	blocks := rows.Part.Blocks
	first := slices.IndexFunc(blocks, func(b part.Block) bool { return b.Keys.Overlaps(keys) })
	first = max(first, 0) // blocks with a gap between them, which the owner refuses
	end := first + 1
	for end < len(blocks) && blocks[end].Keys.Overlaps(keys) {
		end++
	}
	rows.Part.Blocks, rows.Bytes = blocks[first:end], rows.Bytes[part.Bytes(blocks[:first]):part.Bytes(blocks[:end])]
	return &rows
}

func (r *Receiver) serveInstall(ctx context.Context, rows *Rows) (*Shortfall, error) {
	defer r.turns.use(rows.Turn)()
	keys := rows.Part.Info.Extent.Clip(rows.Within).Keys()
	return r.asOwner(rows.By, rows.Part.Info.Day, keys, func() (*Shortfall, error) {
		if rows.Piece != nil {
			return &Shortfall{}, r.arrivals.take(ctx, r.peers.Runtime, rows, r.install)
		}
		return &Shortfall{}, r.install(ctx, rows, func(yield func([]byte, error) bool) { yield(rows.Bytes, nil) })
	})
}

// rawBytes yields those of some rows' blocks.
type rawBytes = iter.Seq2[[]byte, error]

func (r *Receiver) install(ctx context.Context, rows *Rows, raw rawBytes) error {
	offer := store.Offer{Parts: []store.OfferedPart{rows.Part}, Chain: rows.Chain, Times: rows.Times, Trusted: rows.Trusted}
	origin, err := offer.Origin()
	if err != nil {
		return err
	}
	if r.store.Room() < part.Bytes(rows.Part.Blocks) {
		return store.ErrNoRoom
	}
	slice := store.Slice{Source: rows.Part, Raw: raw, Origin: origin, Within: rows.Within}
	if rows.Restoring {
		ctx = r.budget.For(ctx, pace.Balance)
	}
	return r.store.Install(ctx, slice)
}
