package sched

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

// Pauses remembers what is to be left alone for a while, such as a peer that has had no room.
// The zero value has none. It is safe for concurrent use, and takes no lock while no pause is on.
type Pauses[K comparable] struct {
	// last is the uptime at which all have ended.
	last  atomic.Int64
	mu    sync.Mutex
	until map[K]time.Duration
}

// Begin pauses key for about d.
func (p *Pauses[K]) Begin(rt Runtime, key K, d time.Duration) {
	now := rt.Uptime()
	until := now + Jitter(rt, d)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.until == nil {
		p.until = map[K]time.Duration{}
	}
	maps.DeleteFunc(p.until, func(_ K, until time.Duration) bool { return until <= now })
	p.until[key] = until
	p.last.Store(max(p.last.Load(), int64(until)))
}

// On reports whether key is paused.
func (p *Pauses[K]) On(rt Runtime, key K) bool {
	now := rt.Uptime()
	if int64(now) >= p.last.Load() {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return now < p.until[key]
}
