package sched

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAMistakeIsCaught(t *testing.T) {
	rt := Catching(Real)
	var none []error
	mistaken := func(i int) error { return none[i] }
	before := Mistakes()
	require.ErrorAs(t, Catch(rt, func() error { return Each(rt, 8, 4, mistaken) }), new(*MistakeError))
	require.Greater(t, Mistakes(), before)

	require.PanicsWithValue(t, "a broken rule", func() { _ = Catch(rt, func() error { panic("a broken rule") }) })
	require.Panics(t, func() { _ = Catch(Real, func() error { return mistaken(0) }) })
	require.Panics(t, func() {
		_ = Catch(rt, func() (err error) {
			Uncaught(func() { err = mistaken(0) })
			return err
		})
	})
}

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
