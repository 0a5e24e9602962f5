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
	if elapsed := q.now.Sub(b.updated); elapsed > 0 {
		b.spent, b.updated = max(0, b.spent-rate*elapsed.Seconds()), q.now
	}
	if short := b.spent + 1 - burst; short > 0 {
		return max(time.Millisecond, time.Duration(short/rate*float64(time.Second)))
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
