package query

import (
	"cmp"
	"context"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
)

// A series' closed days and its open ones are usually on different nodes, and a function
// needs them together. So the node with most of the rows borrows the rest, and evaluates.

const (
	// maxBorrowedShare is the most of a page's rows that an evaluating node may lack. It is over
	// a half, so that one of two nodes always qualifies.
	maxBorrowedShare = 0.6
	// maxBorrowers bounds the borrowed pages that a node holds at once.
	maxBorrowers = 16
)

// lender is a node that has said what it holds of a read's writes.
type lender struct {
	_    struct{} `cbor:",toarray"`
	Node quorum.NodeID
	Held extent.ByDay
}

// lenders returns those who hold some of want, best first. A borrower finds the keepers by itself.
// It would hedge to any of them, so one that is replaying lends only if no other can.
func (as answers) lenders(want extent.ByDay, self quorum.NodeID) (lenders []lender) {
	nodes := as.sources(want, self)
	if slices.ContainsFunc(as, func(a answer) bool {
		return a.reply != nil && !a.reply.Replaying && a.held.Overlaps(want.Since(a.reply.Open))
	}) {
		nodes = slices.DeleteFunc(nodes, func(n quorum.NodeID) bool { return as.of(n).reply.replaysFor(want) })
	}
	for _, n := range nodes {
		lenders = append(lenders, lender{Node: n, Held: want.Intersect(as.of(n).held)})
	}
	return lenders
}

// scan reads a page from this node's store, with borrowed rows if the request allows them and they are needed.
func (r *Reader) scan(ctx context.Context, req *readRequest) (*scan.Page, error) {
	p, err := r.scanOrBorrow(ctx, req)
	if err = cmp.Or(err, r.checkKept(&req.Selection)); err != nil {
		return nil, err
	}
	return p, nil
}

func (r *Reader) scanOrBorrow(ctx context.Context, req *readRequest) (*scan.Page, error) {
	if !req.MayBorrow || len(req.Want) == 0 {
		return r.Scanner.Scan(ctx, &req.Request)
	}
	rest := r.Scanner.Lacks(ctx, &req.Request)
	switch {
	case len(rest) == 0:
		return r.Scanner.Scan(ctx, &req.Request)
	case req.Selection.Share(rest, req.Want) > maxBorrowedShare:
		return scan.NothingRolled(), nil
	}
	// The scan takes its place only afterwards, or nodes could wait for each other's places.
	place, err := r.borrowers.Take(ctx, req.Selection.Tenant)
	if err != nil {
		return nil, err
	}
	defer place.Leave()
	own := req.Request
	if own.Borrowed, err = r.borrow(ctx, req, rest); err != nil {
		return nil, err
	}
	return r.Scanner.Scan(ctx, &own)
}

// borrow returns a page of rows, with as much of want as the lenders and the keepers supply.
func (r *Reader) borrow(ctx context.Context, req *readRequest, want extent.ByDay) (*scan.Page, error) {
	r.metrics.borrowed.Inc()
	raw := req.Selection.Raw()
	dir := directory{Reader: r, sel: raw, pastDays: r.shelvesOn(want.Keys())}
	for _, l := range req.Lenders {
		if !r.cfg.Endpoint.Suspect(l.Node) {
			dir.heard = append(dir.heard, answer{node: l.Node, held: l.Held, reply: &askReply{Held: l.Held, Open: dir.pastDays.Open}})
		}
	}
	got, tried := &scan.Page{Last: extent.All.Last}, []quorum.NodeID{r.cfg.View.Self()}
	for {
		rest := want.Clip(extent.UpTo(got.Last)).Subtract(got.Read)
		sources := dir.sources(rest).without(tried)
		if len(sources) == 0 {
			return got, nil
		}
		for i := range sources {
			sources[i].unheard = true // the asker may reach nodes that this one cannot
		}
		read := &readRequest{Request: scan.Request{Selection: *raw, Want: rest, Open: req.Open, Optional: sources.hasSpare(), Long: req.Long}}
		read.Shorthanded = req.Shorthanded
		p, spent, err := r.beginFetch(ctx, sources[0].node, read).finish(sources, read)
		switch tried = append(tried, spent...); {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case isFinal(err):
			return nil, err
		case err == nil:
			got.Merge(p)
		}
	}
}
