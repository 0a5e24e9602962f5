package member

import (
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// A node that control does not hear may know that control has gone back in time, and so may have admitted old disks.
// It helps none of them to proof before it has told control, whose rebuild then marks them (rule 15).

func (v *View) noteToldLocked(u *wire.Update) {
	switch {
	case u.Tenure.ID == 0 || v.toldBy.Outranks(u.Tenure):
	case u.Tenure.ID == v.toldBy.ID:
		v.toldBy, v.toldUpTo = u.Tenure, max(v.toldUpTo, u.Epoch)
	default:
		v.toldBy, v.toldUpTo = u.Tenure, u.Epoch
	}
}

// ToldBy returns the last tenure of control that has answered this start.
func (v *View) ToldBy() wire.Tenure {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.toldBy
}

// WithholdsProof reports whether this node's known may not count toward the proof, in rec, of a peer that follows a tenure.
func (v *View) WithholdsProof(rec *quorum.Record, peers wire.Tenure) bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	ahead := !v.toldBy.Knows(peers.ID) && !peers.Inherits(&quorum.Record{Era: v.toldBy.Era, Epoch: v.toldUpTo})
	return ahead || v.standing.Postponed(rec)
}
