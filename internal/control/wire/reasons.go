package wire

import (
	"github.com/fxamacker/cbor/v2"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Reasons has one for each of some nodes.
type Reasons map[quorum.NodeID]string

var sortedEncoding, _ = cbor.EncOptions{Sort: cbor.SortBytewiseLexical}.EncMode() // the options are valid

// MarshalCBOR implements cbor.Marshaler. It sorts the nodes, so that a simulated run repeats to the byte.
func (r Reasons) MarshalCBOR() ([]byte, error) {
	return sortedEncoding.Marshal(map[quorum.NodeID]string(r))
}
