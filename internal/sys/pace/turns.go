package pace

import (
	"context"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// A node has a turn for each turnShare bytes of Config.MemoryBytes, within these bounds.
	turnShare          = 32 << 20
	minTurns, maxTurns = 2, 16
	// turnLapse is how long a turn waits for another process, which may have been paused or killed.
	turnLapse = 10 * time.Second
)

// Turns bounds the large bodies that a node holds for backups, restores and salvages. Each waits for a turn before it comes.
type Turns struct {
	rt   sched.Runtime
	free *sched.Semaphore
}

// NewTurns returns as many turns as the node's memory allows.
func (b *Budget) NewTurns() *Turns {
	turns := int64(maxTurns)
	if b.cfg.MemoryBytes > 0 {
		turns = min(max(b.cfg.MemoryBytes/turnShare, minTurns), maxTurns)
	}
	return &Turns{b.cfg.Runtime, sched.NewSemaphore(b.cfg.Runtime, int(turns))}
}

// Take waits for a turn. end may be called more than once.
func (t *Turns) Take(ctx context.Context) (end func(), err error) {
	if err := t.free.Acquire(ctx); err != nil {
		return nil, err
	}
	return sync.OnceFunc(t.free.Release), nil
}

// Lapse calls end after some seconds, unless stop is called first. It is for the time in which a turn waits for another process.
func (t *Turns) Lapse(end func()) (stop func()) {
	stopped := sched.NewSignal()
	t.rt.Go(func() {
		if !t.rt.Wait(context.Background(), stopped, turnLapse) {
			end()
		}
	})
	return stopped.Notify
}
