package salvage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestLabelFilesAndTheirDraftsAreNotCopied(t *testing.T) {
	d := simdisk.New(1)
	for _, name := range []string{"index", labelfile.Name(1, 1), labelfile.Name(1, 2) + wal.TempSuffix} {
		d.Put("data", name, []byte{1})
	}
	uncopied, err := copyFiles(d.Dir(sched.Real, "scratch"), d.Dir(sched.Real, "data"))
	require.NoError(t, err)
	require.Empty(t, uncopied)
	require.Equal(t, []disk.Entry{{Name: "index", Size: 1}}, d.Files("scratch"))
}
