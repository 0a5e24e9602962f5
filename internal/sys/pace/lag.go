package pace

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// lagNap is how long the task that measures lag sleeps at a time.
const lagNap = 10 * time.Millisecond

// lag is how long a task that is ready waits for a processor. The time of a piece includes such waits,
// so without it starved processors would pass for a slow disk, and be given an ever lower limit.
type lag struct {
	rt sched.Runtime

	mu sync.Mutex
	// worst has the longest waits of this period and the two before it. This one began at the uptime began.
	worst [3]time.Duration
	began time.Duration
	// wakesAt is the uptime at which the measuring task is due, or zero if there is none.
	// It ends at the uptime till, or later if the work may only be waiting for a processor.
	wakesAt, till time.Duration
}

// watch has the lag measured for a while.
func (l *lag) watch() {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.rt.Uptime()
	if l.till = now + period; l.wakesAt == 0 {
		l.wakesAt = now + lagNap
		l.rt.Go(l.measure)
	}
}

func (l *lag) measure() {
	for watched := true; watched; {
		sched.Sleep(context.Background(), l.rt, lagNap)
		l.mu.Lock()
		now := l.rt.Uptime()
		if now >= l.began+period {
			l.worst, l.began = [3]time.Duration{0, l.worst[0], l.worst[1]}, now
		}
		l.worst[0] = max(l.worst[0], now-l.wakesAt)
		if l.wakesAt, watched = now+lagNap, now < l.till+4*slices.Max(l.worst[:]); !watched {
			l.worst, l.wakesAt = [3]time.Duration{}, 0
		}
		l.mu.Unlock()
	}
}

// lately returns the longest recent wait, which may be one that has not ended.
func (l *lag) lately() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.wakesAt == 0 {
		return 0
	}
	return max(l.worst[0], l.worst[1], l.worst[2], l.rt.Uptime()-l.wakesAt)
}
