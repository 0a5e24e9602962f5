package query

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/query/pushdown"
	"github.com/corvane-telemetry/stemma/internal/node/query/scan"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// While a replica works on a page it is pinged every pingEvery. The next one is asked
	// too if a ping takes pingTimeout, or the page hedgeAfter. A large page is slow
	// everywhere, so hedging on time alone would double the work of every large query.
	// The first two stretch when every call is slow.
	pingEvery, pingTimeout, hedgeAfter = 50 * time.Millisecond, 100 * time.Millisecond, 2 * time.Second
	// fetchTimeout is how long all replicas together may work on a page.
	fetchTimeout = 30 * time.Second
	// unheardPatience takes its place if they have answered neither a poll nor a ping.
	unheardPatience = time.Second
	// maxPageBytes bounds an encoded page. Only a single series can come near it.
	maxPageBytes = rpc.MaxMessageBytes
)

// readErrors are the refusals, which say that one replica has no time for a read now, and then the final ones, in which all would fail.
var readErrors = []error{
	errSwamped, scan.ErrBusy, scan.ErrCold,
	scan.ErrLarge, scan.ErrLong, scan.ErrSlow, scan.ErrTooLong, pushdown.ErrDeclined, pushdown.ErrPaired,
}

var refusals, finalErrors = readErrors[:3], readErrors[3:]

var readMethod = rpc.NewMethod[readRequest, readReply]("query.read", readErrors...).On(rpc.Rows)

var pingMethod = rpc.NewMethod[struct{}, struct{}]("query.ping")

func isFinal(err error) bool {
	return slices.ContainsFunc(finalErrors, func(final error) bool { return errors.Is(err, final) })
}

func isRefusal(err error) bool {
	return slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) })
}

// readRequest asks for the selected rows of the writes in Want, lowest keys first.
// It carries no epoch: rows are valid wherever they are found.
type readRequest struct {
	scan.Request
	// Ask, if set, is answered first, and what the replica knows is then wanted too.
	Ask *askRequest `cbor:"4,keyasint,omitempty"`
	// MayBorrow lets a replica that evaluates a plan read what it lacks from Lenders and from keepers.
	MayBorrow bool     `cbor:"10,keyasint,omitempty"`
	Lenders   []lender `cbor:"11,keyasint,omitempty"`
	// Shorthanded says that a member of the shard is away.
	Shorthanded bool `cbor:"12,keyasint,omitempty"`
}

// readReply is a page, with its series or its groups in the payload.
type readReply struct {
	rpc.Payload `cbor:"-"`
	Last        extent.Key   `cbor:"1,keyasint"`
	Read        extent.ByDay `cbor:"2,keyasint"`
	Words       []string     `cbor:"3,keyasint,omitempty"`
	Rolled      *scan.Rolled `cbor:"4,keyasint,omitempty"`
	// Answer is to the request's Ask. Declined says that no page comes with it.
	Answer   *askReply `cbor:"5,keyasint,omitempty"`
	Declined bool      `cbor:"6,keyasint,omitempty"`
	// TooLong takes the place of a page.
	TooLong *scan.TooLongError `cbor:"7,keyasint,omitempty"`
	Arrived extent.ByDay       `cbor:"8,keyasint,omitempty"`
}

// compileAndRead serves a read from another node.
func (r *Reader) compileAndRead(ctx context.Context, req *readRequest) (*readReply, error) {
	release, err := r.Scanner.Compile(ctx, &req.Selection, req.MayBorrow)
	if err != nil {
		return nil, err
	}
	defer release()
	r.useOwnScopes(&req.Selection)
	return r.serveRead(ctx, req)
}

func (r *Reader) serveRead(ctx context.Context, req *readRequest) (*readReply, error) {
	if req.Ask != nil {
		return r.serveAskAndRead(ctx, req)
	}
	p, err := r.scan(ctx, req)
	if tooLong, ok := errors.AsType[*scan.TooLongError](err); ok {
		return &readReply{TooLong: tooLong}, nil
	} else if err != nil {
		return nil, err
	}
	reply := &readReply{Last: p.Last, Read: p.Read, Arrived: p.Arrived, Words: p.Words, Rolled: p.Rolled}
	if reply.Recycle = true; p.Rolled == nil {
		reply.Bytes = scan.EncodeSeries(p.Series)
	} else {
		reply.Bytes = scan.EncodeGroups(p.Rolled.Groups)
	}
	if len(reply.Bytes) > r.cfg.PageBytes {
		return nil, scan.TooLong(maxPageBytes)
	}
	return reply, nil
}

func (r *Reader) readFrom(ctx context.Context, node quorum.NodeID, req *readRequest) (*scan.Page, error) {
	if node == r.cfg.View.Self() {
		return r.scan(ctx, req)
	}
	reply, err := callUnlessSpared(ctx, r, readMethod, tenantAt{req.Selection.Tenant, node, req.kind()}, req)
	if err != nil {
		return nil, err
	}
	return reply.page(&req.Selection, req.Want.Keys())
}

// page decodes the reply to a read of keys, and frees it.
func (reply *readReply) page(sel *scan.Selection, keys extent.Ranges) (p *scan.Page, err error) {
	defer rpc.FreeBuffer(reply.Bytes)
	p = &scan.Page{Last: reply.Last, Read: reply.Read, Arrived: reply.Arrived, Words: reply.Words, Rolled: reply.Rolled}
	switch plan := sel.Plan; {
	case reply.TooLong != nil:
		return nil, reply.TooLong
	case (plan == nil) != (p.Rolled == nil), p.Last.Less(keys[0].First):
		err = scan.ErrMalformed
	case plan == nil:
		p.Series, err = scan.DecodeSeries(reply.Bytes, sel.Tenant)
	default:
		p.Rolled.Groups, err = scan.DecodeGroups(reply.Bytes, plan)
	}
	return p, err
}

