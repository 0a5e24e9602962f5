package disk

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestALoadThatHangsHoldsUpNoOther(t *testing.T) {
	const hangingBytes = 7
	path, hanging, wake := t.TempDir(), make(chan struct{}), make(chan struct{})
	defer func() { sendfile = unix.Sendfile }()
	sendfile = func(to, from int, offset *int64, count int) (int, error) {
		if count == hangingBytes {
			close(hanging)
			<-wake
		}
		return unix.Sendfile(to, from, offset, count)
	}
	load := func(name string, size int64) <-chan error {
		require.NoError(t, os.WriteFile(filepath.Join(path, name), make([]byte, size), 0o600))
		file, err := osDir(path).Open(name)
		require.NoError(t, err)
		t.Cleanup(func() { _ = file.Close() })
		done := make(chan error, 1)
		go func() { done <- SenderOf(file).Load(0, size) }()
		return done
	}
	hung := load("hung", hangingBytes)
	<-hanging
	select {
	case err := <-load("healthy", 100):
		require.NoError(t, err)
	case <-time.After(Patience):
		t.Error("the healthy file waits for the hung one")
	}
	close(wake)
	require.NoError(t, <-hung)
}
