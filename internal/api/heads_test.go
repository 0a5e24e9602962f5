package api_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/api/prom"
)

// serve serves a handler as a node does, and returns the address and its listener.
func serve(t *testing.T, handler http.Handler) (string, net.Listener) {
	server := httptest.NewUnstartedServer(handler)
	server.Listener = api.LimitHeads(server.Listener)
	server.Config.ConnContext, server.Config.ConnState, server.Config.MaxHeaderBytes = prom.ConnContext, api.ConnState, api.MaxHeadBytes
	go func() { _ = server.Config.Serve(server.Listener) }()
	t.Cleanup(func() { _ = server.Config.Close() })
	return server.Listener.Addr().String(), server.Listener
}

func dial(t *testing.T, address string) net.Conn {
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	return conn
}

func readReply(t *testing.T, replies *bufio.Reader) (status int, text string) {
	reply, err := http.ReadResponse(replies, nil)
	require.NoError(t, err)
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	require.NoError(t, err)
	require.Less(t, len(reply.Header.Get("Location")), 3500, "nginx takes headers of up to 4 KiB")
	return reply.StatusCode, string(body)
}

func TestOnlyOneVeryLongHeadIsHeldBeforeItsRequestIsLetIn(t *testing.T) {
	address, listener := serve(t, newFront(api.Config{}).handler)
	long := "GET /api/v1/query?query=" + strings.Repeat("a", 1<<20) + " HTTP/1.1\r\nHost: n\r\n"
	// The first never ends its head.
	holder, waiter, short := dial(t, address), dial(t, address), dial(t, address)
	_, err := io.WriteString(holder, "GET /"+strings.Repeat("a", 1<<20))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return api.HoldsVeryLongHead(listener) }, time.Minute, time.Millisecond)
	go func() { _, _ = io.WriteString(waiter, long+"\r\n") }()
	_, err = io.WriteString(short, "GET /-/ready?"+strings.Repeat("a", prom.MaxRequestBytes)+" HTTP/1.1\r\nHost: n\r\n\r\n")
	require.NoError(t, err)
	status, _ := readReply(t, bufio.NewReader(short))
	require.Equal(t, http.StatusOK, status)

	require.NoError(t, waiter.SetReadDeadline(time.Now().Add(200*time.Millisecond)))
	_, err = waiter.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, holder.Close())
	require.NoError(t, waiter.SetReadDeadline(time.Now().Add(time.Minute)))
	replies := bufio.NewReader(waiter)
	status, text := readReply(t, replies)
	require.Equal(t, http.StatusRequestEntityTooLarge, status, text)
	require.NoError(t, waiter.SetReadDeadline(time.Now().Add(10*time.Second)))
	_, err = replies.ReadByte()
	require.ErrorIs(t, err, io.EOF, "an idle connection would keep the URL")
}

// Each would keep the one place for a second if the node waited for its body, and the last would be closed unanswered.
func TestRefusedLongHeadsWithSlowBodiesAreAllAnswered(t *testing.T) {
	address, _ := serve(t, newFront(api.Config{}).handler)
	var senders []net.Conn
	for range 100 {
		conn := dial(t, address)
		senders = append(senders, conn)
		go fmt.Fprintf(conn, "POST /api/v1/import HTTP/1.1\r\nHost: n\r\nPad: %s\r\nContent-Length: 9000000\r\n\r\n ", strings.Repeat("a", 400_000))
	}
	for _, conn := range senders {
		status, text := readReply(t, bufio.NewReader(conn))
		require.Equal(t, http.StatusRequestHeaderFieldsTooLarge, status, text)
	}
}

func TestNoReplyLooksLikeABrokenNodeToAProxy(t *testing.T) {
	address, _ := serve(t, newFront(api.Config{}).handler)
	conn := dial(t, address)
	replies, long := bufio.NewReader(conn), "?"+strings.Repeat("a", 5000)
	for _, c := range []struct {
		target, header string
		status         int
	}{
		{"//api/v1/write", "", http.StatusTemporaryRedirect},
		{"//" + strings.Repeat("\xff", 510), "", http.StatusTemporaryRedirect},
		{"//" + strings.Repeat("\xff", 1000), "", http.StatusNotFound},
		{"//api/v1/query" + long, "", http.StatusNotFound},
		{"/api/./v1/query" + long, "", http.StatusNotFound},
		{"//" + long, "", http.StatusNotFound},
		{"/api/v1" + long, "", http.StatusNotFound},
		{"/admin" + long, "", http.StatusNotFound},
		{"/nothing", "", http.StatusNotFound},
		{"/-/ready", "", http.StatusMethodNotAllowed},
		{"/api/v1/write", strings.Repeat("a:\r\n", 10_000), http.StatusRequestHeaderFieldsTooLarge},
	} {
		const size = 8 << 20
		_, err := fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: n\r\n%sContent-Length: %d\r\n\r\n%s", c.target, c.header, size, make([]byte, size))
		require.NoError(t, err, "%.30s", c.target)
		status, _ := readReply(t, replies)
		require.Equal(t, c.status, status, "%.30s", c.target)
	}
}

func TestASenderOfFarTooMuchCanReadItsRefusalLate(t *testing.T) {
	address, _ := serve(t, newFront(api.Config{}).handler)
	conn, mebibyte := dial(t, address), make([]byte, 1<<20)
	_, err := fmt.Fprintf(conn, "POST /api/v1/write HTTP/1.1\r\nHost: n\r\nContent-Length: %d\r\n\r\n", 10*api.MaxBodyBytes)
	for range 32 { // more than the buffers take
		require.NoError(t, err)
		_, err = conn.Write(mebibyte)
	}
	status, text := readReply(t, bufio.NewReader(conn))
	require.Equal(t, http.StatusRequestEntityTooLarge, status, text)
}

// Like a proxy, the client sends all of a request before it reads. The server refuses these before any handler runs.
func TestAMalformedHeadIsRefusedWithoutAReset(t *testing.T) {
	address, _ := serve(t, newFront(api.Config{}).handler)
	for _, headers := range []string{"Host: a b\r\n", "Host: n\r\nX: \x01\r\n", "Host: n\r\nX(: a\r\n", ""} {
		const size = 16 << 20
		for _, conn := range []net.Conn{dial(t, address), dialAndUse(t, address)} {
			_, err := fmt.Fprintf(conn, "POST /api/v1/write HTTP/1.1\r\n%sContent-Length: %d\r\n\r\n%s", headers, size, make([]byte, size))
			require.NoError(t, err, "%q", headers)
			status, text := readReply(t, bufio.NewReader(conn))
			require.Equal(t, http.StatusBadRequest, status, text)
		}
	}
}

// dialAndUse returns a connection that has served a request.
func dialAndUse(t *testing.T, address string) net.Conn {
	conn := dial(t, address)
	_, err := io.WriteString(conn, "GET /-/ready HTTP/1.1\r\nHost: n\r\n\r\n")
	require.NoError(t, err)
	readReply(t, bufio.NewReader(conn))
	return conn
}
