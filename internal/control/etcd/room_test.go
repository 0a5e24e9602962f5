package etcd

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

func TestControlStartsOnAFullDiskOrWaitsForRoom(t *testing.T) {
	volume := t.TempDir()
	if err := unix.Mount("control", volume, "tmpfs", 0, "size=96m"); err != nil {
		t.Skip("this process cannot mount a file system:", err)
	}
	defer func() { require.NoError(t, unix.Unmount(volume, unix.MNT_DETACH)) }()
	port, release, err := harness.ReservePorts(1)
	require.NoError(t, err)
	defer release()
	path, addr := filepath.Join(volume, "control"), fmt.Sprint("127.0.0.1:", port)
	dir, err := disk.OpenDir(path)
	require.NoError(t, err)

	run := func(while func(*Store)) {
		s, err := New(Config{
			Dir: path, Peers: []string{addr}, Addr: addr, Listen: addr, Advertise: addr,
			Endpoint: rpc.NewEndpoint(sched.Real, nil, "cluster", wire.Name), Log: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() { ended <- s.Run(ctx) }()
		defer func() { cancel(); require.NoError(t, <-ended) }()
		while(s)
	}
	ready := func(s *Store) {
		require.Eventually(t, func() bool { return s.Ready() == nil && disk.ReserveSize(dir) >= s.room.startBytes() }, time.Minute, busyPoll)
	}
	ballast, err := os.Create(filepath.Join(volume, "ballast"))
	require.NoError(t, err)
	defer ballast.Close()
	fill := func() {
		for chunk, err := make([]byte, 1<<20), error(nil); !disk.Full(err); {
			_, err = ballast.Write(chunk)
		}
	}

	run(ready)
	fill()
	run(func(s *Store) {
		require.Eventually(t, func() bool { return s.Ready() == nil }, time.Minute, busyPoll)
	})

	require.NoError(t, os.RemoveAll(filepath.Join(path, disk.ReserveName)))
	fill()
	run(func(s *Store) {
		require.Never(t, func() bool { return s.member.Load() != nil }, 300*time.Millisecond, busyPoll)
		require.NoError(t, ballast.Truncate(0))
		ready(s)
	})
}
