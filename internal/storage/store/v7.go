package store

import (
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Every part spells out its series again, which takes as many bytes as 35 rows of
// each. So that a peer that is briefly away has one part to fetch for each day,
// the first flush of its outage comes late.
const (
	// outageRows is the share of a segment's usual rows that it takes once an outage has begun.
	outageRows = 1.5
	// outageWaits is how many times as long as usual that segment's new heads wait.
	outageWaits = 3
)

// BeginOutage says that a peer has begun to miss the writes on keys. It cuts their
// heads, so that what the peer will fetch holds little that it has. Their flush may wait for a delay.
func (s *Store) BeginOutage(keys extent.Range, delay time.Duration) {
	s.locked(func() {
		// Only the first outage counts, or a flapping peer would keep a segment from ending.
		if last := len(s.segments) - 1; last >= 0 && s.segments[last].stage == active && !s.segments[last].sawOutage() {
			seg := s.segments[last]
			seg.rowsBeforeOutage, seg.startAt = seg.rows, s.rt.Uptime()
		}
	})
	s.cut(func(h *dayHead) bool {
		chosen := !h.frozen && h.keys.Overlaps(keys) && paysToCut(h)
		if chosen {
			h.due, h.unhurried = min(h.due, s.rt.Uptime()+delay), true
		}
		return chosen
	})
}

// paysToCut is false for a head of many series with few rows each. A peer would be spared little, as it needs
// the labels anyway, and encoding and indexing them all again would slow this node until more links stop.
func paysToCut(h *dayHead) bool {
	const manySeries, fewRows = 4096, 16
	series := h.SeriesCount()
	return series < manySeries || h.Rows() >= fewRows*series
}

// rowLimit returns the rows at which the segment ends, given the usual number.
func (seg *logSegment) rowLimit(usual float64) float64 {
	if seg.sawOutage() {
		return float64(seg.rowsBeforeOutage) + outageRows*usual
	}
	return usual
}

// headWait returns how long a head that begins now may wait for its flush. Jitter
// keeps heads, and replicas, from all flushing at once.
func (s *Store) headWait() time.Duration {
	wait := sched.Jitter(s.rt, s.cfg.FlushInterval) * 4 / 5
	if last := len(s.segments) - 1; last >= 0 && s.segments[last].sawOutage() {
		return outageWaits * wait
	}
	return wait
}
