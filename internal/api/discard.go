package api

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/hangup"
)

// A server that closes a connection with part of a body unread resets it. The sender then sees a broken connection in
// place of the refusal, and a proxy such as nginx takes the node for dead and stops sending it anyone's requests.
// So a refused body is read and dropped first, which costs no memory and next to no processor time.

const (
	// discardTimeout is how long a refused body may take, and discardPause how long it may stand still.
	discardTimeout, discardPause = 10 * time.Second, time.Second
	// maxDiscardBytes is the most that is read before the reply. A sender of more gets its refusal at once.
	maxDiscardBytes = 4 * MaxBodyBytes
)

// discardBody reads what is left of a request that is about to be refused. What it cannot read now is dropped after the reply.
func discardBody(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength == 0 || readsToEnd(w, r) {
		return
	}
	if c, ok := hangup.Socket(r.Context()).(*headConn); ok {
		c.Linger(discardTimeout)
	}
}

func readsToEnd(w http.ResponseWriter, r *http.Request) bool {
	if r.ContentLength > maxDiscardBytes || strings.EqualFold(r.Header.Get("Expect"), "100-continue") {
		return false // such a sender waits to be asked for its body, and watches for a refusal while it sends
	}
	if holdingLongHead(r) != nil {
		return false // others wait for its place
	}
	const chunkBytes = 32 << 10
	control, end := http.NewResponseController(w), time.Now().Add(discardTimeout)
	for left := maxDiscardBytes; left > 0 && time.Now().Before(end); left -= chunkBytes {
		if control.SetReadDeadline(time.Now().Add(discardPause)) != nil {
			return false // there is no connection
		}
		if _, err := io.CopyN(io.Discard, r.Body, chunkBytes); errors.Is(err, io.EOF) {
			_ = control.SetReadDeadline(time.Time{})
			return true
		} else if err != nil {
			return false
		}
	}
	return false
}
