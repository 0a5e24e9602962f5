package api_test

import (
	"log/slog"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/lab/known"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
)

func TestKnownAnExpiredTokensWritesCountAgainstItsTenant(t *testing.T) {
	known.Fails(t, "token-expires-unannounced", "status never hears of the refusal", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			authority := creds.Authority(t.TempDir())
			require.NoError(t, authority.Init(nil))
			tokens, err := authority.AddTokens([]creds.Grant{{Access: creds.Write, Tenant: "acme", Expires: time.Now().Add(time.Hour)}})
			require.NoError(t, err)
			auth, err := creds.Load(authority.NodeDir(), slog.New(slog.DiscardHandler))
			require.NoError(t, err)
			noted := map[int]string{}
			f := newFront(api.Config{Auth: auth, NoteWrite: func(tenant string, status, _ int) { noted[status] = tenant }})
			body := v1(t, one(now, "up"))
			requireReply(t, f.write(body, "Authorization", "Bearer "+tokens[0]), http.StatusNoContent)
			time.Sleep(2 * time.Hour)
			requireReply(t, f.write(body, "Authorization", "Bearer "+tokens[0]), http.StatusUnauthorized, "expired")
			require.Equal(t, "acme", noted[http.StatusUnauthorized], "status never hears of the refusal")
		})
	})
}