// fetch is the getting of one page, from the first replica that supplies it.
type fetch struct {
	*Reader
	first  quorum.NodeID
	req    *readRequest
	ctx    context.Context
	cancel context.CancelFunc
	// more, if set, finds further sources while all the known ones are at work.
	more func(_ context.Context, want extent.ByDay, asked []quorum.NodeID, waited time.Duration) sourceList

	asked int
	// hedgeAt is when the next replica is asked anyway, and heardAt when one was last asked or showed life.
	hedgeAt, heardAt time.Duration
	ended            sched.Signal

	mu       sync.Mutex
	outcomes []outcome
}

type outcome struct {
	node quorum.NodeID
	page *scan.Page
	err  error
}

// newFetch returns a fetch that has asked nobody yet. The caller must finish or cancel it.
func (r *Reader) newFetch(ctx context.Context, first quorum.NodeID, req *readRequest) *fetch {
	f := &fetch{Reader: r, first: first, req: req, ended: sched.NewSignal()}
	f.ctx, f.cancel = r.rt.WithTimeout(ctx, fetchTimeout)
	return f
}

// beginFetch is newFetch, and asks the first replica.
func (r *Reader) beginFetch(ctx context.Context, first quorum.NodeID, req *readRequest) *fetch {
	f := r.newFetch(ctx, first, req)
	f.ask(first, req)
	return f
}

func (f *fetch) ask(node quorum.NodeID, req *readRequest) {
	f.start(node, func() (*scan.Page, error) { return f.readFrom(f.ctx, node, req) })
}

func (f *fetch) start(node quorum.NodeID, read func() (*scan.Page, error)) {
	f.asked, f.heardAt, f.hedgeAt = f.asked+1, f.rt.Uptime(), f.rt.Uptime()+hedgeAfter
	f.rt.Go(func() {
		p, err := caught(f.rt, read)
		f.mu.Lock()
		defer f.mu.Unlock()
		f.outcomes = append(f.outcomes, outcome{node, p, err})
		f.ended.Notify()
	})
}

// finish returns the page. It asks the next of the sources, which begin with the one
// already asked, for req when one fails or stalls. It also returns those that there
// is no point in asking again.
func (f *fetch) finish(list sourceList, req *readRequest) (p *scan.Page, spent []quorum.NodeID, err error) {
	defer f.cancel()
	began, sources := f.rt.Uptime(), list.nodes()
	// working has those that have been asked, and have not replied. declined is one that has passed the read on.
	working, declined := slices.Clone(list[:1]), sourceList(nil)
	askNext := func() {
		next, again := list[f.asked], *req
		again.Optional = next.declined // only the first may decline
		working = append(working, next)
		f.ask(next.node, &again)
	}
	for len(spent) < len(sources) {
		quiet := !f.rt.Wait(f.ctx, f.ended, max(pingEvery, f.overdue()))
		f.mu.Lock()
		fresh := f.outcomes[len(spent):]
		f.mu.Unlock()
		for _, o := range fresh {
			src := list[slices.Index(sources, o.node)]
			if o.err == nil {
				f.noteSupply(&req.Selection, src, o.page)
				if o.node != f.first && len(spent) == 0 {
					f.putLast(f.first) // it was asked long before, and has still not answered
				}
			}
			if spent = append(spent, o.node); o.err == nil || isFinal(o.err) {
				return o.page, spent, o.err
			}
			err, working = fmt.Errorf("%s: %w", o.node, o.err), working.without([]quorum.NodeID{o.node})
			if src.declined = o.node == f.first && (isRefusal(o.err) || errors.Is(o.err, errDeclined)); src.declined {
				declined = sourceList{src}
			}
		}
		late := quiet && f.rt.Uptime() > f.hedgeAt
		if quiet && f.asked == len(sources) && len(working) > 0 {
			if f.more != nil {
				list = slices.Concat(list, f.more(f.ctx, req.Want, sources, f.rt.Uptime()-began))
			}
			if late { // it may have its index by now, while the other still waits for one
				list, declined = slices.Concat(list, declined), nil
			}
			sources = list.nodes()
		}
		switch {
		case f.ctx.Err() != nil:
			return nil, sources, fmt.Errorf("%s sent no rows within %v", joinNodes(working.nodes()), fetchTimeout)
		case f.asked == len(sources):
			if quiet && f.areAway(working) {
				return nil, sources, fmt.Errorf("no answer from %s", joinNodes(working.nodes()))
			}
		case len(fresh) > 0:
			askNext()
		case late || quiet && !f.answersPing(f.ctx, sources[f.asked-1]):
			f.metrics.hedges.Inc()
			askNext()
		}
	}
	return nil, spent, err
}

// areAway reports whether the sources were never heard, and have been silent for too long.
func (f *fetch) areAway(sources sourceList) bool {
	if slices.ContainsFunc(sources, func(src source) bool { return !src.unheard }) {
		return false
	}
	if slices.ContainsFunc(sources, func(src source) bool { return f.answersPing(f.ctx, src.node) }) {
		f.heardAt = f.rt.Uptime()
	}
	return f.rt.Uptime()-f.heardAt > unheardPatience
}

func (r *Reader) answersPing(ctx context.Context, node quorum.NodeID) bool {
	ctx, cancel := r.rt.WithTimeout(ctx, max(pingTimeout, 2*r.overdue()))
	defer cancel()
	_, err := pingMethod.Call(ctx, r.cfg.Endpoint, r.cfg.View.Addr(node), &struct{}{})
	return err == nil
}
