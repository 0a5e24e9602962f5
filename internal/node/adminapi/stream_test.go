package adminapi

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// busyNode takes an hour over a job, which ends with err.
type busyNode struct{ err error }

type pipedReply struct {
	http.ResponseWriter
	pipe io.Writer
}

func (p pipedReply) Write(b []byte) (int, error) { return p.pipe.Write(b) }

func (n busyNode) RoundTrip(r *http.Request) (*http.Response, error) {
	body, pipe := io.Pipe()
	go func() {
		defer pipe.Close()
		if r.URL.Path == Prefix+JobPath {
			StreamJob(pipedReply{httptest.NewRecorder(), pipe}, func() (Done, error) {
				time.Sleep(time.Hour)
				return Done{Message: "scrubbed"}, n.err
			})
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func TestAJobRunsForAsLongAsItsNodeAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scrub := func(n busyNode) (Done, error) {
			return (&Client{base: "http://node.invalid", http: &http.Client{Transport: n}}).Run(t.Context(), Scrub, "")
		}
		done, err := scrub(busyNode{})
		require.NoError(t, err)
		require.Equal(t, "scrubbed", done.Message)
		refusal := Refuse(http.StatusNotFound, "no such node")
		_, err = scrub(busyNode{refusal})
		require.Equal(t, refusal, err)
		require.ErrorIs(t, answering("healthy").Scrub(t.Context()), ErrSilent)
	})
}
