package query

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/corvane-telemetry/stemma/internal/extent"
	"github.com/corvane-telemetry/stemma/internal/quorum"
	"github.com/corvane-telemetry/stemma/internal/rollup"
	"github.com/corvane-telemetry/stemma/internal/rpc"
	"github.com/corvane-telemetry/stemma/internal/sched"
)

const (
	// While a replica works on a page it is pinged every pingEvery. The next one is asked
	// too if a ping takes pingTimeout, or the page hedgeAfter. A large page is slow
	// everywhere, so hedging on time alone would double the work of every large query.
	pingEvery, pingTimeout, hedgeAfter = 50 * time.Millisecond, 100 * time.Millisecond, 2 * time.Second
	// fetchTimeout is how long all replicas together may work on a page.
	fetchTimeout = 30 * time.Second
	// maxPageBytes bounds an encoded page. Only a single series can come near it.
	maxPageBytes = rpc.MaxMessageBytes
)

// ErrSeriesTooLong fails a selection in which one series does not fit a page.
var ErrSeriesTooLong = fmt.Errorf("one series has more than the limit of %d MiB of rows in the time range: narrow it", maxPageBytes>>20)

var errMalformed = errors.New("malformed query message")

var readMethod = rpc.NewMethod[readRequest, readReply]("query.read", ErrSeriesTooLong, rollup.ErrDeclined)

var pingMethod = rpc.NewMethod[struct{}, struct{}]("query.ping")

// isFinal reports whether every replica would fail in the same way.
func isFinal(err error) bool {
	return errors.Is(err, ErrSeriesTooLong) || errors.Is(err, rollup.ErrDeclined)
}

// readRequest asks for the selected rows of the writes in Want, lowest keys first.
// It carries no epoch: rows are valid wherever they are found.
type readRequest struct {
	Selection selection `cbor:"1,keyasint"`
	Want      coverage  `cbor:"2,keyasint"`
}

// readReply is a page, with its series or its groups in the payload.
type readReply struct {
	rpc.Payload `cbor:"-"`
	Last        extent.Key `cbor:"1,keyasint"`
	Read        coverage   `cbor:"2,keyasint"`
	Words       []string   `cbor:"3,keyasint,omitempty"`
	Rolled      *rolled    `cbor:"4,keyasint,omitempty"`
}

func (r *Reader) serveRead(ctx context.Context, req *readRequest) (*readReply, error) {
	p, err := r.scan(ctx, req)
	if err != nil {
		return nil, err
	}
	reply := &readReply{Last: p.last, Read: p.read, Words: p.words, Rolled: p.rolled}
	if reply.Bytes = encodeSeries(p.series); p.rolled != nil {
		reply.Bytes, reply.Recycle = encodeGroups(p.rolled.groups), true
	}
	if len(reply.Bytes) > maxPageBytes {
		return nil, ErrSeriesTooLong
	}
	return reply, nil
}

func (r *Reader) readFrom(ctx context.Context, node quorum.NodeID, req *readRequest) (*page, error) {
	if node == r.cfg.View.Self() {
		return r.scan(ctx, req)
	}
	reply, err := readMethod.Call(ctx, r.cfg.Endpoint, r.cfg.View.Addr(node), req)
	if err != nil {
		return nil, err
	}
	defer rpc.FreeBuffer(reply.Bytes)
	p := &page{last: reply.Last, read: reply.Read, words: reply.Words, rolled: reply.Rolled}
	switch plan := req.Selection.Plan; {
	case (plan == nil) != (p.rolled == nil), p.last.Less(req.Want.keys()[0].First):
		err = errMalformed
	case plan == nil:
		p.series, err = decodeSeries(reply.Bytes, req.Selection.Tenant)
	default:
		p.rolled.groups, err = decodeGroups(reply.Bytes, plan)
	}
	return p, err
}

// fetch returns the first page that any of the sources supplies. It asks them in
// order, going on to the next when one fails or is slow. It also returns the
// sources that there is no point in asking again.
func (r *Reader) fetch(ctx context.Context, sources []quorum.NodeID, req *readRequest) (p *page, spent []quorum.NodeID, err error) {
	ctx, cancel := r.rt.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	type outcome struct {
		node quorum.NodeID
		page *page
		err  error
	}
	outcomes, ended := make(chan outcome, len(sources)), sched.NewSignal()
	var hedgeAt time.Duration
	for asked, askNext := 0, true; len(spent) < len(sources); {
		if askNext && asked < len(sources) {
			node := sources[asked]
			if asked++; asked > len(spent)+1 {
				r.metrics.hedges.Inc()
			}
			hedgeAt = r.rt.Uptime() + hedgeAfter
			r.rt.Go(func() {
				p, err := r.readFrom(ctx, node, req)
				outcomes <- outcome{node, p, err} // there is room for every source
				ended.Notify()
			})
		}
		askNext = len(outcomes) == 0 && !r.rt.Wait(ctx, ended, pingEvery) &&
			asked < len(sources) && (r.rt.Uptime() > hedgeAt || !r.answersPing(ctx, sources[asked-1]))
		select {
		case o := <-outcomes:
			if spent = append(spent, o.node); o.err == nil || isFinal(o.err) {
				return o.page, spent, o.err
			}
			askNext, err = true, fmt.Errorf("%s: %w", o.node, o.err)
		default:
		}
		if ctx.Err() != nil {
			return nil, sources, fmt.Errorf("%s sent no rows within %v", joinNodes(sources[:asked]), fetchTimeout)
		}
	}
	return nil, spent, err
}

func (r *Reader) answersPing(ctx context.Context, node quorum.NodeID) bool {
	ctx, cancel := r.rt.WithTimeout(ctx, pingTimeout)
	defer cancel()
	_, err := pingMethod.Call(ctx, r.cfg.Endpoint, r.cfg.View.Addr(node), &struct{}{})
	return err == nil
}
