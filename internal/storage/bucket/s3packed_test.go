package bucket_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// inMemory serves as much of S3 as a bucket uses.
func inMemory(objects map[string][]byte) http.HandlerFunc {
	var mu sync.Mutex
	return func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		key := strings.TrimPrefix(r.URL.Path, "/bucket/")
		switch data, ok := objects[key]; {
		case r.URL.Query().Has("list-type"):
			fmt.Fprint(w, "<ListBucketResult><IsTruncated>false</IsTruncated>")
			for _, key := range slices.Sorted(maps.Keys(objects)) {
				if strings.HasPrefix(key, r.URL.Query().Get("prefix")) {
					fmt.Fprintf(w, "<Contents><Key>%s</Key><Size>%d</Size></Contents>", key, len(objects[key]))
				}
			}
			fmt.Fprint(w, "</ListBucketResult>")
		case r.Method == http.MethodPut:
			objects[key], _ = io.ReadAll(r.Body)
			w.Header().Set("ETag", `"1"`)
		case r.Method == http.MethodDelete:
			delete(objects, key)
			w.WriteHeader(http.StatusNoContent)
		case ok:
			http.ServeContent(w, r, "", time.Unix(1e9, 0), bytes.NewReader(data))
		default:
			w.WriteHeader(http.StatusNotFound)
		}
	}
}

func TestPacksOnS3(t *testing.T) {
	server := inMemory(map[string][]byte{})
	checkPacks(t, func() bucket.Bucket { return scripted(t, "", server) })
}

// checkPacks tests a pack that is copied into an empty bucket, which each call of open opens anew.
func checkPacks(t *testing.T, open func() bucket.Bucket) {
	table, b := pack.Table{ID: 0xc0}, open()
	members := []pack.Member{{Day: 1, ID: 0xc0, Size: 3}, {Day: 1, ID: 0xc1, Offset: 3, Size: 3}, {Day: 1, ID: 0xc2, Offset: 6, Size: 4}}
	var entries []disk.Entry
	for _, m := range members {
		table.Add(m)
		entries = append(entries, disk.Entry{Name: m.Name(), Size: m.Size})
	}
	require.NoError(t, put(t, b, table.ID.Name(), append([]byte(content), table.Tail()...)))
	requirePart := func(b bucket.Bucket, m pack.Member, want string) {
		got, err := get(t, b, m.Name(), 1, 10)
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, want, string(got))
	}
	requirePart(b, members[1], "45") // before any listing
	require.Equal(t, entries, list(t, b))
	requirePart(b, members[1], "45")

	require.NoError(t, put(t, b, members[2].Name(), []byte("good")))
	require.Equal(t, entries, list(t, b))
	requirePart(b, members[2], "ood")

	stale := open()
	list(t, stale)
	require.NoError(t, b.Delete(anyBytes(t), members[0].Name()))
	for _, b := range []bucket.Bucket{stale, b} {
		requirePart(b, members[1], "45")
		requirePart(b, members[2], "ood")
		_, err := get(t, b, members[0].Name(), 0, 1)
		require.ErrorIs(t, err, fs.ErrNotExist)
		require.Equal(t, entries[1:], list(t, b))
	}
}

func TestAPackOnS3WithNoTableIsNotEmpty(t *testing.T) {
	b, name := scripted(t, "", inMemory(map[string][]byte{})), pack.ID(0xc0).Name()
	require.NoError(t, put(t, b, name, []byte(content)))
	entries := list(t, b)
	require.Len(t, entries, 1)
	require.ErrorIs(t, entries[0].Err, pack.ErrDamaged)
}

func TestAPackThatS3FailsKeepsNoOtherObjectFromUse(t *testing.T) {
	table, member := pack.Table{ID: 0xc0}, pack.Member{Day: 1, ID: 0xc0, Size: 3}
	table.Add(member)
	server := inMemory(map[string][]byte{
		"prefix/n0/" + table.ID.Name(): append([]byte(content), table.Tail()...), "prefix/n0/other": []byte(content),
	})
	var mended atomic.Bool
	b := bucket.NewBreaker(scripted(t, "", func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, pack.Suffix) && !mended.Load() {
			w.WriteHeader(http.StatusBadRequest)
		} else {
			server(w, r)
		}
	}), "label", patient{sched.Real}, slog.New(slog.DiscardHandler))
	b.AwayUntilListed()

	entries := list(t, b)
	require.Len(t, entries, 2)
	require.True(t, bucket.Unanswered(entries[0]))
	require.NoError(t, b.Away())
	require.NoError(t, put(t, b, "new", []byte(content)))
	_, err := get(t, b, member.Name(), 0, 1)
	require.True(t, bucket.Refused(err), err)
	require.Error(t, b.Delete(t.Context(), member.Name()), "the part would come back with its pack")

	mended.Store(true)
	require.Contains(t, list(t, b), disk.Entry{Name: member.Name(), Size: member.Size})
	require.NoError(t, b.Delete(t.Context(), member.Name()))
	require.Len(t, list(t, b), 2)
}

// patient waits without a time limit, so that no probe depends on the machine's speed.
type patient struct{ sched.Runtime }

func (p patient) Wait(ctx context.Context, on <-chan struct{}, _ time.Duration) bool {
	return p.Runtime.Wait(ctx, on, sched.Forever)
}

func TestAStaticPageIsNoAnswerToAnyRequest(t *testing.T) {
	b := scripted(t, "", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Del("X-Amz-Request-Id")
		w.Header().Set("ETag", `"5f-1c"`)
		serve(w, r)
	})
	read := func(offset int64) error {
		_, err := get(t, b, "a", offset, 4)
		return err
	}
	for name, request := range map[string]func() error{
		"write":               func() error { return put(t, b, "a", []byte(content)) },
		"delete":              func() error { return b.Delete(t.Context(), "a") },
		"read":                func() error { return read(0) },
		"read beyond its end": func() error { return read(1000) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			err := request()
			require.ErrorContains(t, err, "not from S3")
			require.NotErrorIs(t, err, io.EOF)
			require.False(t, disk.Unreadable(err))
		})
	}
}
