package admin

import (
	"context"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// failureLifetime is how long a failure is expected to repeat.
const failureLifetime = 3 * time.Second

// cache keeps the last answer to a question, and asks again in the background, so that
// whoever polls for it neither multiplies the question nor waits long for a silent process.
type cache[T any] struct {
	rt  sched.Runtime
	ask func(context.Context) (*T, error)
	// lifetime is how long an answer, or a failure, is reused.
	lifetime time.Duration

	mu     sync.Mutex
	answer *T
	err    error
	// answeredAt and expires are uptimes.
	answeredAt, expires time.Duration
	// asking is closed when the call under way ends. It is nil if there is none.
	asking chan struct{}
}

// get returns the last answer, however old.
func (c *cache[T]) get() (*T, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.answer == nil && c.err == nil {
		return nil, context.DeadlineExceeded
	}
	return c.answer, c.err
}

// getRecent is get, but for an answer that is older than maxAge, or before the first. It calls await for a newer one, and fails if none comes.
func (c *cache[T]) getRecent(maxAge time.Duration, await func()) (*T, error) {
	if c.olderThan(maxAge) {
		if await(); c.olderThan(maxAge) {
			return nil, context.DeadlineExceeded
		}
	}
	return c.get()
}

func (c *cache[T]) olderThan(age time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.answeredAt == 0 || c.answer != nil && c.rt.Uptime()-c.answeredAt > age
}

func (c *cache[T]) expire() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.expires = 0
}

// refresh asks again if the last answer is old. The function that it returns
// waits up to patience for the new answer, unless a call has just failed.
func (c *cache[T]) refresh() (await func(ctx context.Context, patience time.Duration)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.asking == nil && c.rt.Uptime() >= c.expires {
		c.asking = make(chan struct{})
		c.rt.Go(c.renew)
	}
	asking, failed := c.asking, c.err != nil && c.rt.Uptime()-c.answeredAt < failureLifetime
	return func(ctx context.Context, patience time.Duration) {
		if asking != nil && !failed {
			c.rt.Wait(ctx, asking, patience)
		}
	}
}

func (c *cache[T]) renew() {
	answer, err := c.ask(context.Background())
	c.mu.Lock()
	defer c.mu.Unlock()
	close(c.asking)
	c.answeredAt = c.rt.Uptime()
	c.answer, c.err, c.expires, c.asking = answer, err, c.rt.Uptime()+c.lifetime, nil
}
