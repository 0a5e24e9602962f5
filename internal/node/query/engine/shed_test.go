package engine

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/hangup"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched/schedtest"
)

func TestARulesQueryOutwaitsThoseThatAreShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := New(Config{Shares: pace.NewShares(schedtest.InBubble(), 2)})
		e.cfg.Shares.Standing("other")
		var running *Call
		for range lightQueries {
			running = e.NewCall(t.Context(), "t")
			_, err := running.Begin()
			require.NoError(t, err)
		}
		time.AfterFunc(2*maxPlaceWait, running.Finish)
		go func() { _, _ = e.NewCall(t.Context(), "t").Begin() }()
		synctest.Wait()
		samples, _, err := e.Instant(t.Context(), "t", "1", time.Now())
		require.NoError(t, err)
		require.Len(t, samples, 1)
		require.InDelta(t, 1, testutil.ToFloat64(e.shed.line), 0)
	})
}

func TestAQueryWhoseClientHasGoneIsNotRun(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	socket, err := listener.Accept()
	require.NoError(t, err)
	defer socket.Close()
	e, ctx := New(Config{}), hangup.WithSocket(t.Context(), socket)
	_, err = e.NewCall(ctx, "t").Begin()
	require.NoError(t, err)

	require.NoError(t, client.Close())
	_, _ = socket.Read(make([]byte, 1)) // the close has arrived
	_, err = e.NewCall(ctx, "t").Begin()
	require.Equal(t, statusClientClosed, StatusOf(err))
}
