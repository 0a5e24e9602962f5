package ask

import (
	"context"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// failureLifetime is how long a failure is expected to repeat.
const failureLifetime = 3 * time.Second

// Cache keeps the last answer to a question, and asks again in the background, so that
// whoever polls for it neither multiplies the question nor waits long for a silent process.
type Cache[T any] struct {
	Runtime sched.Runtime
	Ask     func(context.Context) (*T, error)
	// Lifetime is how long an answer, or a failure, is reused.
	Lifetime time.Duration

	mu     sync.Mutex
	answer *T
	err    error
	// answeredAt and expires are uptimes.
	answeredAt, expires time.Duration
	// asking is closed when the call under way ends. It is nil if there is none.
	asking chan struct{}
}

// Get returns the last answer, however old.
func (c *Cache[T]) Get() (*T, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.answer == nil && c.err == nil {
		return nil, context.DeadlineExceeded
	}
	return c.answer, c.err
}

// GetRecent is Get, but for an answer that is older than maxAge, or before the first. It calls await for a newer one, and fails if none comes.
func (c *Cache[T]) GetRecent(maxAge time.Duration, await func()) (*T, error) {
	if c.olderThan(maxAge) {
		if await(); c.olderThan(maxAge) {
			return nil, context.DeadlineExceeded
		}
	}
	return c.Get()
}

func (c *Cache[T]) olderThan(age time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.answeredAt == 0 || c.answer != nil && c.Runtime.Uptime()-c.answeredAt > age
}

// Expire has the next Refresh ask again.
func (c *Cache[T]) Expire() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.expires = 0
}

// Refresh asks again if the last answer is old. The function that it returns
// waits up to patience for the new answer, unless a call has just failed.
func (c *Cache[T]) Refresh() (await func(ctx context.Context, patience time.Duration)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.asking == nil && c.Runtime.Uptime() >= c.expires {
		c.asking = make(chan struct{})
		c.Runtime.Go(c.renew)
	}
	asking, failed := c.asking, c.err != nil && c.Runtime.Uptime()-c.answeredAt < failureLifetime
	return func(ctx context.Context, patience time.Duration) {
		if asking != nil && !failed {
			c.Runtime.Wait(ctx, asking, patience)
		}
	}
}

func (c *Cache[T]) renew() {
	answer, err := c.Ask(context.Background())
	c.mu.Lock()
	defer c.mu.Unlock()
	close(c.asking)
	c.answeredAt = c.Runtime.Uptime()
	c.answer, c.err, c.expires, c.asking = answer, err, c.Runtime.Uptime()+c.Lifetime, nil
}
