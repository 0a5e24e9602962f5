//go:build integration

package test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// plainNginx has nothing but nginx's defaults, under which one failure leaves a node out for ten seconds.
const plainNginx = `
upstream stemma { server 127.0.0.1:9400; server 127.0.0.1:9401; server 127.0.0.1:9402; }
server { listen 8480; location / { proxy_pass http://stemma; } }
`

// nginxMain runs a site in one process, with all its files in one directory.
const nginxMain = `
daemon off; master_process off; pid pid; events {}
http {
	access_log off;
	client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
	%s
}`

// inTurns returns the shipped site with an agent's writes going to every node, as those of many agents would.
func inTurns(shipped []byte) string {
	return regexp.MustCompile(`(?m)^ *hash .*$`).ReplaceAllString(string(shipped), "")
}

// startNginx puts a site in front of the fixture's nodes, and returns its URL and the path of its log.
func startNginx(f *fixture, site string) (url, log string) {
	port, release, err := harness.ReservePorts(1)
	f.must(err)
	f.t.Cleanup(release)
	address, dir, urls := fmt.Sprint("127.0.0.1:", port), f.t.TempDir(), harness.URLs(f.Nodes...)
	site = strings.Replace(site, "8480", address, 1) // first, since a node's port may have those digits
	site = regexp.MustCompile(`127\.0\.0\.1:94\d\d`).ReplaceAllStringFunc(site, func(string) (address string) {
		address, urls = urls[0][strings.LastIndex(urls[0], "/")+1:], urls[1:]
		return address
	})
	f.must(os.WriteFile(filepath.Join(dir, "nginx.conf"), fmt.Appendf(nil, nginxMain, site), 0o600))
	log = filepath.Join(dir, "error.log")
	nginx := exec.CommandContext(f.t.Context(), "/usr/sbin/nginx", "-p", dir, "-c", "nginx.conf", "-e", log)
	nginx.Stderr = os.Stderr
	f.must(nginx.Start())
	f.t.Cleanup(func() { _ = nginx.Wait() }) // it is killed
	url = "http://" + address
	f.must(harness.Await(f.ctx, "nginx to start", 20*time.Millisecond, func(ctx context.Context) error {
		_, err := f.d.Client.Get(ctx, url, "default", "status/buildinfo", nil)
		return err
	}))
	return url, log
}

