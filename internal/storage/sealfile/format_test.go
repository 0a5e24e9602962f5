package sealfile

import (
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestTheTimeBoundsInASealOfRelease060AreWidened(t *testing.T) {
	ids, seal := extent.IDsOf(extent.Run{Stream: 1, First: 1, Last: 3}), quorum.Seal{Start: 9}
	known := extent.Known{Extent: extent.Of(extent.All, ids), Times: extent.Times{}.With(ids, 5, 5)}
	readWith := func(sealRecord []byte) extent.Known {
		dir := simdisk.New(1).Dir(sched.Real, "")
		_, err := wal.Create(dir, FileName, Magic, 1, append(encodeDays([]Day{{Known: known}}), sealRecord)...)
		require.NoError(t, err)
		contents, err := Read(dir, sched.Real)
		require.NoError(t, err)
		require.Equal(t, seal, contents.Seal)
		return contents.Days[0].Known
	}
	released, err := cbor.Marshal(seal)
	require.NoError(t, err)
	require.Equal(t, extent.AllDay(known.Extent), readWith(append([]byte{kindSeal}, released...)))
	require.Equal(t, known, readWith(encodeSeal(seal)))
}
