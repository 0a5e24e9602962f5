package etcd

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/corvane-telemetry/stemma/internal/control"
)

// alone returns a whole member of a cluster of one, and its directory.
func alone(t *testing.T) (*member, string) {
	cfg := Config{Dir: t.TempDir(), Addr: "control", Listen: "127.0.0.1:0", Advertise: "127.0.0.1:0"}
	m, err := found(cfg, &copyOnDisk{})
	require.NoError(t, err)
	for !m.whole() {
		m.advance(t.Context(), 1)
		time.Sleep(busyPoll)
	}
	return m, cfg.Dir
}

func TestAPageThatIsItsOwnChildIsDamage(t *testing.T) {
	m, dir := alone(t)
	var entries []control.Entry
	for i := range 100 {
		entries = append(entries, control.Entry{Key: fmt.Sprint("shard/", i), Value: make([]byte, 1000)})
	}
	require.NoError(t, m.commit(t.Context(), control.Entry{Key: "head"}, entries))
	m.stop()
	path := datadir.ToBackendFileName(filepath.Join(dir, currentDir))
	require.NoError(t, readDatabase(path, control.NewMemoryKV()))

	db, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true})
	require.NoError(t, err)
	tx, err := db.Begin(false)
	require.NoError(t, err)
	root, pageBytes := int(tx.Bucket(schema.Key.Name()).Root()), db.Info().PageSize
	require.NoError(t, tx.Rollback())
	require.NoError(t, db.Close())
	file, err := os.ReadFile(path)
	require.NoError(t, err)
	binary.NativeEndian.PutUint64(file[root*pageBytes+pageHeaderBytes+childAt:], uint64(root))
	require.NoError(t, os.WriteFile(path, file, 0o600))

	require.ErrorContains(t, readDatabase(path, control.NewMemoryKV()), "two parents")
}

func TestALaterReleasesRecordsAreLeftAsTheyAre(t *testing.T) {
	m, dir := alone(t)
	value := []byte("STMC\xff\xa0")
	value = binary.LittleEndian.AppendUint64(value, xxh3.HashSeed(value, xxh3.HashString("a new key")))
	require.NoError(t, m.commit(t.Context(), control.Entry{Key: "head"}, []control.Entry{{Key: "a new key", Value: value}}))
	m.stop()

	_, err := keepBest(dir, slog.New(slog.DiscardHandler))
	require.ErrorIs(t, err, control.ErrLaterVersion)
	require.DirExists(t, filepath.Join(dir, currentDir))
}

func TestARunningMemberWithADamagedCopyLeaves(t *testing.T) {
	m, dir := alone(t)
	defer m.stop()
	require.NoError(t, m.commit(t.Context(), control.Entry{Key: "head"}, []control.Entry{{Key: "head", Value: []byte("rot")}}))
	earlier := filepath.Join(dir, keptDir)
	require.NoError(t, os.Mkdir(earlier, 0o700))
	s := &Store{cfg: Config{Dir: dir, Peers: []string{"control"}, Log: slog.New(slog.DiscardHandler)}}
	s.member.Store(m)

	require.Contains(t, s.attend(t.Context(), m), "damaged")
	require.DirExists(t, earlier)
}

// 0.2.0 and 0.3.0 stop, and change nothing, on any errno but ENOENT from the database of the copy that they keep.
func TestEarlierReleasesCannotOpenADirectoryThatThisOneHasUsed(t *testing.T) {
	dir := t.TempDir()
	theirs := filepath.Join(dir, "etcd-kept")
	require.NoError(t, os.MkdirAll(filepath.Join(theirs, "member"), 0o700))
	for range 2 {
		require.NoError(t, barEarlierReleases(dir))
		_, err := os.ReadFile(datadir.ToBackendFileName(theirs))
		require.ErrorIs(t, err, syscall.ENOTDIR)
		require.DirExists(t, filepath.Join(dir, keptDir, "member"), "the copy that they had kept")
	}
}
