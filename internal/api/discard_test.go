package api_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// Like a proxy, the client sends all of a request before it reads, and then sends another.
func TestARefusedWriteLeavesItsConnectionUsable(t *testing.T) {
	f := limitedFront(t, "default: {rows_per_second: 1, burst_rows: 1}")
	requireReply(t, f.write(v1(t, many("up", 1000)...)), http.StatusNoContent)
	server := httptest.NewServer(f.handler)
	defer server.Close()
	conn, err := net.Dial("tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	replies := bufio.NewReader(conn)
	for _, c := range []struct {
		header        string
		bytes, status int
	}{
		{"X-Scope-OrgID: default", 8 << 20, http.StatusTooManyRequests},
		{"X-Scope-OrgID: a|b", 8 << 20, http.StatusBadRequest},
		{"Content-Type: text/html", 8 << 20, http.StatusUnsupportedMediaType},
		{"X-Scope-OrgID: other", api.MaxBodyBytes + 1, http.StatusRequestEntityTooLarge},
		{"X-Scope-OrgID: default", 1, http.StatusTooManyRequests},
	} {
		_, err := fmt.Fprintf(conn, "POST /api/v1/write HTTP/1.1\r\nHost: n\r\n%s\r\nContent-Length: %d\r\n\r\n%s", c.header, c.bytes, make([]byte, c.bytes))
		require.NoError(t, err)
		reply, err := http.ReadResponse(replies, nil)
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, reply.Body)
		require.NoError(t, err)
		require.NoError(t, reply.Body.Close())
		require.Equal(t, c.status, reply.StatusCode)
	}
}

func TestSeveralFloodsLeaveMemoryForAnotherTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFront(api.Config{WriteMemoryBytes: 16 << 20})
		slowDisk := make(chan struct{})
		defer close(slowDisk)
		f.before = func(b *rows.Batch) error {
			if b.Series[0].Tenant() != "neighbour" {
				<-slowDisk
			}
			return nil
		}
		body := v1(t, many("up", 2000)...)
		for i := range 300 {
			go f.write(body, "X-Scope-OrgID", fmt.Sprint("flood", i%3))
			synctest.Wait()
		}
		requireReply(t, f.write(body, "X-Scope-OrgID", "neighbour"), http.StatusNoContent)
	})
}
