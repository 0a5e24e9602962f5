package etcd

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// The member runs in a child process, which etcd would end. It commits more than its volume can take.
func TestAMemberThatCannotWriteToAFullDiskHasItsProcessRestarted(t *testing.T) {
	const volumeVariable, restarted = "FULL_VOLUME", 42
	if volume := os.Getenv(volumeVariable); volume != "" {
		port, _, err := harness.ReservePorts(1)
		require.NoError(t, err)
		addr := fmt.Sprint("127.0.0.1:", port)
		s, err := New(Config{
			Dir: filepath.Join(volume, "control"), Peers: []string{addr}, Addr: addr, Listen: addr, Advertise: addr,
			Endpoint: rpc.NewEndpoint(sched.Real, nil, "cluster", wire.Name), Log: slog.Default(), Restart: func() { os.Exit(restarted) },
		})
		require.NoError(t, err)
		go func() { _ = s.Run(t.Context()) }()
		require.Eventually(t, func() bool { return s.Ready() == nil }, time.Minute, busyPoll)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for i := 0; ctx.Err() == nil; i++ {
			_ = s.Commit(ctx, control.Entry{Key: "absent"}, []control.Entry{{Key: fmt.Sprint("~z", i), Value: make([]byte, 1<<20)}})
		}
		return
	}
	volume := t.TempDir()
	if err := unix.Mount("control", volume, "tmpfs", 0, "size=48m"); err != nil {
		t.Skip("this process cannot mount a file system:", err)
	}
	defer func() { require.NoError(t, unix.Unmount(volume, unix.MNT_DETACH)) }()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), volumeVariable+"="+volume)
	out, _ := child.CombinedOutput()
	require.Equal(t, restarted, child.ProcessState.ExitCode(), "%s", out)
}
