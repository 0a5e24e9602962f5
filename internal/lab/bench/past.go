package bench

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// Past works on the history of a store that is already running. Each method may be run by another process,
// since the rows follow from the history's configuration.
type Past struct {
	Env     Env
	History *loadgen.History
}

// Fill writes the history, but for its late rows.
func (p Past) Fill(ctx context.Context, senders int) (*Report, error) {
	r, began := &Report{Name: "past: fill"}, time.Now()
	narrating, hush := context.WithCancel(ctx)
	defer hush()
	go func() {
		for loadgen.Sleep(narrating, meterEvery) {
			p.Env.say("%d rows saved", p.History.Rows())
		}
	}()
	err := p.History.Fill(ctx, senders)
	r.add("rows", float64(p.History.Rows()))
	r.add("rows_per_second", float64(p.History.Rows())/time.Since(began).Seconds())
	return r, err
}

// Late sends a number of late requests a second to past days, and is otherwise as rm, whose Plan it ignores.
func (p Past) Late(ctx context.Context, writes float64, rm Remote) (*Report, error) {
	d := p.History.Past
	if d == nil {
		return nil, errors.New("late rows need at least two days")
	}
	p.History.AssumeFilled(true)
	running, stop := context.WithTimeout(ctx, rm.Duration)
	defer stop()
	load, running := errgroup.WithContext(running)
	began := time.Now()
	if writes > 0 {
		load.Go(func() error { return p.History.SendLate(running, writes) })
	}
	if rm.Queries > 0 {
		load.Go(func() error { return d.Ask(running, rm.Queries) })
	}
	err := load.Wait()
	r := &Report{Name: "past: late"}
	r.addRequests("write", d.Writes.Summarize(nil), minServedShare)
	r.addRequests("query", d.Queries.Summarize(nil), minServedShare)
	r.addTimeline(traffic{requestsOf(&d.Writes), requestsOf(&d.Queries)}, window{began, time.Now()}, rm.Calm)
	if err != nil || rm.Verify == 0 {
		return r, err
	}
	// No other process knows which late rows were acknowledged.
	rows, err := verifyRemote(ctx, p.Env, d, rm.Verify)
	r.add("verified_rows", float64(rows))
	return r, err
}

// Query times the queries of old days. No late rows may have been sent.
func (p Past) Query(ctx context.Context) (*Report, error) {
	const each = 2 * time.Second
	r := &Report{Name: "past: query"}
	p.History.AssumeFilled(false)
	return r, timeOldQueries(ctx, r, p.History, each)
}

// Check exports a share of the history. It must have all that Fill wrote, and may have late rows.
func (p Past) Check(ctx context.Context, share float64) (*Report, error) {
	r := &Report{Name: "past: check"}
	p.History.AssumeFilled(true)
	var total int64
	for _, d := range p.History.Drivers() {
		rows, err := verifyRemote(ctx, p.Env, d, share)
		if err != nil {
			return r, err
		}
		total += rows
	}
	r.add("verified_rows", float64(total))
	return r, nil
}
