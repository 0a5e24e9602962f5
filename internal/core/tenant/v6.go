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
