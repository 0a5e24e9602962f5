package quota

import (
	"cmp"
	"sync"
	"time"
)

// defaultBurstSeconds is the burst of a tenant that has only a rate.
const defaultBurstSeconds = 10

// longestRequest is more than the times that requests bring can differ, unless the clock was wrong. Beyond 2157 a time has no monotonic reading.
const longestRequest = time.Hour

// Bucket is a token bucket that may run into debt. A request of any size is
// thus let in sooner or later, and the rate still holds on average.
type Bucket struct {
	mu sync.Mutex
	// spent is the rows missing from a full bucket at the time updated.
	spent   float64
	updated time.Time
	// rate and burst are the limits under which they were spent.
	rate, burst float64
}

// advance refills the bucket until now, when these limits hold. Lower ones leave it as full, and
// any debt as long, as it was: rows that were sent within the old limits are no debt under the new.
func (b *Bucket) advance(now time.Time, rate, burst float64) {
	if b.updated.Sub(now) > longestRequest {
		b.updated = now
	}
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

// Take counts rows and returns 0. If nothing is left it counts nothing, and returns how long to wait.
func (b *Bucket) Take(now time.Time, rate, burst uint32, rows int) (wait time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.advance(now, float64(rate), cmp.Or(float64(burst), defaultBurstSeconds*float64(rate)))
	if short := b.spent + 1 - b.burst; short > 0 {
		return max(time.Millisecond, time.Duration(short/b.rate*float64(time.Second)))
	}
	b.spent += float64(rows)
	return 0
}

// Return undoes Take.
func (b *Bucket) Return(rows int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.spent = max(0, b.spent-float64(rows))
}