func TestBehindNginx(t *testing.T) {
	if *everywhereTLS {
		t.Skip("it speaks plain HTTP")
	}
	limits := filepath.Join(t.TempDir(), "limits.yml")
	require.NoError(t, os.WriteFile(limits, []byte("tenants: {greedy: {rows_per_second: 1, burst_rows: 1}}"), 0o600))
	f := start(t, harness.Config{NodeFlags: []string{"--limits=" + limits}}, oneTenant)
	manual, err := os.ReadFile("../deploy/nginx.conf")
	f.must(err)
	greedy, err := f.Driver(loadgen.New(loadgen.Config{Lone: "greedy", Series: 1000, Start: time.Now().Add(-time.Hour)}))
	f.must(err)
	f.must(greedy.Advance(f.ctx, len(f.Nodes), loadgen.Plan{Senders: 1})) // which each node has it wait off

	var url string
	var urls []string
	for _, site := range []string{plainNginx, inTurns(manual), string(manual)} {
		var log string
		url, log = startNginx(f, site)
		urls = append(urls, url)
		f.d.Client.Use(url)
		for range 30 {
			refusal := new(loadgen.StatusError)
			require.ErrorAs(t, greedy.Client.Write(f.ctx, url, "greedy", make([]byte, 1_000_000)), &refusal)
			require.Equal(t, http.StatusTooManyRequests, refusal.Code)
		}
		f.write(3)
		complaints, err := os.ReadFile(log)
		f.must(err)
		require.Empty(t, string(complaints))
	}

	// An import and its export are far larger than a write may be, and than the buffers on the way, even compressed.
	const series = 500
	var lines bytes.Buffer
	for i := range series {
		pad := make([]byte, 30_000)
		_, _ = rand.Read(pad) // never fails
		fmt.Fprintf(&lines, `{"metric":{"__name__":"wide","i":"%d","pad":%q},"values":[1],"timestamps":[%d]}`+"\n",
			i, base64.StdEncoding.EncodeToString(pad), time.Now().UnixMilli())
	}
	request := func(method, path string, body io.Reader) *http.Response {
		r, err := http.NewRequestWithContext(f.ctx, method, url+path, body)
		f.must(err)
		r.Header.Set("X-Scope-OrgID", "wide")
		reply, err := http.DefaultClient.Do(r)
		f.must(err)
		return reply
	}
	imported := request(http.MethodPost, "/api/v1/import", &lines)
	f.must(imported.Body.Close())
	require.Equal(t, http.StatusNoContent, imported.StatusCode)
	// A native one is a range of times, and blocks that lie outside it.
	block := slices.Concat([]byte{0, 0, 0x80, 0}, bytes.Repeat([]byte("m"), 1<<15-1), []byte{1, 0, 0, 0, 10, 2, 2, 2, 1, 0, 3, 3, 64, 0, 0})
	imported = request(http.MethodPost, "/api/v1/import/native", bytes.NewReader(append(make([]byte, 16), bytes.Repeat(block, 600)...)))
	f.must(imported.Body.Close())
	require.Equal(t, http.StatusNoContent, imported.StatusCode)
	export := func(meanwhile func()) ([]byte, error) {
		reply := request(http.MethodGet, "/api/v1/export?match[]=wide", nil)
		defer reply.Body.Close()
		require.True(t, reply.Uncompressed)
		meanwhile()
		return io.ReadAll(reply.Body)
	}

	f.must(f.victim.Kill(f.ctx))
	for _, url := range urls[1:] { // an agent that stays with one node may never meet it
		f.d.Client.Use(url)
		f.write(10)
	}
	require.Zero(t, f.d.Writes.Summarize(nil).Failed, "a dead node is passed over")
	whole, err := export(func() {})
	f.must(err)
	require.Equal(t, series, bytes.Count(whole, []byte("}\n")))
	_, err = export(func() { f.must(harness.Each(f.peers, func(n *harness.Node) error { return n.Kill(f.ctx) })) })
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestBehindNginxAFrozenNodeIsPassedOver(t *testing.T) {
	if *everywhereTLS {
		t.Skip("it speaks plain HTTP")
	}
	f := start(t, harness.Config{}, oneTenant)
	manual, err := os.ReadFile("../deploy/nginx.conf")
	f.must(err)
	// The wait for a write is shortened, so that the test is quick.
	site := strings.ReplaceAll(string(manual), " 25s;", " 3s;")
	paths := []string{"/api/v1/write", "/prometheus/api/v1/write", "/api/v1/push", "/otlp/v1/metrics"}
	urls, logs := make([]string, len(paths)), make([]string, len(paths))
	for i := range paths { // so that failures on one path do not spare the next
		urls[i], logs[i] = startNginx(f, site)
	}
	f.must(f.victim.Pause())
	defer func() { f.must(f.victim.Resume()) }()
	for i, path := range paths {
		t.Run(path, func(t *testing.T) {
			// An agent stays with one node, so they take turns until one has met the frozen node.
			for agent, met := 0, false; !met; agent++ {
				require.Less(t, agent, 100)
				ctx, cancel := context.WithTimeout(f.ctx, 30*time.Second)
				r, err := http.NewRequestWithContext(ctx, http.MethodPost, urls[i]+path, strings.NewReader("not rows"))
				require.NoError(t, err)
				r.Header.Set("X-Scope-OrgID", fmt.Sprint("agent-", agent))
				reply, err := http.DefaultClient.Do(r)
				require.NoError(t, err)
				require.NoError(t, reply.Body.Close())
				require.Less(t, reply.StatusCode, http.StatusInternalServerError, "a node has answered")
				cancel()
				complaints, err := os.ReadFile(logs[i])
				require.NoError(t, err)
				met = bytes.Contains(complaints, []byte("timed out"))
			}
		})
	}
}

func TestBehindNginxAnImportPassesOverAFrozenNode(t *testing.T) {
	if *everywhereTLS {
		t.Skip("it speaks plain HTTP")
	}
	f := start(t, harness.Config{}, oneTenant)
	manual, err := os.ReadFile("../deploy/nginx.conf")
	f.must(err)
	url, _ := startNginx(f, strings.ReplaceAll(string(manual), " 10s;", " 3s;"))
	f.must(f.victim.Pause())
	defer func() { f.must(f.victim.Resume()) }()
	ctx, cancel := context.WithTimeout(f.ctx, time.Minute)
	defer cancel()
	for i := range len(f.Nodes) {
		line := fmt.Sprintf(`{"metric":{"__name__":"imported"},"values":[1],"timestamps":[%d]}`, time.Now().UnixMilli())
		r, err := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprint(url, "/prometheus/api/v1/import?extra_label=i=", i), strings.NewReader(line))
		f.must(err)
		reply, err := http.DefaultClient.Do(r)
		f.must(err)
		f.must(reply.Body.Close())
		require.Equal(t, http.StatusNoContent, reply.StatusCode)
	}
	values, err := f.d.Client.Get(ctx, f.peers[0].URL, "default", "label/i/values", nil)
	f.must(err)
	require.Contains(t, string(values), `["0","1","2"]`)
}

