package loadgen

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"
)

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
