package loadgen

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// Driver sends a workload to a store, queries it, and checks every answer
// against its ledger. Its methods may run at the same time.
type Driver struct {
	Workload *Workload
	Client   *Client
	Ledger   *Ledger
	// Writes and Queries record every request made by Send and Ask.
	Writes, Queries Record
	// Timeout bounds one attempt at a write or at one of Ask's queries.
	Timeout time.Duration
	// Sticky sends each group of series to one URL for as long as that works, as an agent does.
	Sticky bool
	// LongSteps, if set, is the most steps that one of Ask's queries of older steps reads.
	LongSteps int
	// Tolerance is the relative error allowed in a value, for a store that rounds.
	// Zero demands the same bits.
	Tolerance float64
	// TenantSenders, if set, gives each tenant so many senders of its own for paced writes, and as many for queries.
	// One with more groups than that has a sender for each. So a slow tenant does not hold up the others here.
	TenantSenders int
	// Strict times every request from when it was due, even if this program's own timer was late.
	Strict bool

	first, end int           // the groups that this driver sends
	speed      atomic.Uint64 // the bits of a float64; 0 means 1
}

// NewDriver returns a driver for all of a workload.
func NewDriver(w *Workload, c *Client) *Driver {
	return &Driver{Workload: w, Client: c, Ledger: NewLedger(w), Timeout: 30 * time.Second, end: len(w.groups)}
}

// Share limits a new driver to the index-th of count about equal runs of series,
// so that count drivers can send one workload. Rows of the other shares are checked
// when they turn up, but not missed. It reports whether the share has any series.
func (d *Driver) Share(index, count int) bool {
	d.first = d.Workload.GroupOf(d.Workload.cfg.Series * index / count)
	d.end = d.Workload.GroupOf(d.Workload.cfg.Series * (index + 1) / count)
	return d.first < d.end
}

// SetSpeed multiplies the rates of Send and Ask from now on, even in calls that have begun.
func (d *Driver) SetSpeed(factor float64) { d.speed.Store(math.Float64bits(factor)) }

// Speed returns the factor that SetSpeed was last given, or 1.
func (d *Driver) Speed() float64 { return cmp.Or(math.Float64frombits(d.speed.Load()), 1) }

// scaled returns a rate that follows SetSpeed.
func (d *Driver) scaled(rate float64) func() float64 {
	return func() float64 { return rate * d.Speed() }
}

// owned returns the series that this driver sends, first to end-1.
func (d *Driver) owned() (first, end int) {
	return d.Workload.groups[d.first].First, d.Workload.groups[d.end-1].End
}

// job is one request that a worker can prepare ahead of its time.
type job[T any] struct {
	item T
	due  time.Time // zero means as soon as a worker is free
}

// wait sleeps until the job is due, and begins its request. A job that is late because all workers
// were busy counts from when it was due, so a stall cannot hide by slowing the load down. Unless
// strict is set, one that slept counts from waking, because a timer's lateness is not the store's.
func (j job[T]) wait(strict bool) Request {
	if j.due.IsZero() {
		return Request{Due: time.Now()}
	}
	if early := time.Until(j.due); early > 0 {
		if time.Sleep(early); !strict {
			return Request{Due: time.Now()}
		}
	}
	return Request{Due: j.due, Late: time.Since(j.due)}
}

// pace runs items on workers until they run out, one fails or ctx ends. Each
// item has a weight, and rate gives the weight offered in a second, or 0 for no
// limit. Jobs that have begun are finished even when ctx ends, and that is no error.
// With no workers, each job has its own.
func pace[T any](ctx context.Context, items iter.Seq2[T, int], rate func() float64, workers int, run func(job[T]) error) error {
	const lead = 10 * time.Millisecond // how long before its time a job is handed out, to be prepared
	group, ctx := errgroup.WithContext(ctx)
	jobs := make(chan job[T])
	for range workers {
		group.Go(func() error {
			for j := range jobs {
				if err := run(j); err != nil {
					return err
				}
			}
			return nil
		})
	}
	next := time.Now().Add(lead)
	for item, weight := range items {
		j := job[T]{item: item}
		if rate := rate(); rate > 0 {
			j.due, next = next, next.Add(time.Duration(float64(weight)/rate*float64(time.Second)))
		}
		if !Sleep(ctx, time.Until(j.due.Add(-lead))) {
			break
		}
		if workers == 0 {
			group.Go(func() error { return run(j) })
			continue
		}
		select {
		case jobs <- j:
		case <-ctx.Done():
		}
	}
	close(jobs)
	return group.Wait()
}

// Sleep waits for d, and reports whether ctx is still live.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Start sends a plan from the first unsent step onward, and makes queries a
// second, until stop is called or ctx ends. The plan's From and To are ignored.
// stop returns any rejected write or wrong answer, and may be called again.
func (d *Driver) Start(ctx context.Context, p Plan, queries float64) (stop func() error) {
	ctx, cancel := context.WithCancel(ctx)
	p.From, p.To = max(d.Ledger.End(), p.Disorder.History), Forever
	var group errgroup.Group
	group.Go(func() error { return d.Send(ctx, p) })
	if queries > 0 {
		group.Go(func() error { return d.Ask(ctx, queries) })
	}
	return sync.OnceValue(func() error {
		cancel()
		return group.Wait()
	})
}

// Advance sends the next steps that are unsent, and fails unless all of them are
// saved. The plan's From and To are ignored.
func (d *Driver) Advance(ctx context.Context, steps int, p Plan) error {
	p.From = max(d.Ledger.End(), p.Disorder.History)
	p.To = p.From + steps
	if err := d.Send(ctx, p); err != nil {
		return err
	}
	if ctx.Err() != nil {
		return fmt.Errorf("sending rows: %w (first failure: %q)", ctx.Err(), d.Writes.Summarize(nil).FirstError)
	}
	return nil
}
