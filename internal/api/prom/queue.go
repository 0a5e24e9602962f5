package prom

import (
	"context"
	"errors"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// What a query will hold is known only once it has read it. So all queries start at once, and
// when memory runs out the younger heavy ones give way: they drop what they hold, wait for
// the older ones to end, and start again. Waiting while holding memory could deadlock.

// errGaveWay ends an attempt at a query that will be made again.
var errGaveWay = errors.New("the query gave way to an older one")

// smallShare is the fraction of the memory limit below which a query runs however
// much the others hold, so that large queries cannot starve alerts.
const smallShare = 4096

// attemptState says how a query stands toward the node's memory.
type attemptState uint8

const (
	attemptRunning attemptState = iota
	// attemptGivingWay has been told to end, and still holds its memory.
	attemptGivingWay
	attemptQueued
)

// enlist counts the query among the heavy ones, from now until it ends. The caller holds usage.mu.
func (b *budget) enlist() {
	heavy := &b.usage.heavy
	if i, listed := slices.BinarySearchFunc(*heavy, b.arrival, func(o *budget, arrival int) int { return o.arrival - arrival }); !listed {
		*heavy = slices.Insert(*heavy, i, b)
	}
}

// chooseLosers marks the youngest heavy queries to give way, until the rest
// fit. It never chooses the oldest. The caller holds mu.
func (u *usage) chooseLosers() (losers []*budget) {
	excess := u.bytes - u.maxBytes
	for _, b := range u.heavy {
		if b.state == attemptGivingWay {
			excess -= b.spent.Bytes
		}
	}
	for i := len(u.heavy) - 1; i > 0 && excess > 0; i-- {
		if b := u.heavy[i]; b.state == attemptRunning {
			b.state, excess = attemptGivingWay, excess-b.spent.Bytes
			losers = append(losers, b)
		}
	}
	return losers
}

// makeRoom returns once a heavy query may go on, or else with the reason why it must end.
func (b *budget) makeRoom() error {
	u := b.usage
	u.mu.Lock()
	b.enlist()
	var ends []context.CancelCauseFunc
	for _, loser := range u.chooseLosers() {
		ends = append(ends, loser.end)
	}
	u.mu.Unlock()
	for _, end := range ends {
		end(errGaveWay)
	}
	givingWay := func(o *budget) bool { return o.state == attemptGivingWay }
	b.await(b.attempt, func() bool { return u.bytes <= u.maxBytes || !slices.ContainsFunc(u.heavy, givingWay) })
	return context.Cause(b.attempt)
}

// await waits for a condition, which is tested under usage.mu, or for the end of ctx.
func (b *budget) await(ctx context.Context, done func() bool) {
	_ = b.usage.freed.Until(ctx, sched.Real, func() bool {
		b.usage.mu.Lock()
		defer b.usage.mu.Unlock()
		return done()
	})
}

// requeue reports whether the query has given way. If so, it first frees the
// query's memory and waits until no heavy query is older, or the query's time is up.
func (b *budget) requeue() bool {
	u := b.usage
	u.mu.Lock()
	gaveWay := b.state == attemptGivingWay
	if gaveWay {
		u.bytes -= b.spent.Bytes
		b.state, b.spent, b.reserved = attemptQueued, query.Cost{}, 0
	}
	u.mu.Unlock()
	if !gaveWay {
		return false
	}
	u.freed.Notify()
	u.queued.Inc()
	b.await(b.life, func() bool { return u.heavy[0] == b })
	return true
}

// beginAttempt returns the context of the query's next attempt.
func (b *budget) beginAttempt() context.Context {
	attempt, end := context.WithCancelCause(b.life)
	b.usage.mu.Lock()
	defer b.usage.mu.Unlock()
	b.state, b.attempt, b.end = attemptRunning, attempt, end
	return attempt
}
