package tenant

import "slices"

// besideV6 returns the table to go by, given two without a History: this one from peers, and control's.
// Peers can be ahead with the rules of a control that is gone, which must not hide what the present one has changed since.
func (rs Rules) besideV6(told Rules) Rules {
	if told.Version >= rs.Version {
		return told
	}
	later := slices.DeleteFunc(slices.Clone(told.List), func(r *Rule) bool { return r.Version <= max(rs.Base, rs.Of(r.Name).Version) })
	if len(later) == 0 {
		return rs
	}
	return rs.With(rs.Version, later)
}

// DisputedV6 returns a rule without a stamp that hides what both hide. What more either hides is unconfirmed.
func (r *Rule) DisputedV6(o *Rule) *Rule {
	l := r.lesser(o, max(r.Purged, o.Purged), max(r.AnnexPurged, o.AnnexPurged)).claiming(r, o)
	l.By = Stamp{}
	return l
}

// OverhearingV6 returns the rule to go by, given control's and a peer's. That may be of a command which failed
// before control was put back, so it is not enough to reverse one of control's.
func (r *Rule) OverhearingV6(peers *Rule) *Rule {
	shortens := peers.Retention != 0 && (r.Retention == 0 || peers.Retention < r.Retention)
	if r.Version != 0 && (shortens || peers.Deletion.exceeds(r.Deletion)) {
		return r.Doubting(peers)
	}
	return peers
}

// ForkedV6 returns the rule to go by if its table is of a branch that control has left. Any tenant may have been deleted on the other.
func (r *Rule) ForkedV6() *Rule {
	return r.Suspended().claiming(&Rule{Deletion: &Deletion{Stage: InGrace}})
}
