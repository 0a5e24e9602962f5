package sched

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAHandlersPanicIsCountedThoughItsServerLogsNothing(t *testing.T) {
	for _, http2 := range []bool{false, true} {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/cut" {
				panic(http.ErrAbortHandler)
			}
			panic("a broken rule")
		}))
		server.EnableHTTP2, server.Config.ErrorLog = http2, slog.NewLogLogger(NotingMistakes(slog.DiscardHandler), slog.LevelDebug)
		server.StartTLS()
		before := Mistakes()
		for _, path := range []string{"/cut", "/bug"} {
			_, err := server.Client().Get(server.URL + path) //nolint:bodyclose,noctx // there is no reply
			require.Error(t, err)
		}
		server.Close()
		require.Eventually(t, func() bool { return Mistakes() == before+1 }, time.Minute, time.Millisecond)
	}
}
