package pack_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/storage/pack"
)

var members = []pack.Member{{Day: 20_000, ID: 0xc0, Size: 3}, {Day: -1, ID: 0xff, Offset: 3, Size: 2}}

func packFile() []byte {
	table := pack.Table{ID: 0xc0}
	for _, m := range members {
		table.Add(m)
	}
	return append([]byte("abcde"), table.Tail()...)
}

func read(file []byte) (*pack.Table, error) {
	return pack.ReadTable(bytes.NewReader(file), int64(len(file)))
}

func TestNoSingleBadByteChangesATable(t *testing.T) {
	for i := range packFile() {
		file := packFile()
		file[i] ^= 0xff
		table, err := read(file)
		require.NoError(t, err)
		require.Equal(t, members, slices.Collect(table.Members()))
	}
}

func TestAPackThatIsCutShortIsDamaged(t *testing.T) {
	file := packFile()
	for size := range file {
		_, err := read(file[:size])
		require.ErrorIs(t, err, pack.ErrDamaged, "size %d", size)
	}
}

func TestLocateFindsAPartInItsPack(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "00000000000000c0.pack")
	require.NoError(t, os.WriteFile(path, packFile(), 0o600))
	at, err := pack.Locate(filepath.Join(dir, members[1].Name()))
	require.NoError(t, err)
	require.Equal(t, pack.Location{Path: path, Offset: 3, Size: 2}, at)
	_, err = pack.Locate(filepath.Join(dir, pack.Member{Day: 20_001, ID: 0xc0}.Name()))
	require.ErrorIs(t, err, os.ErrNotExist)
}

func FuzzReadTable(f *testing.F) {
	f.Add(packFile())
	f.Fuzz(func(t *testing.T, file []byte) {
		if table, err := read(file); err == nil {
			for m := range table.Members() {
				require.LessOrEqual(t, m.Offset+m.Size, int64(len(file)))
			}
		}
	})
}
