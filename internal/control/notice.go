package control

import (
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// noticeIsStored reports whether most shards have two voters that have stored the calendar's notice.
// A rebuild hears two voters of every shard, so one of its witnesses will have it. The caller holds t.mu.
func (t *term) noticeIsStored(s *state) bool {
	shards := 0
	for _, r := range s.table {
		stored := 0
		for _, id := range r.Voters() {
			if hb := t.presence(id).beat; hb != nil && hb.Time.Stored.Compare(s.Notice) >= 0 {
				stored++
			}
		}
		if stored >= quorum.Replicas-1 {
			shards++
		}
	}
	return 2*shards > len(s.table)
}
