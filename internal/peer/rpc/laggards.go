package rpc

import (
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Laggards remembers the peers that have lately served one kind of call badly, although they answer pings, so that
// each such call need not find that out again. Its times are uptimes. The zero value is ready, and safe for concurrent use.
type Laggards struct {
	mu    sync.Mutex
	until map[quorum.NodeID]time.Duration
}

// Note counts a node among them until a time.
func (l *Laggards) Note(node quorum.NodeID, until time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.until == nil {
		l.until = map[quorum.NodeID]time.Duration{}
	}
	l.until[node] = until
}

// Until returns the time that was last noted for a node, or 0 if there is none.
func (l *Laggards) Until(node quorum.NodeID) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.until[node]
}

// Has reports whether a node is still among them.
func (l *Laggards) Has(node quorum.NodeID, now time.Duration) bool { return now < l.Until(node) }

// Forget takes a node off the list.
func (l *Laggards) Forget(node quorum.NodeID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.until, node)
}
