package census

import (
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/shelving"
)

const (
	// Rates are of the last 1/windowShare of a spell of copying, within these bounds. So a slow start is
	// soon forgotten, and a long copy has a steady rate.
	minRateWindow, maxRateWindow, windowShare = 5 * time.Second, time.Minute, 2
	// minRateSpan is the least time over which a rate is given.
	minRateSpan = 50 * time.Millisecond
	// provenSpan is how long a node must have been busy for control to deal a rebuild by its speed.
	// For the first unsettledSpan, its speed mostly shows how soon its sources answered.
	provenSpan, unsettledSpan = 3 * time.Second, 8 * time.Second
	// After stalledAfter with no byte, it has stalled. The speed of an idle node doubles every doubledEvery, so that it is tried again.
	stalledAfter, doubledEvery = 10 * time.Second, 10 * time.Second
	// readingGap is the least time between the readings that are kept.
	readingGap = 250 * time.Millisecond
)

// meter turns repair's count of bytes into progress. It is read for each status and each heartbeat, so it needs no task.
type meter struct {
	mu sync.Mutex
	// calm is the last reading before the present spell of copying. The first is the node's start, when the count was zero.
	calm reading
	// recent has the readings since, but none that is older than the one before the window. last is the latest.
	recent []reading
	last   reading
	// moved is the time of the reading before the count last rose.
	moved time.Duration
	// proven is the last speed in the present spell that was measured for long enough, at the time provenAt.
	proven   int64
	provenAt time.Duration
	// shortSince is the time of the last reading at which the node was not short.
	shortSince time.Duration
}

type reading struct {
	at    time.Duration
	bytes int64
	activity
	// busy is for how long, since its start, the node has had something to fetch.
	busy time.Duration
}

// activity is what goes on at a reading.
type activity struct {
	// wanting says that the node has something to fetch, fetching that it is doing so, and short that it lacks a copy of closed days.
	wanting, fetching, short bool
	// shared says that control is moving rows among the nodes. This one may be given more, so its spell goes on.
	shared bool
}

// copyPace is how a node's copying goes.
type copyPace struct {
	// done is the bytes that it has fetched in the present spell.
	done int64
	// rate is the recent bytes a second, and speed the same for only the time in which it had something to fetch.
	rate, speed int64
	// proven is the speed to tell control, or 0.
	proven int64
}

// read takes a reading. Both rates are zero unless the node is fetching, or is known to have been within the window.
func (m *meter) read(now time.Duration, bytes int64, a activity) (p copyPace) {
	m.mu.Lock()
	defer m.mu.Unlock()
	next := reading{max(now, m.last.at), max(bytes, m.last.bytes), a, m.last.busy}
	if next.bytes > m.last.bytes {
		m.moved = m.last.at
	}
	if next.bytes > m.last.bytes || m.last.wanting {
		next.busy += next.at - m.last.at
	}
	if m.last = next; !a.wanting && !a.shared {
		m.calm, m.recent, m.proven, m.shortSince = next, nil, 0, next.at
		return p
	}
	window := min(max((next.at-m.calm.at)/windowShare, minRateWindow), maxRateWindow)
	from := m.slide(next, window)
	p.done = next.bytes - m.calm.bytes
	if next.at-from.at >= minRateSpan && (a.fetching || next.at-m.moved < window) {
		fetched := float64(next.bytes - from.bytes)
		p.rate = int64(fetched / (next.at - from.at).Seconds())
		p.speed = int64(fetched / max(next.busy-from.busy, minRateSpan).Seconds())
	}
	p.proven = m.prove(next, p.speed, next.busy-from.busy)
	return p
}

// prove returns the speed by which control may deal a rebuild, or 0, given the latest and the busy time that it rests on.
func (m *meter) prove(now reading, speed int64, busy time.Duration) int64 {
	switch {
	case !now.short:
		m.shortSince = now.at
	case now.at-max(m.moved, m.shortSince) >= stalledAfter:
		m.proven, m.provenAt = shelving.Stalled, now.at
	case busy >= provenSpan && speed > 0 && now.at-m.shortSince >= unsettledSpan:
		m.proven, m.provenAt = speed, now.at
	}
	const maxDoublings = 20
	return m.proven << min((now.at-m.provenAt)/doubledEvery, maxDoublings)
}

// slide adds a reading to the recent ones, and returns the one from which a window that ends with it is measured.
func (m *meter) slide(next reading, window time.Duration) reading {
	switch {
	case next.bytes == m.calm.bytes: // the time before the first byte says nothing of the rate
		m.recent = append(m.recent[:0], next)
	case len(m.recent) == 0:
		m.recent = append(m.recent, m.calm, next)
	case next.at-m.recent[len(m.recent)-1].at >= readingGap:
		m.recent = append(m.recent, next)
	}
	for len(m.recent) > 1 && next.at-m.recent[1].at >= window {
		m.recent = m.recent[1:]
	}
	return m.recent[0]
}

// readMeter returns how this node's copying goes.
func (t *Taker) readMeter() copyPace {
	kept, bulk := t.cfg.Keeper.Backlog(), t.cfg.View.Bulk()
	wanting := kept.Wants > 0 || kept.Moving > 0 && !bulk.Paused() || slices.ContainsFunc(t.cfg.View.Mine(), t.cfg.Repairer.Lagging)
	stored, _ := t.cfg.Fetcher.Stored()
	return t.meter.read(t.cfg.Runtime.Uptime(), stored, activity{wanting: wanting, fetching: t.cfg.Fetcher.Fetching(), short: kept.Wants > 0, shared: bulk.Copying})
}

// CopySpeed returns the bytes a second that this node has lately fetched, while it had any to fetch.
// Each heartbeat calls it, so that even the first status of a long copy has the recent rate.
func (t *Taker) CopySpeed() int64 { return t.readMeter().proven }
