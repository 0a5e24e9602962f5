package query

import (
	"context"
	"errors"
	"fmt"
	"sync"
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

var readMethod = rpc.NewMethod[readRequest, readReply]("query.read", ErrSeriesTooLong, rollup.ErrDeclined).On(rpc.Rows)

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
	// Optional says that another replica can be read, so this one may answer errCold.
	Optional bool `cbor:"3,keyasint,omitempty"`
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
	if len(reply.Bytes) > r.cfg.PageBytes {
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

// fetch is the getting of one page, from the first replica that supplies it.
type fetch struct {
	*Reader
	req    *readRequest
	ctx    context.Context
	cancel context.CancelFunc

	asked   int
	hedgeAt time.Duration
	ended   sched.Signal

	mu       sync.Mutex
	outcomes []outcome
}

type outcome struct {
	node quorum.NodeID
	page *page
	err  error
}

// beginFetch asks the first replica. The caller must finish or cancel the fetch.
func (r *Reader) beginFetch(ctx context.Context, first quorum.NodeID, req *readRequest) *fetch {
	f := &fetch{Reader: r, req: req, ended: sched.NewSignal()}
	f.ctx, f.cancel = r.rt.WithTimeout(ctx, fetchTimeout)
	f.ask(first, req)
	return f
}

func (f *fetch) ask(node quorum.NodeID, req *readRequest) {
	f.asked, f.hedgeAt = f.asked+1, f.rt.Uptime()+hedgeAfter
	f.rt.Go(func() {
		p, err := f.readFrom(f.ctx, node, req)
		f.mu.Lock()
		defer f.mu.Unlock()
		f.outcomes = append(f.outcomes, outcome{node, p, err})
		f.ended.Notify()
	})
}

// finish returns the page. It goes on to the next of the sources, which begin with
// the one already asked, when one fails or stalls. It also returns those that there
// is no point in asking again.
func (f *fetch) finish(sources []quorum.NodeID) (p *page, spent []quorum.NodeID, err error) {
	defer f.cancel()
	binding := &readRequest{Selection: f.req.Selection, Want: f.req.Want} // only the first may decline
	for len(spent) < len(sources) {
		quiet := !f.rt.Wait(f.ctx, f.ended, pingEvery)
		f.mu.Lock()
		fresh := f.outcomes[len(spent):]
		f.mu.Unlock()
		for _, o := range fresh {
			if spent = append(spent, o.node); o.err == nil || isFinal(o.err) {
				return o.page, spent, o.err
			}
			err = fmt.Errorf("%s: %w", o.node, o.err)
		}
		switch {
		case f.ctx.Err() != nil:
			return nil, sources, fmt.Errorf("%s sent no rows within %v", joinNodes(sources[:f.asked]), fetchTimeout)
		case f.asked == len(sources):
		case len(fresh) > 0:
			f.ask(sources[f.asked], binding)
		case quiet && (f.rt.Uptime() > f.hedgeAt || !f.answersPing(f.ctx, sources[f.asked-1])):
			f.metrics.hedges.Inc()
			f.ask(sources[f.asked], binding)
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
