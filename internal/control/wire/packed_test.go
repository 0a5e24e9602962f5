package wire

import (
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func TestShelvesSurviveTheirEncoding(t *testing.T) {
	keys := extent.All.Split(3)
	sent := Shelves{
		{Keys: keys[0], Version: 7, Keepers: [...]quorum.NodeID{"a", "", "c"}},
		{Keys: keys[1], Version: 8, Keepers: [...]quorum.NodeID{"a", "b", "c"}, Former: []quorum.NodeID{"d"}},
		{Keys: keys[2], Version: 9, Keepers: [...]quorum.NodeID{"c", "b", "d"}, Unsure: true},
	}
	encoded, err := cbor.Marshal(sent)
	require.NoError(t, err)
	var got Shelves
	require.NoError(t, cbor.Unmarshal(encoded, &got))
	require.Equal(t, sent, got)
}
