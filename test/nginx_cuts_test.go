//go:build integration

package test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

// By default nginx speaks HTTP/1.0 to a node, and takes any end of a TLS connection for the end of the body.
func TestBehindNginxAnExportOverTLSShowsThatItWasCut(t *testing.T) {
	f := start(t, harness.Config{TLS: true}, oneTenant)
	url, _ := startNginx(f, strings.Replace(plainNginx, "http://stemma;", "https://stemma; proxy_max_temp_file_size 0; client_max_body_size 0;", 1))
	tokens := f.d.Client.Tokens["default"]
	request := func(method, path, token string, body io.Reader) *http.Response {
		r, err := http.NewRequestWithContext(f.ctx, method, url+path, body)
		f.must(err)
		r.Header.Set("Authorization", "Bearer "+token)
		r.Header.Set("Accept-Encoding", "identity")
		reply, err := http.DefaultClient.Do(r)
		f.must(err)
		require.Less(t, reply.StatusCode, http.StatusMultipleChoices)
		return reply
	}
	// The export is far larger than the buffers on the way, so no node can finish it while nobody reads.
	const series = 600
	var lines bytes.Buffer
	for i := range series {
		fmt.Fprintf(&lines, `{"metric":{"__name__":"wide","i":"%d","pad":%q},"values":[1],"timestamps":[%d]}`+"\n",
			i, strings.Repeat("x", 60_000), time.Now().UnixMilli())
	}
	f.must(request(http.MethodPost, "/api/v1/import", tokens.Write, &lines).Body.Close())
	export := func(selector string, meanwhile func()) (lines int, err error) {
		reply := request(http.MethodGet, "/api/v1/export?match[]="+selector, tokens.Read, nil)
		defer reply.Body.Close()
		meanwhile()
		text, err := io.ReadAll(reply.Body)
		return bytes.Count(text, []byte("}\n")), err
	}
	for selector, want := range map[string]int{"wide": series, `wide{i="1"}`: 1, "none": 0} {
		got, err := export(selector, func() {})
		f.must(err)
		require.Equal(t, want, got)
	}
	_, err := export("wide", func() { f.must(harness.Each(f.Nodes, func(n *harness.Node) error { return n.Kill(f.ctx) })) })
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestBehindNginxBadHeadsTakeNoNodeAway(t *testing.T) {
	if *everywhereTLS {
		t.Skip("it speaks plain HTTP")
	}
	f := start(t, harness.Config{}, oneTenant)
	manual, err := os.ReadFile("../deploy/nginx.conf")
	f.must(err)
	url, log := startNginx(f, string(manual))
	const line = "POST /api/v1/write HTTP/1.1\r\n"
	body := make([]byte, 12<<20)
	for _, head := range []string{
		line + "Host: n\r\nX: \x01\r\n",
		line + "Host: n\r\nX: \x7f\r\n",
		line + "Host: n\"\r\n",
		line + "Host: n\r\nTrailer: Content-Length\r\n",
		line + "Host: n\r\n" + strings.Repeat("X: "+strings.Repeat("a", 250_000)+"\r\n", 4),
		line + "Host: n\r\n" + strings.Repeat("X: "+strings.Repeat("a", 100)+"\r\n", 900),
		"POST /api/v1/write HTTP/1.0\r\n",
		"POST /api/v1/write?" + strings.Repeat("%", 270_000) + " HTTP/1.1\r\nHost: n\r\n",
		"POST //" + strings.Repeat("\xff", 1020) + " HTTP/1.1\r\nHost: n\r\n",
		"POST //" + strings.Repeat("\xff", 510) + " HTTP/1.1\r\nHost: n\r\n",
		"POST //?" + strings.Repeat("\xff", 1020) + " HTTP/1.1\r\nHost: n\r\n",
		"POST //" + strings.Repeat("%25", 340) + "\" HTTP/1.1\r\nHost: n\r\n",
		"POST /prometheus/api/v1/%2f%2e/?" + strings.Repeat("a", 5000) + " HTTP/1.1\r\nHost: n\r\n",
		"POST /%70rometheus/api/v1/query?" + strings.Repeat("a", 5000) + " HTTP/1.1\r\nHost: n\r\n",
		"POST /api%2fv1?" + strings.Repeat("a", 5000) + " HTTP/1.1\r\nHost: n\r\n",
		"P-T /api/v1/write HTTP/1.1\r\nHost: n\r\n",
	} {
		for range len(f.Nodes) {
			conn, err := new(net.Dialer).DialContext(f.ctx, "tcp", strings.TrimPrefix(url, "http://"))
			f.must(err)
			_, err = fmt.Fprintf(conn, "%sContent-Length: %d\r\n\r\n%s", head, len(body), body)
			f.must(err)
			reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
			f.must(err)
			_ = reply.Body.Close() // it is unread
			f.must(conn.Close())
			require.Less(t, reply.StatusCode, http.StatusInternalServerError, "%.80q", head)
		}
		complaints, err := os.ReadFile(log)
		f.must(err)
		require.NotContains(t, string(complaints), "upstream", "%.80q", head)
	}
}
