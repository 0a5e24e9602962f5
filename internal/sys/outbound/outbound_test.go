package outbound_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/sys/outbound"
)

func TestAnUploadMayWaitForItsTurnAtALiveServer(t *testing.T) {
	t.Parallel()
	const size = 32 << 20 // more than the sockets' buffers
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		time.Sleep(outbound.DeadAfter + 5*time.Second)
		n, _ := io.Copy(io.Discard, r.Body)
		assert.EqualValues(t, size, n)
	}))
	defer server.Close()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, server.URL, bytes.NewReader(make([]byte, size)))
	require.NoError(t, err)
	reply, err := outbound.Watched(&http.Transport{}).RoundTrip(request)
	require.NoError(t, err)
	require.NoError(t, reply.Body.Close())
}
