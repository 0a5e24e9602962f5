//go:build integration

package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

// The test stands in for systemd, which ends a service that is silent for as long as it has said.
func TestBehindNginxAnImportEndsWhenItsNodeFreezes(t *testing.T) {
	if *everywhereTLS {
		t.Skip("it speaks plain HTTP")
	}
	f := start(t, harness.Config{}, oneTenant)
	unit, err := os.ReadFile("../deploy/stemma-node.service")
	f.must(err)
	require.Contains(t, string(unit), "\nNotifyAccess=main\n")
	socket := fmt.Sprint("@stemma-test-systemd-", os.Getpid())
	systemd, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Name: socket})
	f.must(err)
	defer systemd.Close()
	n := f.Nodes[0]
	f.must(n.RestartWith(f.ctx, "NOTIFY_SOCKET="+socket))
	patience := 30 * time.Second
	for range 3 {
		message := make([]byte, 100)
		f.must(systemd.SetReadDeadline(time.Now().Add(patience / 2)))
		size, err := systemd.Read(message)
		require.NoError(t, err, "a running node is silent")
		var micros int64
		_, err = fmt.Sscanf(string(message[:size]), "WATCHDOG_USEC=%d\nWATCHDOG=1", &micros)
		f.must(err)
		patience = time.Duration(micros) * time.Microsecond
	}
	require.Equal(t, time.Minute, patience)

	manual, err := os.ReadFile("../deploy/nginx.conf")
	f.must(err)
	url, _ := startNginx(f, regexp.MustCompile(`server \S+:940[12] .*`).ReplaceAllString(string(manual), ""))
	body, rows := io.Pipe()
	ended := make(chan int, 1)
	go func() {
		defer close(ended)
		if reply, err := http.Post(url+"/api/v1/import", "application/json", body); err == nil {
			_ = reply.Body.Close()
			ended <- reply.StatusCode
		}
	}()
	f.must(harness.Await(f.ctx, "the import to reach its node", 50*time.Millisecond, func(ctx context.Context) error {
		for i := range 2000 {
			_, _ = fmt.Fprintf(rows, `{"metric":{"__name__":"m","i":"%d"},"values":[1],"timestamps":[%d]}`+"\n", i, time.Now().UnixMilli())
		}
		names, err := f.d.Client.Get(ctx, n.URL, "default", "label/__name__/values", nil)
		if err == nil && !bytes.Contains(names, []byte(`"m"`)) {
			err = errors.New("no row is saved")
		}
		return err
	}))
	f.must(n.Pause())
	f.must(rows.Close())
	require.Never(t, func() bool { return len(ended) > 0 }, time.Second, 100*time.Millisecond)
	f.must(n.Kill(f.ctx))
	require.Equal(t, http.StatusBadGateway, <-ended)
}
