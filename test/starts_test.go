package test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

func TestANodeThatStartsWhileControlIsDownAnswersQueries(t *testing.T) {
	f := start(t, harness.Config{}, oneTenant)
	f.write(2)
	f.converge()
	for _, control := range f.Control {
		f.must(control.Kill(f.ctx))
	}
	n := f.peers[0]
	f.must(n.Kill(f.ctx))
	f.must(n.Start())
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.NoError(t, n.Healthy(f.ctx)) }, time.Minute, 10*time.Millisecond)

	code, reply := f.call(http.MethodGet, "/api/v1/query?query=count(last_over_time(up[1d]))", "")
	require.Equal(t, http.StatusOK, code, reply)
	require.Contains(t, reply, `"value"`)
	code, _ = f.call(http.MethodGet, "/-/ready", "")
	require.Equal(t, http.StatusServiceUnavailable, code)
}
