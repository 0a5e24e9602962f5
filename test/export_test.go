package test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

// nginx speaks HTTP/1.0 to its upstream by default. There a body ends when the connection
// closes, so a node that dies must not close it as it would after a whole export.
func TestAnExportOverHTTP10ShowsThatItsNodeDied(t *testing.T) {
	if *everywhereTLS {
		t.Skip("it speaks plain HTTP")
	}
	f := start(t, harness.Config{}, oneTenant)
	// The export is far larger than the sockets' buffers, so the node cannot finish it while nobody reads.
	const series = 400
	var lines bytes.Buffer
	for i := range series {
		fmt.Fprintf(&lines, `{"metric":{"__name__":"wide","i":"%d","pad":%q},"values":[1],"timestamps":[%d]}`+"\n",
			i, strings.Repeat("x", 60_000), time.Now().UnixMilli())
	}
	imported, err := http.Post(f.victim.URL+"/api/v1/import", "", &lines)
	f.must(err)
	f.must(imported.Body.Close())
	require.Equal(t, http.StatusNoContent, imported.StatusCode)

	export := func(meanwhile func()) ([]byte, error) {
		conn, err := net.Dial("tcp", strings.TrimPrefix(f.victim.URL, "http://"))
		f.must(err)
		defer conn.Close()
		_, err = fmt.Fprint(conn, "GET /api/v1/export?match[]=wide HTTP/1.0\r\n\r\n")
		f.must(err)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		f.must(err)
		defer response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode)
		meanwhile()
		return io.ReadAll(response.Body)
	}
	whole, err := export(func() {})
	f.must(err)
	require.Equal(t, series, bytes.Count(whole, []byte("}\n")))

	_, err = export(func() { f.must(f.victim.Kill(f.ctx)) })
	require.ErrorIs(t, err, syscall.ECONNRESET)
}
