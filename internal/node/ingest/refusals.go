package ingest

import (
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/memory"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// refusingFor is how long a shard counts as refusing after a write to it has failed in every round.
const refusingFor = 2 * time.Second

// Pauses are flushPauses times as long, up to longestFlushPause, while a member's heads are full. Each try is
// encoded and decoded before it is refused, and quick ones would take the processors from the flush that they wait for.
const flushPauses, longestFlushPause = 16, 2 * time.Second

// awaitsFlush reports whether a write has met full heads. A peer's failure arrives only as text.
func awaitsFlush(err error) bool { return strings.Contains(err.Error(), store.ErrBusy.Error()) }

// awaitsMemory reports whether it has met memory that another tenant may have filled. A lone tenant's waiting rows would only keep that full.
func (r *Router) awaitsMemory(tenant string, err error) bool {
	return strings.Contains(err.Error(), memory.ErrOverloaded.Error()) && r.cfg.Shares.Standing(tenant) != pace.Alone
}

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
