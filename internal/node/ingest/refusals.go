package ingest

import (
	"maps"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// refusingFor is how long a shard counts as refusing after a write to it has failed in every round.
const refusingFor = 2 * time.Second

// refusals remembers the shards that save nothing for now, as when two members' disks are full. A write to one
// waits as long as any other, but is tried only twice. Each try costs every member a call, and may cost it a commit.
type refusals struct {
	mu    sync.Mutex
	until map[quorum.Ref]time.Duration
}

func (r *refusals) note(shard quorum.Ref, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.until == nil {
		r.until = map[quorum.Ref]time.Duration{}
	}
	if _, known := r.until[shard]; !known {
		maps.DeleteFunc(r.until, func(_ quorum.Ref, until time.Duration) bool { return until <= now })
	}
	r.until[shard] = now + refusingFor
}

// next returns the round that follows a failed one at the same record, and the pause before it.
func (r *refusals) next(shard quorum.Ref, round int, now time.Duration) (int, time.Duration) {
	const last = maxRounds - 1
	r.mu.Lock()
	defer r.mu.Unlock()
	if round < last && now < r.until[shard] {
		return last, firstPause<<last - firstPause<<round
	}
	return round + 1, firstPause << round
}
