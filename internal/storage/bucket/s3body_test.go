package bucket

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// hastyServer refuses a request before it has read the body, which it keeps.
type hastyServer struct{ body io.Reader }

func (s *hastyServer) RoundTrip(request *http.Request) (*http.Response, error) {
	s.body = request.Body
	return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil
}

func TestAFailedAttemptReadsNothingOfTheNextOnesBody(t *testing.T) {
	server, body := new(hastyServer), strings.NewReader("part")
	response, err := bodyGuard{server}.RoundTrip(httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/a", body))
	require.NoError(t, err)
	defer response.Body.Close()
	_, err = io.ReadAll(server.body)
	require.Error(t, err)
	require.Equal(t, len("part"), body.Len())
}
