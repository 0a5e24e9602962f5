package outbound_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/corvane-telemetry/stemma/internal/sys/outbound"
)

// TestMain gives every name the addresses 127.0.0.2 and 127.0.0.1, in that order.
func TestMain(m *testing.M) {
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go answerLookUp(server)
		return client, nil
	}}
	os.Exit(m.Run())
}

// answerLookUp answers one DNS question, in the framing of TCP.
func answerLookUp(conn net.Conn) {
	defer conn.Close()
	const header, typeA = 12, 1
	asked := make([]byte, 1024)
	if _, err := conn.Read(asked); err != nil {
		return
	}
	asked = asked[2:]
	question := asked[header : header+bytes.IndexByte(asked[header:], 0)+5]
	reply := slices.Concat(asked[:2], []byte{0x85, 0x80, 0, 1, 0, 0, 0, 0, 0, 0}, question)
	if question[len(question)-3] == typeA {
		for _, last := range []byte{2, 1} {
			reply[7]++ // the count of answers
			reply = append(reply, 0xc0, header, 0, typeA, 0, 1, 0, 0, 0, 60, 0, 4, 127, 0, 0, last)
		}
	}
	_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...)) // the look-up reports a failure
}

func TestAnUploadPassesOverASilentAddress(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }))
	defer server.Close()
	_, port, err := net.SplitHostPort(server.Listener.Addr().String())
	require.NoError(t, err)
	deaf := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		// Packets leave with a TTL of 64, so this drops them all.
		return socket.Control(func(fd uintptr) { assert.NoError(t, unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MINTTL, 255)) })
	}}
	deaf.SetMultipathTCP(false)
	silent, err := deaf.Listen(t.Context(), "tcp4", "127.0.0.2:"+port)
	require.NoError(t, err)
	defer silent.Close()

	client := http.Client{Transport: outbound.Watched(&http.Transport{}), Timeout: 30 * time.Second}
	reply, err := client.Post("http://two.test.:"+port, "", bytes.NewReader(make([]byte, 1<<20)))
	require.NoError(t, err)
	require.NoError(t, reply.Body.Close())
}

func TestAHandshakeWithAFrozenServerEnds(t *testing.T) {
	t.Parallel()
	frozen, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer frozen.Close()
	client := http.Client{Transport: outbound.Watched(&http.Transport{}), Timeout: time.Second}
	_, err = client.Get("https://" + frozen.Addr().String()) //nolint:bodyclose // it fails
	require.Error(t, err)

	conn, err := frozen.Accept()
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(3*outbound.DeadAfter)))
	_, err = io.Copy(io.Discard, conn)
	require.NoError(t, err, "the connection is still open")
}
