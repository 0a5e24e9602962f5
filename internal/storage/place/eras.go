package place

import "github.com/corvane-telemetry/stemma/internal/core/quorum"

// Era is one of control's, and the last of its epochs that a cluster's records had reached.
type Era struct {
	ID    uint64       `json:"id" cbor:"1,keyasint"`
	Until quorum.Epoch `json:"until" cbor:"2,keyasint"`
}

// Eras are those that led to a cluster's records, the present one first. They are empty if they are not known.
type Eras []Era

// UndoneIn reports whether a cluster is known to have gone on from before these records, as it does when it is put back.
func (eras Eras) UndoneIn(now Eras) bool {
	for _, ours := range eras {
		for i, theirs := range now {
			if ours.ID == theirs.ID && ours.ID != 0 {
				return i > 0 && eras[0].Until > min(ours.Until, theirs.Until) // of its present era, a node may only be slow to hear
			}
		}
	}
	return false
}

// NoteEras records the cluster's, as of after its gaps were listed.
func (d *Draft) NoteEras(eras Eras) { d.manifest.Eras = eras }