func TestBehindNginxANodeThatRefusesGetsOnlyItsShare(t *testing.T) {
	if *everywhereTLS {
		t.Skip("it speaks plain HTTP")
	}
	f := start(t, harness.Config{}, oneTenant)
	manual, err := os.ReadFile("../deploy/nginx.conf")
	f.must(err)
	// The third node is a stand-in that refuses everything, and the other two each have an import under way.
	var refused atomic.Int64
	refusing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		refused.Add(1)
		w.Header().Set("Connection", "close") // or the server would first wait for the body
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer refusing.Close()
	url, _ := startNginx(f, strings.Replace(string(manual), "127.0.0.1:9402", refusing.Listener.Addr().String(), 1))
	for range len(f.Nodes) {
		conn, err := new(net.Dialer).DialContext(f.ctx, "tcp", strings.TrimPrefix(url, "http://"))
		f.must(err)
		defer conn.Close()
		_, err = io.WriteString(conn, "POST /api/v1/import HTTP/1.1\r\nHost: n\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n\n\r\n")
		f.must(err)
	}
	const requests = 30
	before := refused.Load()
	for range requests {
		_, _ = f.d.Client.Get(f.ctx, url, "default", "status/buildinfo", nil) // the stand-in counts the refusals
	}
	require.Less(t, refused.Load()-before, int64(requests/2))
}

func TestBehindNginxSilentExportsTakeNoNodeAway(t *testing.T) {
	if *everywhereTLS {
		t.Skip("it speaks plain HTTP")
	}
	f := start(t, harness.Config{}, oneTenant)
	manual, err := os.ReadFile("../deploy/nginx.conf")
	f.must(err)
	// Each node is a stand-in at which exports wait for ever. One that nginx leaves out stays out.
	site := strings.NewReplacer(" 150s;", " 2s;", "fail_timeout=5s", "fail_timeout=1h").Replace(string(manual))
	for i := range f.Nodes {
		standIn := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/export") {
				<-r.Context().Done()
			}
			_, _ = io.WriteString(w, `{"status":"success","data":{}}`)
		}))
		t.Cleanup(standIn.Close)
		site = strings.Replace(site, fmt.Sprint("127.0.0.1:940", i), standIn.Listener.Addr().String(), 1)
	}
	url, log := startNginx(f, site)
	var exports sync.WaitGroup
	for range 4 * len(f.Nodes) {
		exports.Go(func() { _, _ = f.d.Client.Get(f.ctx, url, "default", "export", nil) }) // each times out
	}
	exports.Wait()
	complaints, err := os.ReadFile(log)
	f.must(err)
	require.Contains(t, string(complaints), "timed out")
	_, err = f.d.Client.Get(f.ctx, url, "default", "status/buildinfo", nil)
	require.NoError(t, err)
}

func TestKnownBehindNginxAnImportEndsWhenItsNodeFreezes(t *testing.T) {
	if *everywhereTLS {
		t.Skip("it speaks plain HTTP")
	}
	known.Fails(t, "nginx-frozen-import", "it still waits", func(t *testing.T) {
		f := start(t, harness.Config{}, oneTenant)
		manual, err := os.ReadFile("../deploy/nginx.conf")
		f.must(err)
		// The nodes are one stand-in, which freezes once an import has reached it. If it waits only for minutes, that is cut to one second.
		reached, thaw := make(chan struct{}, 1), make(chan struct{})
		standIn := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost {
				reached <- struct{}{}
			}
			if len(reached) > 0 {
				<-thaw
			}
			_, _ = io.WriteString(w, `{"status":"success","data":{}}`)
		}))
		defer standIn.Close()
		defer close(thaw)
		site := regexp.MustCompile(`(?s)location ~ /api/v1/import.*?}`).ReplaceAllStringFunc(string(manual), func(imports string) string {
			return regexp.MustCompile(`_timeout \d+[sm];`).ReplaceAllString(imports, "_timeout 1s;")
		})
		url, _ := startNginx(f, regexp.MustCompile(`127\.0\.0\.1:94\d\d`).ReplaceAllString(site, standIn.Listener.Addr().String()))
		ctx, cancel := context.WithTimeout(f.ctx, 4*time.Second)
		defer cancel()
		r, err := http.NewRequestWithContext(ctx, http.MethodPost, url+"/api/v1/import", strings.NewReader("\n"))
		f.must(err)
		reply, err := http.DefaultClient.Do(r)
		require.NoError(t, err, "it still waits")
		f.must(reply.Body.Close())
	})
}
