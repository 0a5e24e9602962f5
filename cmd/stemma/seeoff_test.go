package main

import (
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

type closer func()

func (c closer) Close() error {
	c()
	return nil
}

func TestThePortStaysOpenForClientsOnlyBehindALoadBalancer(t *testing.T) {
	for probe, balanced := range map[string]bool{"/-/serving": true, "/-/ready?exclude=s3": true, "/-/ready": false} {
		c := &clientWatch{Handler: http.NotFoundHandler()}
		c.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, probe, nil))
		require.Equal(t, balanced, c.balancedTill.Load() > 0, probe)

		c.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/api/v1/write", nil))
		left := time.Duration(c.presentTill.Load())
		var closedAt atomic.Int64
		c.seeOff(closer(func() { closedAt.Store(int64(sched.Real.Uptime())) }))
		require.GreaterOrEqual(t, sched.Real.Uptime(), left)
		if balanced {
			require.GreaterOrEqual(t, time.Duration(closedAt.Load()), left)
		}

		last := httptest.NewRecorder()
		c.ServeHTTP(last, httptest.NewRequest(http.MethodPost, "/api/v1/write", nil))
		require.Equal(t, "close", last.Header().Get("Connection"))
	}
}

func TestAPortMayBeClosedBeforeItsServer(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	once := &closingOnce{Listener: l}
	require.NoError(t, once.Close())
	require.NoError(t, once.Close())
}
