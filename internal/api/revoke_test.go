package api_test

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
)

func TestARevokedTokenEndsAnImportThatIsOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGuarded(t)
		token, grant := g.addToken(t, creds.Write)
		body, sender := io.Pipe()
		reply := make(chan *httptest.ResponseRecorder)
		go func() { reply <- g.do(http.MethodPost, "/api/v1/import", body, "Authorization", "Bearer "+token) }()

		_, err := io.WriteString(sender, strings.Repeat(strings.TrimSpace(upLine)+"\n", 60_000))
		require.NoError(t, err)
		synctest.Wait()
		before := len(g.saved)
		require.Positive(t, before)

		require.NoError(t, g.authority.Revoke(grant.ID))
		time.Sleep(creds.ReloadEvery)
		_, err = io.WriteString(sender, upLine)
		require.NoError(t, err)
		require.NoError(t, sender.Close())
		w := <-reply
		requireReply(t, w, http.StatusUnauthorized, "revoked")
		require.NotEmpty(t, w.Header().Get("WWW-Authenticate"))
		require.Len(t, g.saved, before)
	})
}

func TestARevokedTokenEndsAnExportOrAnOperatorsCall(t *testing.T) {
	for path, grant := range map[string]creds.Grant{
		"/api/v1/export":   {Access: creds.Read, Tenant: "a"},
		"/admin/v1/verify": {Access: creds.Admin},
	} {
		synctest.Test(t, func(t *testing.T) {
			authority := creds.Authority(t.TempDir())
			require.NoError(t, authority.Init(nil))
			token, grant, err := authority.AddToken(grant.Access, grant.Tenant)
			require.NoError(t, err)
			auth, err := creds.Load(authority.NodeDir(), slog.New(slog.DiscardHandler))
			require.NoError(t, err)
			ended := make(chan error, 1)
			endless := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				<-r.Context().Done()
				ended <- context.Cause(r.Context())
			})
			f := newFront(api.Config{Auth: auth, Reads: endless, Admin: endless})
			go f.do(http.MethodPost, path, nil, "Authorization", "Bearer "+token)

			time.Sleep(time.Hour)
			require.Empty(t, ended, path)
			require.NoError(t, authority.Revoke(grant.ID))
			time.Sleep(3 * creds.ReloadEvery)
			require.Len(t, ended, 1, path)
			require.ErrorContains(t, <-ended, "revoked")
		})
	}
}
