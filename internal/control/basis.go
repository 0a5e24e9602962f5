package control

import (
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// An operator's request can arrive long after he has given it up. It therefore carries a basis, which
// was read from an Overview while he still waited. A request that is made in one call has none.

// changedSince reports whether something that was last changed at an epoch may have been changed after a basis.
// A rebuild forgets when things were changed, and a basis above the epoch is from a history that control has lost.
func (s *state) changedSince(basis *quorum.Epoch, changed quorum.Epoch) bool {
	return basis != nil && (max(changed, s.Founded) > *basis || *basis > s.Epoch)
}

// changes returns a count that rises whenever the node starts, or is drained or taken back. It is 0 for an unknown node.
func (n *nodeEntry) changes() uint64 {
	if n == nil {
		return 0
	}
	return n.Start + uint64(n.Drained)
}

// isLate reports whether the node to forget is not as the operator knew it.
func isLate(req *wire.ForgetRequest, entry *nodeEntry) bool {
	return req.Basis != nil && *req.Basis != entry.changes() && (entry == nil || !entry.Node.Forgotten)
}
