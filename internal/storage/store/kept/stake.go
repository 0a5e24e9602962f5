package kept

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// Stake is what a Verdict has to cover.
type Stake struct {
	// Keys is where the segments may have writes that were not taken. With none, the stake is Settled.
	Keys extent.Ranges `cbor:"1,keyasint,omitempty" json:"keys,omitempty"`
	// Earlier has the times of acceptance of the losses that came before the segments were kept.
	// The node could read all of them then, so they have none of those rows.
	Earlier []int64 `cbor:"2,keyasint,omitempty" json:"earlier,omitempty"`
}

// Anywhere returns the stake for segments that may have writes on any keys.
func (s Stake) Anywhere() Stake { return Stake{extent.Ranges{extent.All}, s.Earlier} }

// Settled reports whether the node has had every write that anyone knows since the segments were kept. No later loss can be in what it has not read.
func (s Stake) Settled() bool { return len(s.Keys) == 0 }

// Join returns a stake that covers both. s may be nil.
func (s *Stake) Join(other Stake) *Stake {
	if s == nil || s.Settled() {
		return &other
	} else if other.Settled() {
		return new(*s)
	}
	earlier := slices.DeleteFunc(slices.Clone(s.Earlier), func(at int64) bool { return !slices.Contains(other.Earlier, at) })
	return &Stake{s.Keys.Union(other.Keys), earlier}
}
