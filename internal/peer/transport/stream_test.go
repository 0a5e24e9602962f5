package transport_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/peer/transport"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// fileStream is the start of a file.
type fileStream struct {
	from   disk.Sender
	size   int64
	closed chan struct{}
}

func (s fileStream) Size() int64 { return s.size }
func (s fileStream) Close()      { s.closed <- struct{}{} }

func (s fileStream) Send(w io.Writer) error {
	_, err := s.from.Send(w, 0, s.size)
	return err
}

func TestAReplyIsSentFromAFile(t *testing.T) {
	dir, err := disk.OpenDir(t.TempDir())
	require.NoError(t, err)
	file, err := dir.Create("file")
	require.NoError(t, err)
	defer file.Close()
	const skipped = 1001
	all := make([]byte, 20<<20) // more than a socket holds
	_, _ = rand.Read(all)
	_, err = file.WriteAt(all, 0)
	require.NoError(t, err)
	sender, size := disk.SenderOf(disk.Section(file, skipped, int64(len(all)))), int64(len(all)-skipped)
	require.NoError(t, sender.Load(0, size))
	require.ErrorIs(t, sender.Load(0, size+1), io.EOF)

	for name, cfg := range map[string]transport.Config{"plain": {}, "TLS": {TLS: newTLS(t)}} {
		t.Run(name, func(t *testing.T) {
			closed := make(chan struct{}, 8)
			addr := serve(t, cfg, func(_ context.Context, _ string, req rpc.Message) rpc.Message {
				return rpc.Message{Head: []byte("head"), Stream: fileStream{sender, size + int64(len(req.Head)), closed}}
			})
			c := client(t, cfg)
			_, err := c.Call(t.Context(), addr, "read", rpc.Message{Head: []byte("more")})
			require.Error(t, err, "a stream that ends early must not pass for whole")
			<-closed
			reply, err := c.Call(t.Context(), addr, "read", rpc.Message{})
			require.NoError(t, err)
			require.True(t, bytes.Equal(all[skipped:], reply.Body))
			<-closed
		})
	}
}
