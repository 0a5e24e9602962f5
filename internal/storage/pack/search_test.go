package pack_test

import (
	"bytes"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/storage/part/parttest"
)

// badEnd is a file whose last sector cannot be read.
type badEnd []byte

func (f badEnd) ReadAt(p []byte, at int64) (int, error) {
	if at+int64(len(p)) > int64((len(f)-1)/512*512) {
		return 0, syscall.EIO
	}
	return bytes.NewReader(f).ReadAt(p, at)
}

func TestABadLastSectorCostsNoPart(t *testing.T) {
	for series := 1; series < 100; series += 7 {
		file := parttest.Write(t, parttest.Workload(series, 0, 5), 0)
		table, member := pack.Table{}, pack.Member{Day: parttest.Day, ID: 1, Size: int64(len(file))}
		table.Add(member)
		file = append(file, table.Tail()...)
		found, err := pack.Read(badEnd(file), table.ID, int64(len(file)))
		require.NoError(t, err)
		require.Equal(t, []pack.Member{member}, slices.Collect(found.Members()), "%d series", series)
	}
}
