package quorum

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// Proof says that a node knows every write saved on Keys with its help during
// the stay that began at Since, and every write saved before that stay.
type Proof struct {
	Keys  extent.Range `cbor:"1,keyasint"`
	Since Epoch        `cbor:"2,keyasint"`
}

// Seal is evidence, kept off the data disk, of what a start had proven (rule 7).
type Seal struct {
	// Generation changes when control is rebuilt, which voids every seal.
	Generation uint64  `cbor:"1,keyasint"`
	Start      uint64  `cbor:"2,keyasint"`
	Proofs     []Proof `cbor:"3,keyasint"`
	// Shards names the records that the start has stored, and Policies its version of the
	// tenants' policies. A control that lacks any of them has gone back in time, and takes no seal.
	Shards   []Ref `cbor:"4,keyasint,omitempty"`
	Policies Epoch `cbor:"5,keyasint,omitempty"`
	// Mount and Anchor identify the data disk's mounting and its files. Only the node compares them.
	Mount  uint64 `cbor:"6,keyasint,omitempty"`
	Anchor uint64 `cbor:"7,keyasint,omitempty"`
	// Reuses is that of the start's Node. What a node knew before its id was forgotten has been written off.
	Reuses uint32 `cbor:"8,keyasint,omitempty"`
}

// Proves reports whether the proofs make n a proven member of r. The children
// of a split inherit their parent's proof, and a joined shard that of both its parents.
func Proves(proofs []Proof, r *Record, n NodeID) bool {
	m := r.Member(n)
	return m != nil && (hasProof(proofs, r.Keys, m.Since) || m.provenKeys(proofs, r.Keys).Covers(r.Keys))
}

// provenKeys returns keys on which the proofs are of this member's stay. It may leave out those beyond within.
func (m *Member) provenKeys(proofs []Proof, within extent.Range) extent.Ranges {
	var proven []extent.Range
	for _, p := range proofs {
		switch {
		case !p.Keys.Overlaps(within):
		case p.Since == m.Since:
			proven = append(proven, p.Keys)
		case m.Earlier != nil && p.Since == m.Earlier.Since:
			if keys, ok := p.Keys.Intersect(m.Earlier.Keys); ok {
				proven = append(proven, keys)
			}
		}
	}
	return extent.RangesOf(proven...)
}

func hasProof(proofs []Proof, keys extent.Range, since Epoch) bool {
	return slices.ContainsFunc(proofs, func(p Proof) bool { return p.Since == since && p.Keys.Covers(keys) })
}

// Standing is what one start of one node may do in each shard. It is not safe for concurrent use.
type Standing struct {
	self   NodeID
	proofs []Proof
	// merged lists the peers whose known has been merged. A new epoch starts it afresh.
	merged map[Ref][]NodeID
	// unsure lists the records in which the node has needed a peer that has lost data.
	unsure []Ref
	// unwitnessed says that witnesses who could show the node's disk to be old are still to be heard (rule 9).
	unwitnessed bool
	// met lists the records in which it has merged from a peer that, for that reason, counts only toward commits.
	met []Ref
	// postponed has the keys whose records have yet to note this start (rule 15).
	postponed extent.Ranges
}

// NewStanding returns the standing of a start, which is unproven except where it is sealed (rule 1).
func NewStanding(self NodeID, sealed []Proof) *Standing {
	return &Standing{self: self, proofs: slices.Clone(sealed), merged: map[Ref][]NodeID{}}
}

// Suspend says where the node is postponed, and whether it is unwitnessed: an unproven peer may then have lost the same writes, and gives it no proof.
func (s *Standing) Suspend(unwitnessed bool, postponed extent.Ranges) {
	s.unwitnessed, s.postponed = unwitnessed, postponed
}

// Postponed reports whether the node may neither earn proof in r, nor help a peer to it.
func (s *Standing) Postponed(r *Record) bool { return s.postponed.Overlaps(r.Keys) }

// Proofs returns what a seal should list.
func (s *Standing) Proofs() []Proof { return slices.Clone(s.proofs) }

// Proven reports whether the node is a proven member of r.
func (s *Standing) Proven(r *Record) bool { return Proves(s.proofs, r, s.self) }

// MayVouch reports whether the node's known counts toward a query.
func (s *Standing) MayVouch(r *Record) bool { return r.Counts(s.self) && s.Proven(r) }

