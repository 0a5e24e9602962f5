// Package schedtest has a runtime for tests that run in a synctest bubble.
package schedtest

import (
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// InBubble returns a runtime whose uptime is the clock of the caller's bubble, from now.
func InBubble() sched.Runtime { return bubble{sched.Real, time.Now()} }

type bubble struct {
	sched.Runtime
	began time.Time
}

func (b bubble) Uptime() time.Duration { return time.Since(b.began) }

// GiveWay does nothing, since the real one waits for tasks outside the bubble.
func (bubble) GiveWay(time.Duration) {}
