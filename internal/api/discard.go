package api

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"time"
)

// A server that closes a connection with part of a body unread resets it. The sender then sees a broken connection in
// place of the refusal, and a proxy such as nginx takes the node for dead and stops sending it anyone's requests.
// So a refused body is read and dropped first, which costs no memory and next to no processor time.

const (
	// discardTimeout is how long a refused body may take, and discardPause how long it may stand still.
	discardTimeout, discardPause = 10 * time.Second, time.Second
	// maxDiscardBytes is the most that is read. A sender of more gets its refusal at once.
	maxDiscardBytes = 4 * MaxBodyBytes
)

// discardBody reads what is left of a request that is about to be refused.
func discardBody(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength == 0 || r.ContentLength > maxDiscardBytes || strings.EqualFold(r.Header.Get("Expect"), "100-continue") {
		return // such a sender waits to be asked for its body, and watches for a refusal while it sends
	}
	if holdingLongHead(r) == nil { // otherwise others wait for its place, and the body is read once it has left that
		discard(r.Body, http.NewResponseController(w).SetReadDeadline)
	}
}

// discard reads and drops what a sender has left, within the limits above.
func discard(rest io.Reader, setDeadline func(time.Time) error) {
	const chunkBytes = 32 << 10
	end := time.Now().Add(discardTimeout)
	for left := maxDiscardBytes; left > 0 && time.Now().Before(end); left -= chunkBytes {
		if setDeadline(time.Now().Add(discardPause)) != nil {
			return // there is no connection
		}
		if _, err := io.CopyN(io.Discard, rest, chunkBytes); errors.Is(err, io.EOF) {
			_ = setDeadline(time.Time{})
			return
		} else if err != nil {
			return
		}
	}
}
