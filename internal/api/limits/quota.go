package limits

import (
	"sync"
	"time"
)

// defaultBurstSeconds is the burst of a tenant that has only a rate.
const defaultBurstSeconds = 10

// Quota is one request's view of its tenant. The zero Quota allows everything.
type Quota struct {
	Limits
	now   time.Time
	usage *usage // nil unless RowsPerSecond or ActiveSeries is set
}

// bucket is a token bucket that may run into debt. A request of any size is
// thus let in sooner or later, and the rate still holds on average.
type bucket struct {
	mu sync.Mutex
	// spent is the rows missing from a full bucket at the time updated.
	spent   float64
	updated time.Time
	// rate and burst are the limits under which they were spent.
	rate, burst float64
}

// advance refills the bucket until now, when these limits hold. Lower ones leave it as full, and
// any debt as long, as it was: rows that were sent within the old limits are no debt under the new.
func (b *bucket) advance(now time.Time, rate, burst float64) {
	if now.Before(b.updated) {
		return // a request that began earlier, perhaps under earlier limits
	}
	b.spent = max(0, b.spent-max(b.rate, rate)*now.Sub(b.updated).Seconds())
	if b.spent > 0 && (rate != b.rate || burst != b.burst) {
		debt := max(0, b.spent-b.burst)
		b.spent = min(b.spent, (b.spent-debt)*burst/b.burst+debt*rate/b.rate)
	}
	b.updated, b.rate, b.burst = now, rate, burst
}

// TakeRows counts rows against the tenant's rate and returns 0. If the tenant
// has nothing left it counts nothing, and returns how long to wait. TakeRows(0)
// only asks.
func (q Quota) TakeRows(rows int) (wait time.Duration) {
	if q.RowsPerSecond == 0 {
		return 0
	}
	rate, burst := float64(q.RowsPerSecond), float64(q.BurstRows)
	if burst == 0 {
		burst = defaultBurstSeconds * rate
	}
	b := &q.usage.rate
	b.mu.Lock()
	defer b.mu.Unlock()
	b.advance(q.now, rate, burst)
	if short := b.spent + 1 - b.burst; short > 0 {
		return max(time.Millisecond, time.Duration(short/b.rate*float64(time.Second)))
	}
	b.spent += float64(rows)
	return 0
}

// ReturnRows undoes TakeRows for rows that could not be saved, so that the
// tenant does not pay for retries that the cluster caused.
func (q Quota) ReturnRows(rows int) {
	if q.RowsPerSecond == 0 {
		return
	}
	b := &q.usage.rate
	b.mu.Lock()
	defer b.mu.Unlock()
	b.spent = max(0, b.spent-float64(rows))
}
