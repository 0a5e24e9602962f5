package tenant

import (
	"cmp"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Control machines that were replaced or put back can change the policies beside their successors, so a version does not
// say which of two tables is later. Each table therefore names the tables that led to it, in a version vector (rule 17).

// keptStamps is how many tenures an Ancestry names. What is older than all of them is taken to have led to it.
const keptStamps = 16

// Stamp names one table by the tenure of control that made it, and its version.
// Tables from before cluster version 7 count as those of tenure 0.
type Stamp struct {
	_       struct{}     `cbor:",toarray"`
	Tenure  uint64       `json:"tenure"`
	Version quorum.Epoch `json:"version"`
}

// Ancestry says where a table comes from.
type Ancestry struct {
	// Writer is the tenure that made the table. It is 0 for one that a node has joined from two.
	Writer uint64 `cbor:"1,keyasint,omitempty"`
	// Stamps has each tenure's last table that led to this one, or is this one, in the order of their versions.
	Stamps []Stamp `cbor:"2,keyasint,omitempty"`
	// Settled is a table that two voters of most shards have stored. Any two such sets of nodes meet, and a
	// node only takes a table that covers its own. So a branch that lacks Settled has no command that succeeded.
	Settled Stamp `cbor:"3,keyasint,omitzero"`
	// Firm is the last change that must outlive its branch all the same: a purge, or an undo that did not wait for the nodes.
	Firm Stamp `cbor:"4,keyasint,omitzero"`
	// Withdrawn is a purge that a rebuild took back, since no witness had it. If a node turns up with it, it holds after all.
	Withdrawn Stamp `cbor:"5,keyasint,omitzero"`
}

// Stamped reports whether the table has an Ancestry. An empty table may lack one, as does one that was stored before cluster version 7.
func (rs Policies) Stamped() bool { return len(rs.Ancestry.Stamps) > 0 }

// Stamp names the table.
func (rs Policies) Stamp() Stamp { return Stamp{Tenure: rs.Ancestry.Writer, Version: rs.Version} }

// Mark returns the table without its policies, which is all that it takes to compare it with another.
func (rs Policies) Mark() Policies { return Policies{Version: rs.Version, Ancestry: rs.Ancestry} }

func (rs Policies) stamps() []Stamp {
	if rs.Stamped() || rs.Version == 0 {
		return rs.Ancestry.Stamps
	}
	return []Stamp{rs.Stamp()}
}

// Has reports whether a table led to this one, or is this one. Every table has the zero Stamp.
func (rs Policies) Has(s Stamp) bool {
	own := rs.stamps()
	if s.Version == 0 || (len(own) >= keptStamps && s.Version < own[0].Version) {
		return true
	}
	return slices.ContainsFunc(own, func(o Stamp) bool { return o.Tenure == s.Tenure && o.Version >= s.Version })
}

func (rs Policies) descendsFrom(o Policies) bool {
	return !slices.ContainsFunc(o.stamps(), func(s Stamp) bool { return !rs.Has(s) })
}

// Covers reports whether nothing is lost if this table takes the place of o: it descends from o, or o is of a branch that it has overruled.
func (rs Policies) Covers(o Policies) bool {
	own, other := rs.Ancestry, o.Ancestry
	if own.Withdrawn.Version != 0 && own.Withdrawn == other.Firm {
		return false
	}
	return rs.descendsFrom(o) || (!o.Has(own.Settled) && rs.Has(other.Settled) && rs.Has(other.Firm))
}

// StampedBy returns the table as a tenure's own, at a new version.
func (rs Policies) StampedBy(tenure uint64, version quorum.Epoch) Policies {
	rs.Ancestry.Stamps = latestStamps(rs.stamps(), []Stamp{{Tenure: tenure, Version: version}})
	rs.Ancestry.Writer, rs.Version = tenure, version
	return rs
}

// latestStamps returns the latest of each tenure, of as many as an Ancestry keeps.
func latestStamps(a, b []Stamp) (latest []Stamp) {
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(a, b Stamp) int {
		return cmp.Or(cmp.Compare(b.Version, a.Version), cmp.Compare(b.Tenure, a.Tenure))
	})
	for _, s := range all {
		if len(latest) < keptStamps && !slices.ContainsFunc(latest, func(o Stamp) bool { return o.Tenure == s.Tenure }) {
			latest = append(latest, s)
		}
	}
	slices.Reverse(latest)
	return latest
}
