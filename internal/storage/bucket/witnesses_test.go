package bucket_test

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simsched"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestReadsFailAtOnceOnlyWhileNoPartIsAnsweredFor(t *testing.T) {
	require.NoError(t, simsched.New(1).Run(func(p *simsched.Process) {
		ctx, stop := context.WithCancel(context.Background())
		defer stop()
		server, bad := simdisk.New(1), []string{"a", "b", "c"}
		for _, name := range []string{"a", "b", "c", "d", "e", "label"} {
			server.Put("", name, []byte{1})
		}
		server.SetHook(func(op simdisk.Op) error {
			if op.Kind == simdisk.Read && slices.Contains(bad, op.Name) {
				return errors.New("internal server error")
			}
			return nil
		})
		b := bucket.NewBreaker(bucket.InDir(server.Dir(p, "")), "label", p, slog.New(slog.DiscardHandler))
		p.Go(func() { b.Watch(ctx) })
		read := func(name string) error {
			object, err := b.Open(ctx, name)
			require.NoError(t, err)
			_, err = object.ReadAt(make([]byte, 1), 0)
			sched.Sleep(ctx, p, 10*time.Second)
			return err
		}

		require.NoError(t, read("d"))
		for _, name := range bad {
			require.True(t, disk.Unreadable(read(name)), "another object was read in its place")
			require.NoError(t, b.Away(), "some bad objects speak for all")
		}

		bad = append(bad, "d")
		err := read("d")
		require.Error(t, err)
		require.False(t, disk.Unreadable(err), "no object could be read")
		require.ErrorIs(t, b.Away(), bucket.ErrAway)
		require.NoError(t, read("label"))
		require.ErrorIs(t, read("e"), bucket.ErrAway)
		require.NoError(t, read("e"), "an object that was asked for is not probed")

		bad = append(bad, "e")
		require.Error(t, read("e"))
		require.ErrorIs(t, b.Away(), bucket.ErrAway)
		upload, err := b.Create(ctx, "new")
		require.NoError(t, err)
		_, err = upload.Write([]byte{1})
		require.NoError(t, errors.Join(err, upload.Commit()))
		sched.Sleep(ctx, p, 10*time.Second)
		require.NoError(t, read("new"))
	}))
}

func TestObjectsAreBlamedThoughTheFirstThatAreListedFail(t *testing.T) {
	server := simdisk.New(1)
	for _, name := range []string{"a", "b", "c", "d"} {
		server.Put("", name, []byte{1})
	}
	server.SetHook(func(op simdisk.Op) error {
		if op.Kind == simdisk.Read && op.Name != "c" {
			return errors.New("internal server error")
		}
		return nil
	})
	b := bucket.NewBreaker(bucket.InDir(server.Dir(sched.Real, "")), "label", sched.Real, slog.New(slog.DiscardHandler))
	require.Len(t, list(t, b), 4)
	_, err := get(t, b, "a", 0, 1)
	require.True(t, bucket.Refused(err), err)
}
