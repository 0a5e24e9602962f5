package compact_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/compact"
)

func TestAMergeIsExactUnlessAnInputWasListedAgain(t *testing.T) {
	for _, listedAgain := range []bool{false, true} {
		simulate(t, 0, func(n *node) {
			n.flushSteps(2)
			if listedAgain {
				name := n.disk.Files("bucket")[0].Name
				intact := n.disk.Bytes("bucket", name)
				damaged := append([]byte{^intact[0]}, intact[1:]...)
				for _, content := range [][]byte{damaged, intact} {
					n.disk.Put("bucket", name, content)
					_, err := n.Scrub(n.ctx)
					require.NoError(t, err)
				}
			}
			require.NoError(t, n.compactor(compact.Config{}).All(n.ctx))
			snapshot := n.SnapshotParts(extent.All, extent.MinDay, extent.MaxDay)
			defer snapshot.Close()
			require.Len(t, snapshot.Days[0].Parts, 1)
			merged := snapshot.Days[0].Parts[0]
			reader, err := merged.Reader(n.ctx)
			require.NoError(t, err)
			require.Equal(t, !listedAgain, reader.Footer().ExactAs(merged.ID))
			n.requireAllRows()
		})
	}
}
