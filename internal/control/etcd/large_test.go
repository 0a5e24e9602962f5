package etcd

import (
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/corvane-telemetry/stemma/internal/control"
)

// etcd's limits of 128 operations and 1.5 MiB would not let a large fleet form, or be rebuilt.
func TestOneTransactionTakesEveryRecordOfALargeFleet(t *testing.T) {
	m, dir := alone(t)
	defer m.stop()
	entries := make([]control.Entry, 50_000)
	for i := range entries {
		entries[i] = control.Entry{Key: fmt.Sprintf("shard/%05d", i), Value: make([]byte, 200)}
	}
	// On a busy machine etcd stops waiting for the transaction, but still applies it.
	if err := m.commit(t.Context(), control.Entry{Key: "head"}, entries); !errors.Is(err, etcderrors.ErrTimeout) {
		require.NoError(t, err)
	}
	var loaded []control.Entry
	require.Eventually(t, func() bool {
		var err error
		loaded, err = m.load(t.Context())
		return err == nil && len(loaded) > 0
	}, 2*time.Minute, busyPoll)
	require.True(t, reflect.DeepEqual(entries, loaded))

	replayed := control.NewMemoryKV() // the transaction is longer than a segment of etcd's log
	require.NoError(t, replayLog(datadir.ToWALDir(filepath.Join(dir, currentDir)), replayed))
	loaded, _ = replayed.Load(t.Context())
	require.Len(t, loaded, len(entries)+1) // and seededKey
}
