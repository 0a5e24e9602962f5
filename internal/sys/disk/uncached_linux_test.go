package disk

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The kernel refuses these reads as it would those of 4 KiB on a disk with larger sectors.
func TestADirectReadThatIsRefusedIsMadeThroughTheCache(t *testing.T) {
	dir, err := OpenDir(t.TempDir())
	require.NoError(t, err)
	f, err := dir.Create("file")
	require.NoError(t, err)
	defer f.Close()
	_, err = f.WriteAt([]byte("0123456789"), 0)
	require.NoError(t, err)
	require.NoError(t, f.Sync())
	f = Uncached(f)
	if direct, ok := f.(directFile); ok {
		direct.align = 1
		f = direct
	}
	buf := make([]byte, 3)
	_, err = f.ReadAt(buf, 5)
	require.NoError(t, err)
	require.Equal(t, "567", string(buf))
}
