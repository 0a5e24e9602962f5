package admin

import (
	"sync"
	"time"
)

const (
	// rateWindow is about how far back the rate of repair looks.
	rateWindow = 5 * time.Second
	// minRateSpan is the least time over which a rate is given.
	minRateSpan = 50 * time.Millisecond
)

// meter turns repair's count of bytes into progress. It is read only when someone
// asks for status, so an idle node pays nothing for it.
type meter struct {
	mu sync.Mutex
	// calm is the count when the node was last seen to have no want.
	calm int64
	// The rate is taken from older, which newer replaces once it is a window old.
	// Both begin at the node's start, when the count was zero.
	older, newer reading
	// last is the latest reading, and moved the time of the one before the count last rose.
	last  reading
	moved time.Duration
}

type reading struct {
	at    time.Duration
	bytes int64
}

// read returns the bytes fetched in the present heal, and the recent bytes a second.
// The rate is zero unless the node is fetching, or is known to have been within the window.
func (m *meter) read(now time.Duration, bytes int64, wanting, fetching bool) (healed, rate int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !wanting {
		m.calm, m.older, m.newer = bytes, reading{now, bytes}, reading{now, bytes}
	}
	if now-m.newer.at >= rateWindow {
		m.older, m.newer = m.newer, reading{now, bytes}
	}
	if bytes != m.last.bytes {
		m.moved = m.last.at
	}
	m.last = reading{now, bytes}
	if span := now - m.older.at; span >= minRateSpan && (fetching || now-m.moved < rateWindow) {
		rate = int64(float64(bytes-m.older.bytes) / span.Seconds())
	}
	return max(bytes-m.calm, 0), max(rate, 0)
}
