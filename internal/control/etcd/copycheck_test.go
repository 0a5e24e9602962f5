package etcd

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/corvane-telemetry/stemma/internal/control"
)

func TestALeaderFindsDamageThatOnlyALearnerWouldMeet(t *testing.T) {
	const keyAt = 4 // in a leaf's element, as a distance from that
	for name, flip := range map[string]func(branch, leaf []byte){
		"nothing": nil,
		"the key of a superseded revision": func(_, leaf []byte) {
			leaf[pageHeaderBytes+int(binary.NativeEndian.Uint32(leaf[pageHeaderBytes+keyAt:]))+4] ^= 1
		},
		"a key in a branch": func(branch, _ []byte) {
			second := branch[pageHeaderBytes+elementBytes:]
			second[binary.NativeEndian.Uint32(second)+4] ^= 1
		},
		"the length of a page": func(_, leaf []byte) { leaf[pageOverflowAt+1] ^= 1 },
		"the number of a page": func(_, leaf []byte) { leaf[1] ^= 1 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, dir := alone(t)
			defer m.stop()
			for _, value := range [][]byte{make([]byte, 500), nil} {
				var entries []control.Entry
				for i := range 100 {
					entries = append(entries, control.Entry{Key: fmt.Sprint("shard/", i), Value: value})
				}
				require.NoError(t, m.commit(t.Context(), control.Entry{Key: "head"}, entries))
			}
			if flip != nil {
				flipPages(t, m, datadir.ToBackendFileName(filepath.Join(dir, currentDir)), flip)
			}
			err := m.checkCopy()
			require.Equal(t, flip != nil, err != nil, err)
			require.Equal(t, flip != nil, m.damaged.Load())
		})
	}
}

// flipPages changes the root of a running member's revisions, or its second leaf.
func flipPages(t *testing.T, m *member, path string, flip func(branch, leaf []byte)) {
	copied := filepath.Join(t.TempDir(), "db")
	require.NoError(t, m.writeCopy(copied))
	require.NoError(t, viewDatabase(copied, func(tx *bbolt.Tx, pages *pageSet) error {
		page := func(id uint64) []byte { return pages.file[int(id)*pages.pageBytes:][:pages.pageBytes] }
		root := uint64(tx.Bucket(schema.Key.Name()).Root())
		leaf := binary.NativeEndian.Uint64(page(root)[pageHeaderBytes+elementBytes+childAt:])
		flip(page(root), page(leaf))
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		for _, id := range []uint64{root, leaf} {
			_, err := file.WriteAt(page(id), int64(int(id)*pages.pageBytes))
			require.NoError(t, err)
		}
		return file.Close()
	}))
}
