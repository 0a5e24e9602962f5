package test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

func TestAFollowerRejoinsALeaderWhoseDatabaseHasAFlippedBit(t *testing.T) {
	port, release, err := harness.ReservePorts(3)
	require.NoError(t, err)
	t.Cleanup(release)
	addr := func(i int) string { return fmt.Sprint("127.0.0.1:", port+i) }
	f := startWatched(t, addr)
	for i := range 450 { // with so much history, a joiner is sent the database
		f.must(harness.Await(f.ctx, "a throttle", 100*time.Millisecond, func(ctx context.Context) error {
			_, err := f.peers[0].Admin.Throttle(ctx, int64(1<<30+i))
			return err
		}))
	}
	time.Sleep(time.Second) // for etcd to write it
	leader := max(slices.IndexFunc([]string{addr(0), addr(1), addr(2)}, f.activeAt), 0)

	// Each revision of the record "head" follows its key of 17 bytes. Freed pages may have copies.
	path := filepath.Join(f.Control[leader].Dir, "etcd/member/snap/db")
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	f.must(err)
	defer file.Close()
	database, err := io.ReadAll(file)
	f.must(err)
	const keyBytes = 17
	revisions := regexp.MustCompile(`\n\x04head`).FindAllIndex(database, -1)
	require.NotEmpty(t, revisions)
	key := func(revision []int) []byte { return database[revision[0]-keyBytes : revision[0]] }
	slices.SortFunc(revisions, func(a, b []int) int { return bytes.Compare(key(a), key(b)) })
	for _, revision := range revisions {
		if bytes.Equal(key(revision), key(revisions[len(revisions)/2])) {
			_, err := file.WriteAt([]byte{key(revision)[4] ^ 1}, int64(revision[0]-keyBytes+4))
			f.must(err)
		}
	}

	follower := (leader + 1) % len(f.Control)
	f.must(f.Control[follower].Stop(f.ctx))
	f.must(f.Control[follower].Start())
	require.NoError(t, f.Control[follower].Watch(f.ctx, func(ctx context.Context) error {
		return harness.Await(ctx, "the follower", 100*time.Millisecond, func(ctx context.Context) error {
			return adminapi.NewClient("http://"+addr(follower), "", nil).Request(ctx, http.MethodGet, "/-/ready")
		})
	}), "the follower crashes as it rejoins")
}
