package disk_test

import (
	"path/filepath"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// failSyncs has the kernel answer this goroutine's fsync and fdatasync with EIO. The filter
// binds only the goroutine's thread, which ends with it because it is never unlocked.
func failSyncs(t *testing.T) {
	runtime.LockOSThread()
	const jumpIfEqual = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the call's number
		{Code: jumpIfEqual, K: unix.SYS_FSYNC, Jt: 2},
		{Code: jumpIfEqual, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EIO)},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	require.NoError(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	_, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(&program)))
	require.Zero(t, errno)
}

// Every other test of durability runs on the simulated disk, and would pass if the real one never synced.
func TestEverySyncReachesTheKernelAndReportsItsFailure(t *testing.T) {
	path := t.TempDir()
	dir, err := disk.OpenDir(path)
	require.NoError(t, err)
	created, err := dir.Create("a")
	require.NoError(t, err)
	defer created.Close()
	opened, err := dir.Open("a")
	require.NoError(t, err)
	defer opened.Close()

	for name, sync := range map[string]func() error{
		"a new file":  created.Sync,
		"an old file": opened.Sync,
		"a bulk file": disk.Bulk(t.Context(), created).Sync,
		"a directory": dir.Sync,
		"the parent of a new directory": func() error {
			_, err := disk.OpenDir(filepath.Join(path, "new"))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			failSyncs(t)
			require.ErrorIs(t, sync(), unix.EIO)
		})
	}
}
