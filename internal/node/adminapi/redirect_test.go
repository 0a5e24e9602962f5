package adminapi

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARedirectTurnsNoChangeIntoARead(t *testing.T) {
	mux := http.NewServeMux()
	mux.Handle("/old", http.RedirectHandler("/new", http.StatusMovedPermanently))
	mux.HandleFunc("/new", func(http.ResponseWriter, *http.Request) {})
	server := httptest.NewServer(mux)
	defer server.Close()
	client := NewClient(server.URL, "", nil)
	require.NoError(t, client.Request(t.Context(), http.MethodGet, "/old"))
	for _, method := range []string{http.MethodPost, http.MethodDelete} {
		require.ErrorContains(t, client.Request(t.Context(), method, "/old"), `redirects to "/new"`)
	}
}
