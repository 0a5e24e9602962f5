package quiet_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/quiet"
)

// pair returns a quiet connection, and the ordinary one at its other end.
func pair(t *testing.T) (net.Conn, *net.TCPConn) {
	quiet.Set(true)
	t.Cleanup(func() { quiet.Set(false) })
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer l.Close()
	near, err := net.Dial("tcp", l.Addr().String())
	require.NoError(t, err)
	far, err := l.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return quiet.Wrap(near), far.(*net.TCPConn)
}

func TestAConnCarriesMoreThanItsSocketHolds(t *testing.T) {
	near, far := pair(t)
	require.NoError(t, near.(*quiet.Conn).SetWriteBuffer(8<<10))
	sent := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	go func() {
		for piece := range slices.Chunk(sent, quiet.MaxBytes-1) {
			n, err := near.Write(piece)
			assert.NoError(t, err)
			assert.Len(t, piece, n)
		}
	}()
	go func() {
		_, err := io.CopyN(far, far, int64(len(sent)))
		assert.NoError(t, err)
		assert.NoError(t, far.Close())
	}()
	var echo bytes.Buffer
	_, err := io.CopyBuffer(struct{ io.Writer }{&echo}, struct{ io.Reader }{near}, make([]byte, 5000))
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, echo.Bytes()))
}

func TestAConnFailsAsAnOrdinaryOneDoes(t *testing.T) {
	near, far := pair(t)
	require.NoError(t, near.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := near.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, near.SetReadDeadline(time.Time{}))
	require.NoError(t, far.SetLinger(0))
	require.NoError(t, far.Close())
	_, err = near.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)
	_, err = near.Write([]byte{1})
	require.ErrorIs(t, err, syscall.EPIPE)

	require.NoError(t, near.Close())
	_, err = near.Write([]byte{1})
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestCommitsSideBySideReachTheirOwnFiles(t *testing.T) {
	for i := range 3 {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			file, err := os.Create(filepath.Join(t.TempDir(), "log"))
			require.NoError(t, err)
			defer file.Close()
			var want []byte
			for n := range 20 {
				before, after := bytes.Repeat([]byte{byte(i), byte(n)}, n+1), []byte("end")
				outcome, made := quiet.Commit{FD: int(file.Fd()), Offset: int64(len(want)), Before: before, After: after}.Do()
				require.True(t, made)
				require.Equal(t, quiet.Outcome{Before: len(before), After: len(after)}, outcome)
				want = slices.Concat(want, before, after)
				runtime.GC() // it would never end if the scheduler waited for a clerk's blocking calls
			}
			got, err := os.ReadFile(file.Name())
			require.NoError(t, err)
			require.Equal(t, want, got)
		})
	}
}
