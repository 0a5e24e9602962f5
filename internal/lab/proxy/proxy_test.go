package proxy

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAProxyDelaysBytesAndKeepsThem(t *testing.T) {
	echo, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer echo.Close()
	go func() {
		if conn, err := echo.Accept(); err == nil {
			defer conn.Close()
			_, _ = io.Copy(conn, conn)
		}
	}()
	const roundTrip = 20 * time.Millisecond
	front, err := New(echo.Addr().String(), Config{Requests: Cap(100e6), Replies: Cap(100e6)})
	require.NoError(t, err)
	defer front.Close()
	front.SetRoundTrip(roundTrip)

	conn, err := net.Dial("tcp", front.Addr())
	require.NoError(t, err)
	defer conn.Close()
	sent, got := make([]byte, 1<<20), make([]byte, 1<<20)
	_, _ = rand.Read(sent)
	began := time.Now()
	go func() { _, _ = conn.Write(sent) }()
	_, err = io.ReadFull(conn, got)
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(began), roundTrip)
	require.True(t, bytes.Equal(sent, got))
}