// MayCommit reports whether the node's commit counts toward a write. An unproven
// member needs one peer's known (rule 3), and a forgetful one both (rule 8).
func (s *Standing) MayCommit(r *Record) bool {
	return r.Counts(s.self) && !r.Halted() && (s.Proven(r) || (s.hasMet(r) && !r.Member(s.self).Forgetful))
}

func (s *Standing) hasMet(r *Record) bool {
	return len(s.merged[r.Ref()]) > 0 || slices.Contains(s.met, r.Ref())
}

// MayJoin reports whether the node is r's joiner and may finish the move (rule 6).
func (s *Standing) MayJoin(r *Record) bool {
	return r.Joining(s.self) && hasProof(s.proofs, r.Keys, r.Epoch)
}

// Awaited returns the members whose known the node still has to merge.
func (s *Standing) Awaited(r *Record) []NodeID {
	me := r.Member(s.self)
	if s.Proven(r) || s.MayJoin(r) || (me == nil && !r.Joining(s.self)) {
		return nil
	}
	var awaited []NodeID
	for _, m := range r.Members {
		excused := m.Forgotten && (me == nil || me.Excused)
		if m.Node != s.self && !excused && !slices.Contains(s.merged[r.Ref()], m.Node) {
			awaited = append(awaited, m.Node)
		}
	}
	return awaited
}

// AwaitsOnlyForgotten reports whether nothing but forgotten members keeps the node unproven.
func (s *Standing) AwaitsOnlyForgotten(r *Record) bool {
	awaited := s.Awaited(r)
	return len(awaited) > 0 && !slices.ContainsFunc(awaited, func(n NodeID) bool { return !r.Member(n).Forgotten })
}

// Merged notes that a member's known, as of r's epoch and after rule 5's wait,
// is now durably part of this node's. A joiner learns only from proven members.
// Two unproven members do not count for each other while one hides the age of the other's disk.
func (s *Standing) Merged(r *Record, peer NodeID, peerProven bool) {
	switch me, other := r.Member(s.self), r.Member(peer); {
	case !slices.Contains(s.Awaited(r), peer), me == nil && !peerProven, s.Postponed(r):
	case peerProven, !me.hides(other) && !other.hides(me) && !s.unwitnessed:
		s.merged[r.Ref()] = append(s.merged[r.Ref()], peer)
	case other.hides(me):
		s.unsure = withRef(s.unsure, r.Ref())
	case !me.hides(other):
		s.met = withRef(s.met, r.Ref())
	}
}

func withRef(refs []Ref, ref Ref) []Ref {
	if slices.Contains(refs, ref) {
		return refs
	}
	return append(refs, ref)
}

// hides reports whether m has lost what would show o's disk to be old, and o has no mark that says so (rule 14).
func (m *Member) hides(o *Member) bool { return m.Forgetful && !m.Unchecked && !o.Forgetful }

// Unsure reports whether the node needs a mark of its own to become proven in r (rule 14).
func (s *Standing) Unsure(r *Record) bool { return slices.Contains(s.unsure, r.Ref()) && !s.Proven(r) }

// Settle grants the proofs that have been earned in the node's current records,
// and drops everything that belongs to other epochs or other stays. It reports
// whether Proofs changed.
func (s *Standing) Settle(current []*Record) bool {
	var proofs []Proof
	var unsure, met []Ref
	merged := map[Ref][]NodeID{}
	for _, r := range current {
		if s.Unsure(r) {
			unsure = append(unsure, r.Ref())
		}
		if slices.Contains(s.met, r.Ref()) {
			met = append(met, r.Ref())
		}
		heard := s.merged[r.Ref()]
		switch me := r.Member(s.self); {
		case me != nil && s.Postponed(r):
		case me != nil && len(s.Awaited(r)) == 0:
			proofs = append(proofs, Proof{r.Keys, me.Since})
		case r.IsHint():
		case s.MayJoin(r) || (r.Joining(s.self) && len(heard) >= 2):
			proofs = append(proofs, Proof{r.Keys, r.Epoch})
		case len(heard) > 0:
			merged[r.Ref()] = heard
		}
	}
	changed := !slices.Equal(proofs, s.proofs)
	s.proofs, s.merged, s.unsure, s.met = proofs, merged, unsure, met
	return changed
}

// Required returns the writes that may have been saved, given the known of two
// or three proven members, asked at one epoch after the question arose. A write
// that two of them do not know was not saved.
func Required(answers ...extent.Extent) extent.Extent {
	if len(answers) < Replicas {
		return extent.UnionAll(answers...)
	}
	var known extent.Tally
	for _, e := range answers {
		known.Add(e)
	}
	return known.Twice
}
