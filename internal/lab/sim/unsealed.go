package sim

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node"
)

// sealedProofs returns what a start that has just registered must have kept, going by its seal and not by control's answer.
func (h *Host) sealedProofs(n *node.Node) []quorum.Proof {
	c, seal := h.cluster, n.Store.Boot().Seal
	start, err := control.StoredStart(c.Control.Backup(), h.ID)
	if err != nil {
		c.Failf("control's store: %w", err)
	}
	if seal == nil || n.Store.Boot().Adrift || seal.Start+1 != start || c.harm.controlLost || h.founding != c.foundings {
		return nil
	}
	return seal.Proofs
}

// noteUnsealed records a start that is unproven for want of a seal, while another host has lost its memory (rule 14).
func (h *Host) noteUnsealed(n *node.Node, sealed []quorum.Proof) {
	harm := &h.cluster.harm
	unproven := func(r *quorum.Record) bool {
		return r.Member(h.ID) != nil && !quorum.Proves(sealed, r, h.ID) && !n.View.Proven(r)
	}
	if harm.forgetful&^h.bit() != 0 && slices.ContainsFunc(n.View.Mine(), unproven) {
		harm.unsealed |= h.bit()
	}
}
