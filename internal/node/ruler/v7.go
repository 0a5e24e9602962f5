package ruler

import (
	"github.com/corvane-telemetry/stemma/internal/node/ruler/lease"
)

// A node of cluster version 7 fills in missed slots, and holds single rules for as long as their senders are behind.

// owes reports whether the group's last evaluator was such a node, and had slots to fill in.
func owes(p lease.Progress) bool { return p.Settled < p.Finished }

// waitAfterTakeover returns the group's wait for its next evaluator. Such a node does not tell of rules that it holds, but it then owes slots.
func waitAfterTakeover(p lease.Progress, now int64) lease.Wait {
	if owes(p) {
		return again(p.Wait, now)
	}
	return p.Wait
}

// waitEndOf returns the end of the wait of a group that has a held rule. Such a node names none, and it has not come yet.
func waitEndOf(state GroupState, now int64) int64 {
	if state.WaitEnd == 0 {
		return now
	}
	return state.WaitEnd
}
