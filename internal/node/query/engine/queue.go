package engine

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// What a query will hold is known only once it has read it. So all queries start at once, and
// when memory runs out the younger heavy ones of the tenant that holds the most give way: they drop what they
// hold, wait for its older ones to end, and start again. Waiting while holding memory could deadlock.

// ErrGaveWay ends an attempt at a query that will be made again.
var ErrGaveWay = errors.New("the query gave its memory to another")

// smallShare is the fraction of the memory limit below which a query runs however
// much the others hold, so that large queries cannot starve alerts.
const smallShare = 4096

// cutPatience is how long a query waits for the memory of answers that are on their way.
const cutPatience = 5 * time.Second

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

// chooseLosers marks heavy queries to give way to the asker, until the rest fit. The caller holds mu.
func (u *usage) chooseLosers(asker *budget) (losers []*budget) {
	excess := -u.rows.Spare()
	if excess <= 0 {
		return nil
	}
	held := map[string]int64{}
	for _, b := range u.heavy {
		if b.state == attemptGivingWay {
			excess -= b.spent.Bytes
		} else {
			held[b.owner] += b.spent.Bytes
		}
	}
	mayCut := asker.impatient || u.sendingBytes() > u.maxBytes/2
	for excess > 0 {
		b := u.nextLoser(asker.owner, held, mayCut)
		if b == nil {
			break
		}
		b.state, excess = attemptGivingWay, excess-b.spent.Bytes
		held[b.owner] -= b.spent.Bytes
		losers = append(losers, b)
	}
	return losers
}

// sendingBytes returns what the answers that are on their way hold. The caller holds mu.
func (u *usage) sendingBytes() (bytes int64) {
	for _, b := range u.heavy {
		if b.cut != nil {
			bytes += b.spent.Bytes
		}
	}
	return bytes
}

// nextLoser returns the youngest query of the tenant that holds the most, or nil. An answer that is on its way goes
// last, only with mayCut, and only for a tenant that holds less. The oldest query never starts again, so that one always gets through.
func (u *usage) nextLoser(asker string, held map[string]int64, mayCut bool) (loser *budget) {
	for i, b := range slices.Backward(u.heavy) {
		switch {
		case b.state != attemptRunning || held[b.owner] < held[asker]:
		case b.cut == nil && i == 0:
		case b.cut != nil && (!mayCut || held[b.owner] == held[asker]):
		case loser == nil || held[b.owner] > held[loser.owner] || (b.owner == loser.owner && b.cut == nil && loser.cut != nil):
			loser = b
		}
	}
	return loser
}

// makeRoom returns once a heavy query may go on, or else with the reason why it must end.
func (b *budget) makeRoom() error {
	u := b.usage
	u.mu.Lock()
	b.enlist()
	var ends []context.CancelCauseFunc
	var cuts []func()
	for _, loser := range u.chooseLosers(b) {
		if ends = append(ends, loser.end); loser.cut != nil {
			cuts = append(cuts, loser.cut)
		}
	}
	u.mu.Unlock()
	for _, end := range ends {
		end(ErrGaveWay)
	}
	for _, cut := range cuts {
		u.cutOff.Inc()
		cut()
	}
	givingWay := func(o *budget) bool { return o.state == attemptGivingWay }
	_ = b.await(b.attempt, func() bool { return u.rows.Spare() >= 0 || !slices.ContainsFunc(u.heavy, givingWay) })
	return context.Cause(b.attempt)
}

// await waits for a condition, which is tested under usage.mu, or for the end of ctx.
func (b *budget) await(ctx context.Context, done func() bool) error {
	return b.usage.freed.Until(ctx, sched.Real, func() bool {
		b.usage.mu.Lock()
		defer b.usage.mu.Unlock()
		return done()
	})
}

// commit notes that the query's answer is on its way, and can be broken off by cut. It fails if the query has given way.
func (b *budget) commit(cut func()) error {
	defer b.usage.freed.Notify() // its tenant's next query no longer waits for it
	b.usage.mu.Lock()
	defer b.usage.mu.Unlock()
	if b.state == attemptGivingWay {
		return ErrGaveWay
	}
	b.cut = cut
	return nil
}

// hasGivenWay reports whether the query must start again.
func (b *budget) hasGivenWay() bool {
	b.usage.mu.Lock()
	defer b.usage.mu.Unlock()
	return b.state == attemptGivingWay && b.cut == nil
}

// IsCutOff reports whether the query's answer must be broken off.
func (b *budget) IsCutOff() bool {
	b.usage.mu.Lock()
	defer b.usage.mu.Unlock()
	return b.state == attemptGivingWay && b.cut != nil
}

// requeue frees the memory of a query that has given way, and waits until it may start again or its time is up.
func (b *budget) requeue() {
	u := b.usage
	u.mu.Lock()
	u.rows.Add(-b.spent.Bytes)
	b.state, b.needs, b.spent, b.reserved = attemptQueued, b.spent.Bytes, query.Cost{}, 0
	u.mu.Unlock()
	u.freed.Notify()
	u.queued.Inc()
	for waiting := true; waiting; {
		ctx, cancel := context.WithTimeout(b.life, cutPatience)
		waiting = b.await(ctx, b.mayStartAgain) != nil && b.life.Err() == nil && !b.losePatience()
		cancel()
	}
}

// losePatience lets a queued query start again and cut answers off, if it is they that keep it waiting.
func (b *budget) losePatience() bool {
	u := b.usage
	u.mu.Lock()
	defer u.mu.Unlock()
	b.impatient = u.heavy[b.tenantsNext()] == b && u.sendingBytes() > u.rows.Limit()/2
	return b.impatient
}

// tenantsNext returns the place among the heavy queries of its tenant's oldest that is not sending. The caller holds usage.mu.
func (b *budget) tenantsNext() int {
	return slices.IndexFunc(b.usage.heavy, func(o *budget) bool { return o.owner == b.owner && o.cut == nil })
}

// mayStartAgain reports whether a queued query is its tenant's next, and has room. The caller holds usage.mu.
func (b *budget) mayStartAgain() bool {
	u, first := b.usage, b.tenantsNext()
	return u.heavy[first] == b && (first == 0 || b.needs <= u.rows.Spare())
}

// Waiting counts the queries that have given way, and may not start again yet.
func (e *Engine) Waiting() (count int) {
	e.usage.mu.Lock()
	defer e.usage.mu.Unlock()
	for _, b := range e.usage.heavy {
		if b.state == attemptQueued && !b.mayStartAgain() {
			count++
		}
	}
	return count
}

// beginAttempt returns the context of the query's next attempt.
func (b *budget) beginAttempt() context.Context {
	attempt, end := context.WithCancelCause(b.life)
	b.usage.mu.Lock()
	defer b.usage.mu.Unlock()
	b.state, b.attempt, b.end = attemptRunning, attempt, end
	return attempt
}
