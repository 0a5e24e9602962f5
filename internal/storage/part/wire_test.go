package part_test

import (
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
)

func TestBlocksSurviveAMessage(t *testing.T) {
	sent := part.Blocks(parttest.Open(t, parttest.Write(t, parttest.Workload(200, 0, 10), 512)).Footer().Blocks)
	require.Greater(t, len(sent), 1)
	message, err := cbor.Marshal(sent)
	require.NoError(t, err)
	var got part.Blocks
	require.NoError(t, cbor.Unmarshal(message, &got))
	require.Equal(t, sent, got)
	require.Error(t, got.UnmarshalBinary(make([]byte, 87)))
}
