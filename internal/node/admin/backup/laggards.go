package backup

import (
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// A holder whose disk hangs only on reads answers pings, and is not found unwell.

const (
	// holderPatience is how long a read waits for a holder before it tries the others.
	holderPatience = 15 * time.Second
	// laggardFor is how long that holder is then asked last, and waited for in full.
	laggardFor = 5 * time.Minute
)

// laggards has the uptime until which each holder is one.
type laggards struct {
	mu    sync.Mutex
	until map[quorum.NodeID]time.Duration
}

func (l *laggards) add(n quorum.NodeID, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.until[n] = now + laggardFor
}

func (l *laggards) has(n quorum.NodeID, now time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return now < l.until[n]
}
