package ask

import (
	"context"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// Staggered work begins in at most staggerWaves of at least staggerWidth, each when the last has ended or after staggerGap.
	staggerWaves, staggerWidth = 16, 6
	staggerGap                 = 40 * time.Millisecond
)

// Stagger calls f(0) to f(n-1), and waits for all. It is for work that may have each node call all
// its partners. Clients would feel a whole fleet doing that at the same instant.
func (p Peers) Stagger(ctx context.Context, n int, f func(i int)) {
	tasks := sched.NewGroup(p.Runtime)
	defer tasks.Wait()
	width, ended := max(n/staggerWaves+1, staggerWidth), make([]chan struct{}, n)
	var due time.Duration
	for i := range n {
		if i%width == 0 {
			due = p.Runtime.Uptime() + staggerGap
		}
		if i >= width {
			p.Runtime.Wait(ctx, ended[i-width], max(due-p.Runtime.Uptime(), 0))
		}
		ended[i] = make(chan struct{})
		tasks.Go(func() {
			defer close(ended[i])
			f(i)
		})
	}
}
