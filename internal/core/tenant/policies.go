package tenant

import (
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// Policies is every tenant's Policy as of one version. It never changes. The zero value has none.
type Policies struct {
	Version quorum.Epoch `cbor:"1,keyasint,omitempty"`
	// Base is the version at which control was last rebuilt. An older table may have policies that this one lacks.
	Base quorum.Epoch `cbor:"2,keyasint,omitempty"`
	// List is sorted by name.
	List []*Policy `cbor:"3,keyasint,omitempty"`
	// Ancestry is empty in a table that was stored before cluster version 7, until control stamps it.
	Ancestry Ancestry `cbor:"5,keyasint,omitzero"`
}

// All returns the policies, sorted by name. The caller must not change them.
func (rs Policies) All() []*Policy { return rs.List }

// Of returns the policy of a tenant or an annex, or one that hides nothing.
func (rs Policies) Of(name string) *Policy {
	if rows.IsAnnex(name) {
		return rs.Of(rows.OwnerOf(name)).annex()
	}
	i, found := slices.BinarySearchFunc(rs.List, name, func(r *Policy, name string) int { return strings.Compare(r.Name, name) })
	if !found {
		return &Policy{Name: name}
	}
	return rs.List[i]
}

// With returns the table at a new version, in which changed replace the policies of their names.
func (rs Policies) With(version quorum.Epoch, changed []*Policy) Policies {
	list := slices.Concat(changed, rs.List)
	slices.SortStableFunc(list, func(a, b *Policy) int { return strings.Compare(a.Name, b.Name) })
	list = slices.CompactFunc(list, func(a, b *Policy) bool { return a.Name == b.Name })
	return Policies{Version: version, Base: rs.Base, List: list, Ancestry: rs.Ancestry}
}

// News brings a table up to date. Its List has the policies that changed after Since, which is 0 for all of them.
type News struct {
	Policies
	Since quorum.Epoch `cbor:"4,keyasint,omitempty"`
	// Rivals has the whole tables of any other branches that a peer has heard of.
	Rivals []Policies `cbor:"6,keyasint,omitempty"`
	// Key 7 is taken.
}

// After returns what a table of some version lacks, or nil if it is no older than this one.
func (rs Policies) After(version quorum.Epoch) *News {
	switch {
	case version >= rs.Version:
		return nil
	case version < rs.Base:
		return &News{Policies: rs}
	}
	rs.List = slices.DeleteFunc(slices.Clone(rs.List), func(r *Policy) bool { return r.Version <= version })
	return &News{Policies: rs, Since: version}
}

// For returns what the holder of another table lacks, or nil. The Mark of that table is enough.
func (rs Policies) For(asker Policies) *News {
	switch {
	case asker.Covers(rs):
		return nil
	case rs.follows(asker):
		return rs.After(asker.Version)
	}
	return &News{Policies: rs}
}

// follows reports whether the versions of the table's policies say which of them o lacks.
func (rs Policies) follows(o Policies) bool {
	joined := o.Stamped() && o.Ancestry.Writer == 0
	return rs.descendsFrom(o) && !joined
}

// Take returns the table with control's news applied. It is unchanged if the news is nil, does not cover it, or would leave a gap.
func (rs Policies) Take(n *News) Policies {
	switch {
	case n == nil || slices.Contains(n.List, nil) || !n.Covers(rs):
		return rs
	case n.Since == 0:
		return n.Policies
	case n.Version <= rs.Version || n.Since > rs.Version || !n.follows(rs):
		return rs
	}
	rs.Ancestry = n.Ancestry
	return rs.With(n.Version, n.List)
}
