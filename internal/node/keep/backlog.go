package keep

import (
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/node/fetch"
)

// Backlog is what a node lacked, as a keeper, when it last looked.
type Backlog struct {
	// Wants counts the days of shelves on which it lacks rows that have fewer than three copies
	// without it, and OneCopy those of them that only one live node can supply.
	Wants, OneCopy int
	// Moving counts those that it only has to take over from other nodes.
	Moving int
	// Age is for how long the shelf that has lagged longest has had Wants without a break.
	Age time.Duration
}

func backlogOf(wants []fetch.Want) (b Backlog) {
	for _, w := range wants {
		if w.Urgency == fetch.Bulk {
			b.Moving++
			continue
		}
		if b.Wants++; w.Urgency == fetch.OneCopy {
			b.OneCopy++
		}
	}
	return b
}

// noteBacklog keeps the outcome of an examination.
func (s *shelf) noteBacklog(now time.Duration, b Backlog) {
	if s.backlog.Wants == 0 {
		s.laggingSince = now
	}
	s.backlog = b
}

// Backlog adds up the shelves that this node keeps. It asks nobody.
func (k *Keeper) Backlog() (total Backlog) {
	now := k.rt.Uptime()
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, s := range k.overlapping(extent.All) {
		if !s.wanting() {
			continue
		}
		total.Wants += s.backlog.Wants
		total.OneCopy += s.backlog.OneCopy
		total.Moving += s.backlog.Moving
		if s.backlog.Wants > 0 {
			total.Age = max(total.Age, now-s.laggingSince)
		}
	}
	return total
}
