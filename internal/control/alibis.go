package control

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// A rebuild marks each node that it does not hear, since the old copy of control may have admitted an old disk (rule 15).
// The mark names the tenures whose starts that rebuild would have trusted. When the node turns out to run such a start,
// the mark was needless, and a doubt that rests on it ends.

// trustedTenures returns those that cannot have gone back in time as the state has.
func (ts testimonies) trustedTenures(s *state) (trusted []uint64) {
	ahead := ts.ahead(s)
	for _, w := range ahead {
		for _, id := range append([]uint64{w.Tenure.ID}, w.Tenure.Ended...) {
			if id != s.Tenure.ID && !slices.Contains(trusted, id) && s.forkedSince(id, ahead) {
				trusted = append(trusted, id)
			}
		}
	}
	return trusted
}

// suspect marks a member whose disk may have been checked against an old copy of control's data.
func (d *draft) suspect(r *quorum.Record, id quorum.NodeID, trusted []uint64) {
	me := r.Member(id)
	if !me.Forgetful {
		d.mark(r, id, lapse{cause: "may have started after control went back in time", unchecked: true, alibi: &quorum.Alibi{Node: id, Tenures: trusted}})
		return
	}
	// The mark and its doubt now stand for both rebuilds.
	me.Alibi = me.Alibi.Within(trusted)
	for i := range r.Doubts {
		doubt := &r.Doubts[i]
		doubt.Lost = slices.Clone(doubt.Lost)
		for j, lost := range doubt.Lost {
			if lost.Alibi != nil && lost.Alibi.Node == id {
				doubt.Lost[j].Alibi = lost.Alibi.Within(trusted)
			}
		}
	}
}

// cleared reports whether the nodes' heartbeats have shown a doubt to be needless. The caller holds t.mu.
func (t *term) cleared(s *state, doubt quorum.Doubt) bool {
	return doubt.Cleared(func(id quorum.NodeID) uint64 {
		if hb := t.presence(id).beat; hb != nil && hb.Start == s.nodes[id].Start {
			return hb.Admitted
		}
		return 0
	})
}

// clearDoubts ends such doubts, where their records may change.
func (d *draft) clearDoubts() {
	cleared := func(doubt quorum.Doubt) bool { return d.term.cleared(&d.state, doubt) }
	for _, r := range d.table { // an edit swaps one record in place
		if slices.ContainsFunc(r.Doubts, cleared) && d.confirmed(r) {
			d.term.Log.Info("a doubt has ended, since its nodes have run since before control went back in time", "shard", r.Keys)
			d.edit(r, func(r *quorum.Record) { r.Doubts = slices.DeleteFunc(r.Doubts, cleared) })
		}
	}
}
