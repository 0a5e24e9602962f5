package control

import (
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// noticeIsStored reports whether a rebuilt control would hear of the calendar's notice. The caller holds t.mu.
func (t *term) noticeIsStored(s *state) bool {
	return t.survivesRebuild(s, func(hb *wire.Heartbeat) bool { return hb.Time.Stored.Compare(s.Notice) >= 0 })
}

// survivesRebuild reports whether most shards have two voters whose heartbeats say that they have stored something.
// A rebuild hears two voters of every shard, so one of its witnesses will have it. The caller holds t.mu.
func (t *term) survivesRebuild(s *state, has func(*wire.Heartbeat) bool) bool {
	shards := t.shardsWithTwo(s.table, has)
	return 2*shards > len(s.table)
}

// shardsWithTwo counts the shards that have two voters whose heartbeats pass a test. The caller holds t.mu.
func (t *term) shardsWithTwo(records []*quorum.Record, has func(*wire.Heartbeat) bool) (shards int) {
	for _, r := range records {
		stored := 0
		for _, id := range r.Voters() {
			if hb := t.presence(id).beat; hb != nil && has(hb) {
				stored++
			}
		}
		if stored >= quorum.Replicas-1 {
			shards++
		}
	}
	return shards
}
