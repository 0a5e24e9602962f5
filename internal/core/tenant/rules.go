package tenant

import (
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// Rules is every tenant's Rule as of one version. It never changes. The zero value has none.
type Rules struct {
	Version quorum.Epoch `cbor:"1,keyasint,omitempty"`
	// Base is the version at which control was last rebuilt. An older table may have rules that this one lacks.
	Base quorum.Epoch `cbor:"2,keyasint,omitempty"`
	// List is sorted by name.
	List []*Rule `cbor:"3,keyasint,omitempty"`
	// History is empty in a table that was stored before cluster version 7, until control stamps it.
	History History `cbor:"5,keyasint,omitzero"`
}

// All returns the rules, sorted by name. The caller must not change them.
func (rs Rules) All() []*Rule { return rs.List }

// Of returns the rule of a tenant or an annex, or one that hides nothing.
func (rs Rules) Of(name string) *Rule {
	if rows.IsAnnex(name) {
		return rs.Of(rows.OwnerOf(name)).annex()
	}
	i, found := slices.BinarySearchFunc(rs.List, name, func(r *Rule, name string) int { return strings.Compare(r.Name, name) })
	if !found {
		return &Rule{Name: name}
	}
	return rs.List[i]
}

// With returns the table at a new version, in which changed replace the rules of their names.
func (rs Rules) With(version quorum.Epoch, changed []*Rule) Rules {
	list := slices.Concat(changed, rs.List)
	slices.SortStableFunc(list, func(a, b *Rule) int { return strings.Compare(a.Name, b.Name) })
	list = slices.CompactFunc(list, func(a, b *Rule) bool { return a.Name == b.Name })
	return Rules{Version: version, Base: rs.Base, List: list, History: rs.History}
}

// News brings a table up to date. Its List has the rules that changed after Since, which is 0 for all of them.
type News struct {
	Rules
	Since quorum.Epoch `cbor:"4,keyasint,omitempty"`
	// Rivals has the whole tables of any other branches that a peer has heard of.
	Rivals []Rules `cbor:"6,keyasint,omitempty"`
	// Key 7 is taken.
}

// After returns what a table of some version lacks, or nil if it is no older than this one.
func (rs Rules) After(version quorum.Epoch) *News {
	switch {
	case version >= rs.Version:
		return nil
	case version < rs.Base:
		return &News{Rules: rs}
	}
	rs.List = slices.DeleteFunc(slices.Clone(rs.List), func(r *Rule) bool { return r.Version <= version })
	return &News{Rules: rs, Since: version}
}

// For returns what the holder of another table lacks, or nil. The Mark of that table is enough.
func (rs Rules) For(asker Rules) *News {
	switch {
	case asker.Covers(rs):
		return nil
	case rs.follows(asker):
		return rs.After(asker.Version)
	}
	return &News{Rules: rs}
}

// follows reports whether the versions of the table's rules say which of them o lacks.
func (rs Rules) follows(o Rules) bool {
	joined := o.Stamped() && o.History.Writer == 0
	return rs.descendsFrom(o) && !joined
}

// Take returns the table with control's news applied. It is unchanged if the news is nil, does not cover it, or would leave a gap.
func (rs Rules) Take(n *News) Rules {
	switch {
	case n == nil || slices.Contains(n.List, nil) || !n.Covers(rs):
		return rs
	case n.Since == 0:
		return n.Rules
	case n.Version <= rs.Version || n.Since > rs.Version || !n.follows(rs):
		return rs
	}
	rs.History = n.History
	return rs.With(n.Version, n.List)
}
