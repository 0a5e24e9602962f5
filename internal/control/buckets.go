package control

import (
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// lostBuckets has the time since which each node has been without its bucket.
type lostBuckets map[quorum.NodeID]time.Duration

// observe takes in the nodes' latest word. An outage that most keepers share does not count:
// nobody could copy in it, and the first to recover would be dealt the shelves of all the rest.
func (l *lostBuckets) observe(nodes []placement.Node, now time.Duration) {
	away, keepers := lostBuckets{}, 0
	for _, n := range nodes {
		if n.Forgotten || n.Role == quorum.MemberOnly {
			continue
		}
		if keepers++; n.BucketAway {
			since, ok := (*l)[n.ID]
			if !ok {
				since = now
			}
			away[n.ID] = since
		}
	}
	if *l = away; 2*len(away) > keepers {
		*l = nil
	}
}

// asKeeper returns a node as the plans for shelves are to see it. One whose bucket has been away for
// the longest wait counts as evicted, so it is given up, and gets its shelves back only with its bucket.
func (l lostBuckets) asKeeper(n placement.Node, now time.Duration, policy placement.Policy) placement.Node {
	if since, ok := l[n.ID]; ok && now-since >= policy.ReplaceAfter {
		n.Evicted, n.EvictedFor = true, max(n.EvictedFor, now-since)
	}
	return n
}
