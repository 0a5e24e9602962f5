package transport

import (
	"bytes"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/rpc"
)

func FuzzReadFrame(f *testing.F) {
	var seed bytes.Buffer
	require.NoError(f, frame{"c/m", rpc.Message{Head: []byte("head"), Body: []byte("body")}}.write(&seed))
	f.Add(seed.Bytes())
	f.Add([]byte("GET / HTTP/1.1\r\n\r\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if got, err := readFrame(bytes.NewReader(data)); err == nil {
			var again bytes.Buffer
			require.NoError(t, got.write(&again))
			require.Equal(t, data[:again.Len()], again.Bytes())
		}
	})
}

type closable struct {
	net.Conn
	closed bool
}

func (c *closable) Close() error {
	c.closed = true
	return nil
}

func TestPoolClosesTheLongestUnused(t *testing.T) {
	p := newPool(1)
	conns := make([]closable, maxIdleConns+2)
	peers := []*peer{p.peer("a"), p.peer("b")}
	for i := range conns {
		p.put(peers[i%2], &conns[i])
	}
	require.Equal(t, []bool{true, true, false}, []bool{conns[0].closed, conns[1].closed, conns[2].closed})
	require.Same(t, &conns[len(conns)-2], p.take(peers[0]))
	p.expire(0)
	require.False(t, conns[len(conns)-2].closed, "it is in use")
	require.True(t, conns[len(conns)-1].closed)
	require.Nil(t, p.take(peers[1]))
}
