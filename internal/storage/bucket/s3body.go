package bucket

import (
	"context"
	"io"
	"io/fs"
	"net/http"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// bodyGuard takes back the body of a request that has failed. A server may answer before it has read
// that, and net/http then goes on sending it while minio-go rewinds it for the next attempt.
type bodyGuard struct{ http.RoundTripper }

func (g bodyGuard) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Body == nil || request.Body == http.NoBody {
		return g.RoundTripper.RoundTrip(request)
	}
	body, guarded := &lentBody{ReadCloser: request.Body, reading: sched.NewSemaphore(sched.Real, 1)}, *request
	guarded.Body = body
	response, err := g.RoundTripper.RoundTrip(&guarded)
	if err != nil || response.StatusCode >= http.StatusMultipleChoices {
		body.takeBack()
	}
	return response, err
}

type lentBody struct {
	io.ReadCloser
	// reading is held during a read, and guards returned.
	reading  *sched.Semaphore
	returned bool
}

func (b *lentBody) Read(p []byte) (int, error) {
	_ = b.reading.Acquire(context.Background()) // it cannot end
	defer b.reading.Release()
	if b.returned {
		return 0, fs.ErrClosed
	}
	return b.ReadCloser.Read(p)
}

func (b *lentBody) takeBack() {
	_ = b.reading.Acquire(context.Background()) // it cannot end
	defer b.reading.Release()
	b.returned = true
}
