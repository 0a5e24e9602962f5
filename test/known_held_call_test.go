package test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

func TestKnownAOneCallChangeThatAProxyHasHeldUndoesNoLaterOne(t *testing.T) {
	known.Fails(t, "abandoned-call-undoes-a-later-one", "the abandoned change holds", func(t *testing.T) {
		const limits = "/admin/v1/tenants/limits?tenant=acme"
		f := start(t, harness.Config{}, loadgen.Config{})
		post := func(ctx context.Context, url string) error {
			req, err := http.NewRequestWithContext(ctx, http.MethodPost, url, nil)
			f.must(err)
			reply, err := http.DefaultClient.Do(req)
			if err == nil {
				_, err = io.Copy(io.Discard, reply.Body)
				f.must(reply.Body.Close())
			}
			return err
		}
		waiting, giveUp := context.WithCancel(f.ctx)
		held := make(chan string, 1)
		proxy := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			held <- r.RequestURI
			giveUp()
			<-r.Context().Done()
		}))
		defer proxy.Close()
		require.ErrorIs(t, post(waiting, proxy.URL+limits+"&active_series=1111"), context.Canceled)
		f.must(post(f.ctx, f.victim.URL+limits+"&active_series=2222"))
		f.expect("acme", f.victim, limits, "", http.StatusOK, "2222")
		f.must(post(f.ctx, f.victim.URL+<-held))
		require.NotContains(t, f.expect("acme", f.victim, limits, "", http.StatusOK), "1111", "the abandoned change holds")
	})
}
