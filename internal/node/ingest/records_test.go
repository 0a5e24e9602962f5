package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func TestARecordIsCodedOnceAndTheCacheStaysSmall(t *testing.T) {
	var sender, receiver recordCache
	for epoch := range quorum.Epoch(2 * maxCachedBytes / 32) {
		sent := &quorum.Record{Epoch: epoch}
		got, err := receiver.decode(sender.encode(sent))
		require.NoError(t, err)
		require.Equal(t, sent, got)
		again, _ := receiver.decode(sender.encode(sent))
		require.Same(t, got, again)
	}
	require.Less(t, max(len(sender.encoded), len(receiver.decoded)), maxCachedBytes/32)
	_, err := receiver.decode([]byte("damaged"))
	require.Error(t, err)
}
