package prom

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"strconv"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/sys/hangup"
)

// endBytes is how much of a record is held back. Without them, a line is not JSON, and a frame is shorter than it says.
const endBytes = len("}\n")

// recordStream sends the lines of an export, or the frames of a remote read, so that a cut stream cannot pass for a whole one.
//
// HTTP/1.1 shows a cut by itself. But in HTTP/1.0, which nginx speaks to its upstream by
// default, a body ends when the connection closes, as it also does when this process dies.
// So until the stream is whole, no write ends at a record's end, and closing resets the connection.
// Over TLS that is not enough: see FrameExport.
type recordStream struct {
	w           http.ResponseWriter
	r           *http.Request
	contentType string
	// pending is what has not been sent. It ends at a record's end.
	pending []byte
	begun   bool
}

// FrameExport has an export or a remote read that is asked for in HTTP/1.0 over TLS answered in HTTP/1.1, and so in chunks, which nginx
// and curl read whatever they asked in. Nothing else can show a cut there: nginx takes even a reset for a clean end of TLS.
// It needs the server's own request, and not a copy.
func FrameExport(w http.ResponseWriter, r *http.Request) {
	if r.TLS != nil && !r.ProtoAtLeast(1, 1) && (strings.HasSuffix(r.URL.Path, "/api/v1/export") || strings.HasSuffix(r.URL.Path, remoteReadPath)) {
		r.ProtoMinor = 1
		w.Header().Set("Connection", "close")
	}
}

// sendMost sends all that is pending but the end of its last record.
func (s *recordStream) sendMost() error {
	if !s.begun {
		s.begun = true
		s.resetOnClose(true)
	}
	most := len(s.pending) - endBytes
	err := s.send(s.pending[:most])
	s.pending = append(s.pending[:0], s.pending[most:]...)
	return err
}

// finish sends the rest of a whole stream.
func (s *recordStream) finish() {
	if !s.begun {
		s.w.Header().Set("Content-Length", strconv.Itoa(len(s.pending)))
	}
	s.resetOnClose(true)
	if s.send(s.pending) == nil { // it fails only if the client has gone
		s.resetOnClose(false)
	}
}

// abort sends the rest of a failed stream. Breaking the connection tells even a client that does not read it.
func (s *recordStream) abort() {
	_ = s.send(s.pending)
	panic(http.ErrAbortHandler)
}

func (s *recordStream) send(text []byte) error {
	s.w.Header().Set("Content-Type", s.contentType)
	if _, err := s.w.Write(text); err != nil {
		return err
	}
	// Left in the server's buffer, the last few lines would be cut off at a place that we did not choose.
	return http.NewResponseController(s.w).Flush()
}

// resetOnClose sets whether the kernel resets the connection when it is closed, if the protocol needs that.
func (s *recordStream) resetOnClose(reset bool) {
	socket, ok := hangup.Socket(s.r.Context()).(interface{ SetLinger(seconds int) error })
	if !ok || s.r.ProtoAtLeast(1, 1) {
		return
	}
	lingerSeconds := -1
	if reset {
		lingerSeconds = 0
	}
	_ = socket.SetLinger(lingerSeconds) // fails only if the connection has gone
}

// ConnContext is for the field of that name in an http.Server. It lets an export reach its socket.
func ConnContext(ctx context.Context, conn net.Conn) context.Context {
	return hangup.WithSocket(ctx, BeneathTLS(conn))
}

// BeneathTLS returns the connection that carries conn, which may be conn itself.
func BeneathTLS(conn net.Conn) net.Conn {
	if secure, ok := conn.(*tls.Conn); ok {
		return secure.NetConn()
	}
	return conn
}
