package loadgen

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"
)

// DefaultSenders is the number of requests in flight unless a Plan says otherwise.
const DefaultSenders = 30

// Forever is the Plan.To of a plan that runs until its context ends.
const Forever = math.MaxInt32

// Plan says which steps to send, and how.
type Plan struct {
	From, To int     // the steps, From to To-1
	Span     int     // steps in one request; 0 means 1
	Width    int     // the most groups of one tenant in one request; 0 means 1
	Rate     float64 // rows a second; 0 means as fast as the store takes them
	Senders  int
	Disorder Disorder
	// LateSteps is the most by which a request is late. 0 means 40.
	LateSteps int
}

// Disorder is how far a plan strays from sending each row once, in order. The
// first three fields are shares of requests.
type Disorder struct {
	Late     float64 // held back for up to Plan.LateSteps
	Repeated float64 // sent again that much later, as after a lost reply
	Backfill float64 // followed by backfillSteps of some group, from anywhere before step History
	History  int
}

const (
	defaultLateSteps = 40
	backfillSteps    = 4
)

// Send offers a plan's rows. Like Prometheus it retries a failed write, through
// the next URL, until it is saved. When ctx ends it finishes the attempts in
// flight and returns nil. It fails if the store rejects a write for good.
func (d *Driver) Send(ctx context.Context, p Plan) error {
	if d.TenantSenders > 0 && p.Rate > 0 {
		own := d.newSenders(&d.Writes)
		return pace(ctx, d.batches(p), d.scaled(p.Rate), 0, func(j job[Batch]) error {
			return own.run(ctx, d.Workload.groups[j.item.Group].Tenant, j.due, func() error { return d.write(ctx, j) })
		})
	}
	return pace(ctx, d.batches(p), d.scaled(p.Rate), cmp.Or(p.Senders, DefaultSenders), func(j job[Batch]) error {
		return d.write(ctx, j)
	})
}

// batches yields a plan's batches in the order of sending, each with its rows.
func (d *Driver) batches(p Plan) iter.Seq2[Batch, int] {
	span := max(p.Span, 1)
	return func(yield func(Batch, int) bool) {
		rng := rand.New(rand.NewPCG(d.Workload.hash(saltDisorder, d.first, p.From), 0))
		// A fixed shuffle keeps the rate of requests even, though groups shrink along the series.
		runs := d.runs(max(p.Width, 1))
		order := rng.Perm(len(runs))
		held := map[int][]Batch{} // by the round after which they go
		rounds := (p.To - p.From + span - 1) / span
		for round := range rounds {
			var batches []Batch
			for _, i := range order {
				b := runs[i]
				b.From = p.From + round*span
				b.To = min(b.From+span, p.To)
				late := rng.Float64() < p.Disorder.Late
				if late || rng.Float64() < p.Disorder.Repeated {
					after := min(round+rng.IntN(cmp.Or(p.LateSteps, defaultLateSteps)/span+1), rounds-1)
					held[after] = append(held[after], b)
				}
				if !late {
					batches = append(batches, b)
				}
				if history := p.Disorder.History; history > 0 && rng.Float64() < p.Disorder.Backfill {
					from := rng.IntN(history)
					batches = append(batches, Batch{Group: d.first + rng.IntN(d.end-d.first), From: from, To: min(from+backfillSteps, history)})
				}
			}
			for _, b := range append(batches, held[round]...) {
				if !yield(b, d.Workload.Rows(b)) {
					return
				}
			}
			delete(held, round)
		}
	}
}

// runs cuts the driver's groups into batches, without steps, of up to width groups of one tenant.
func (d *Driver) runs(width int) (runs []Batch) {
	groups := d.Workload.groups
	for group := d.first; group < d.end; group++ {
		if last := len(runs) - 1; last >= 0 && runs[last].More+1 < width && groups[group].Tenant == groups[group-1].Tenant {
			runs[last].More++
		} else {
			runs = append(runs, Batch{Group: group})
		}
	}
	return runs
}

// encoded holds the buffers in which a request is built and compressed.
type encoded struct{ raw, body []byte }

var buffers = sync.Pool{New: func() any { return new(encoded) }}

// encode returns a request's body. The buffers are twenty times as large, and an outage leaves thousands of requests waiting.
func (d *Driver) encode(b Batch) []byte {
	buf := buffers.Get().(*encoded)
	defer buffers.Put(buf)
	buf.raw = d.Workload.AppendRequest(buf.raw[:0], b)
	buf.body = s2.EncodeSnappy(buf.body[:cap(buf.body)], buf.raw)
	return slices.Clone(buf.body)
}

func (d *Driver) write(ctx context.Context, j job[Batch]) error {
	body := d.encode(j.item)
	tenant := d.Workload.groups[j.item.Group].Tenant
	attempt := func(base string) error {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), d.Timeout)
		defer cancel()
		return d.Client.Write(ctx, base, tenant, body)
	}

	d.Ledger.Sent(j.item)
	req := j.wait(d.Strict)
	req.Largest = tenant == d.Workload.Tenant(0)
	first := d.Client.Writes.Next()
	if d.Sticky {
		first = d.Client.Writes.of(j.item.Group)
	}
	d.Client.Writes.tryFrom(first, &req, attempt)
	req.First = time.Since(req.Due) - req.Late
	const minBackoff, maxBackoff = 10 * time.Millisecond, time.Second
	err := req.Err
	for backoff := minBackoff; err != nil && Retryable(err) && Sleep(ctx, backoff); backoff = min(2*backoff, maxBackoff) {
		err = attempt(d.Client.Writes.Next())
	}
	req.Took = time.Since(req.Due)
	if err == nil {
		req.Rows = d.Workload.Rows(j.item)
		d.Ledger.Saved(j.item)
	}
	d.Writes.Add(req)
	if err != nil && !Retryable(err) {
		return fmt.Errorf("write for %s rejected: %w", tenant, err)
	}
	return nil
}

// errNeverSent is the failure of a request that was still waiting for a sender when the load ended.
var errNeverSent = errors.New("the tenant's senders were busy until the load ended")

// senders limits each tenant's requests in flight.
type senders struct {
	busy    map[string]chan struct{} // by tenant, with room for one value for each sender
	record  *Record
	largest string
}

func (d *Driver) newSenders(record *Record) senders {
	groups := map[string]int{}
	for _, g := range d.Workload.groups[d.first:d.end] {
		groups[g.Tenant]++
	}
	s := senders{busy: map[string]chan struct{}{}, record: record, largest: d.Workload.Tenant(0)}
	for tenant, n := range groups {
		s.busy[tenant] = make(chan struct{}, max(n, d.TenantSenders))
	}
	return s
}

// run calls send once one of a tenant's senders is free.
func (s senders) run(ctx context.Context, tenant string, due time.Time, send func() error) error {
	busy := s.busy[tenant]
	select {
	case busy <- struct{}{}:
	default:
		select {
		case busy <- struct{}{}:
		case <-ctx.Done():
			if waited := time.Since(due); waited > 0 {
				s.record.Add(Request{Due: due, Took: waited, Late: waited, Largest: tenant == s.largest, Err: errNeverSent})
			}
			return nil
		}
	}
	defer func() { <-busy }()
	return send()
}
