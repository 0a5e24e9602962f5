package prom

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/klauspost/compress/gzhttp"
	"github.com/klauspost/compress/gzip"

	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
)

const (
	// largeAnswerBytes is the size from which an answer is compressed, and may have to wait for its client.
	largeAnswerBytes = 32 << 10
	// sendBytes is the most memory that encoding and compressing an answer take.
	sendBytes = 2 << 20
	// stallTimeout is how long a client may take to accept one write.
	stallTimeout = 2 * time.Minute
	// An export may be piped into an import that a rate holds back. The megabytes in the sockets between them must drain before a write returns.
	exportStallTimeout = 30 * time.Minute
)

// compressed wraps a handler, for the clients that accept gzip. The options are valid.
var compressed, _ = gzhttp.NewWrapper(gzhttp.MinSize(largeAnswerBytes), gzhttp.CompressionLevel(gzip.BestSpeed), gzhttp.EnableZstd(false))

// client is the connection to which a call writes. While a write waits for it, the call holds nothing but
// its answer's memory, and loses that if the client stalls or a tenant with less needs it.
type client struct {
	http.ResponseWriter
	call *call
}

func (w client) Write(p []byte) (n int, err error) {
	err = w.wait(func() error {
		yield := w.call.Yielder()
		for piece := range slices.Chunk(p, flushBytes) { // each may be compressed
			yield()
			written, err := w.ResponseWriter.Write(piece)
			if n += written; err != nil {
				return err
			}
		}
		return nil
	})
	return n, err
}

// FlushError is for http.ResponseController.
func (w client) FlushError() error { return w.wait(http.NewResponseController(w.ResponseWriter).Flush) }

func (w client) wait(send func() error) error {
	c := w.call
	if !c.sending {
		return send() // a small answer fits in the socket
	}
	defer c.Turn().Pause(c.r.Context())()
	w.setDeadline(time.Now().Add(c.patience))
	if c.IsCutOff() { // only now, or the new deadline could undo the cut
		return engine.ErrGaveWay
	}
	return send()
}

func (w client) setDeadline(deadline time.Time) {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(deadline) // only test recorders lack deadlines
}

// beginSending is the last point at which a call with a large answer can start again.
func (c *call) beginSending() error {
	breakOff := func() { c.client.setDeadline(time.Now()) }
	if err := c.Commit(breakOff); err != nil || c.sending {
		return err
	}
	c.sending, c.spare = true, context.AfterFunc(c.life, breakOff)
	return nil
}
