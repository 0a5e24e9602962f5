// Package outbound keeps an HTTP client from waiting on connections that a firewall or a NAT has forgotten.
package outbound

import (
	"cmp"
	"errors"
	"net"
	"net/http"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// DeadAfter is how long a server's machine may acknowledge nothing before a connection to it ends.
	DeadAfter = 10 * time.Second
	// probes unanswered keep-alives, in the second half of that time, end an idle one.
	probes = 5
	// dialTime is shared out among a name's addresses. With no limit, a silent one would outlast the request.
	dialTime = 2 * DeadAfter
	// smallBodyBytes fit into any server's buffers, whether or not it reads them.
	smallBodyBytes = 16 << 10
)

// Watched has the kernel end a transport's dead connections after DeadAfter.
// It then speaks only HTTP/1.1, where a request that times out takes its connection with it. With HTTP/2,
// all later requests would share one whose far end acknowledges and never answers.
//
// The kernel's limit on unsent bytes would also end an upload that a live server leaves unread until its turn.
// So large bodies have connections of their own, which are watched only while they have nothing to send.
func Watched(t *http.Transport) http.RoundTripper {
	t.Protocols = new(http.Protocols)
	t.Protocols.SetHTTP1(true)
	t.TLSHandshakeTimeout = cmp.Or(t.TLSHandshakeTimeout, DeadAfter) // a handshake goes on after its request has ended
	patient := net.Dialer{
		Timeout:         dialTime,
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: DeadAfter / 2, Interval: DeadAfter / 2 / probes, Count: probes},
	}
	strict := patient
	strict.Control = func(_, _ string, socket syscall.RawConn) (err error) {
		closed := socket.Control(func(fd uintptr) {
			err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(DeadAfter.Milliseconds()))
		})
		return errors.Join(closed, err)
	}
	w := bySize{small: t, large: t.Clone()}
	w.small.DialContext, w.large.DialContext = strict.DialContext, patient.DialContext
	return w
}

// bySize chooses a transport by the size of a request's body.
type bySize struct{ small, large *http.Transport }

func (w bySize) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Body == nil || r.Body == http.NoBody || 0 < r.ContentLength && r.ContentLength <= smallBodyBytes {
		return w.small.RoundTrip(r)
	}
	return w.large.RoundTrip(r)
}

// CloseIdleConnections is for the method of [http.Client].
func (w bySize) CloseIdleConnections() {
	w.small.CloseIdleConnections()
	w.large.CloseIdleConnections()
}
