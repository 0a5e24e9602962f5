package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestALargeQueryCutsOffNoOtherTenantsExport(t *testing.T) {
	q := admitted(t, 3)
	large, export, small := q[0], q[1], q[2]
	export.owner, small.owner = "exporter", "third"
	require.NoError(t, export.charge(mebibytes(10)))
	require.NoError(t, export.commit(func() {
		t.Error("the export was cut off")
		export.release()
	}))
	require.NoError(t, large.charge(mebibytes(1014)))
	require.ErrorIs(t, small.charge(mebibytes(1)), ErrGaveWay)
}

// Other uses have taken so much of the node's memory that an export has most of what is left for queries.
func TestAnExportIsCutOffOnlyForAQueryThatHasWaitedForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := admitted(t, 2)
		export, asker := q[0], q[1]
		export.owner, export.usage.maxBytes = "exporter", 4<<30
		require.NoError(t, export.charge(mebibytes(900)))
		began := time.Now()
		require.NoError(t, export.commit(func() {
			assert.Equal(t, 5*time.Second, time.Since(began))
			export.release()
		}))
		require.ErrorIs(t, asker.charge(mebibytes(200)), ErrGaveWay)
		asker.requeue()
		asker.beginAttempt()
		require.NoError(t, asker.charge(mebibytes(200)))
		require.True(t, export.IsCutOff())
	})
}
