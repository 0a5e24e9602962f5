package wire

import (
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// OpenStart is a start with no seal whose disk a witness may yet show to have been an old copy.
type OpenStart struct {
	// Last names the start before it, with the count of commits that this one found on the disk.
	Last LodgedCount `cbor:"1,keyasint"`
	// Seen is the epoch that the disk remembered. Whatever it had lost was written later.
	Seen    quorum.Epoch    `cbor:"2,keyasint"`
	Unheard []quorum.NodeID `cbor:"3,keyasint,omitempty"`
	// Lodged is the higher count that a witness has shown, or 0.
	Lodged uint64 `cbor:"4,keyasint,omitempty"`
	// Seats are those that the node had, less any that have been marked for it since.
	Seats []PastSeat `cbor:"5,keyasint"`
}

// PastSeat is a shard as it was at a start.
type PastSeat struct {
	_       struct{} `cbor:",toarray"`
	Keys    extent.Range
	Members [quorum.Replicas]quorum.NodeID
}

// Closed reports whether nothing is left to ask or to do.
func (o OpenStart) Closed() bool {
	return len(o.Seats) == 0 || (o.Lodged == 0 && len(o.Unheard) == 0)
}

// Suspension is what keeps a start from proof until evidence comes. It ends with no operator.
// The node has a copy, which it gives back if control is rebuilt.
type Suspension struct {
	// Unwitnessed has the open starts for which the node takes proof only from proven partners (rule 9).
	Unwitnessed []OpenStart `cbor:",omitempty"`
	// Postponed has the keys on which it only supplies rows, until control may note the start in their records (rule 15).
	Postponed extent.Ranges `cbor:",omitempty"`
}

// Holds reports whether anything is suspended.
func (s Suspension) Holds() bool { return len(s.Unwitnessed)+len(s.Postponed) > 0 }
