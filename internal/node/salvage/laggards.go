package salvage

import (
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// An owner whose disk has hung still answers pings. One that is lagLimit behind enough others is
// given up, and for lagMemory is asked only if they do not suffice. Repair brings it the rows.
const lagLimit, lagMemory = 10 * time.Second, time.Minute

// laggards has the uptime until which each such owner is passed over. The zero value is ready.
type laggards struct {
	mu    sync.Mutex
	until map[quorum.NodeID]time.Duration
}

func (l *laggards) note(n quorum.NodeID, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.until == nil {
		l.until = map[quorum.NodeID]time.Duration{}
	}
	l.until[n] = now + lagMemory
}

func (l *laggards) has(n quorum.NodeID, now time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return now < l.until[n]
}
