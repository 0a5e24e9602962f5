package api

import (
	"context"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/api/prom"
	"github.com/corvane-telemetry/stemma/internal/sys/hangup"
	"github.com/corvane-telemetry/stemma/internal/sys/linger"
	"github.com/corvane-telemetry/stemma/internal/sys/quiet"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A request's head, which is its URL and headers, is held in memory before anyone knows whose it is. So only a few
// connections at a time may go on reading a long one. The others wait, since a proxy takes a closed connection for a broken node.

const (
	// HeadTimeout is how long a client may take to send a request's head.
	HeadTimeout = 30 * time.Second
	// MaxHeadBytes lets a URL ten times too long get a refusal that names its limit.
	MaxHeadBytes = 12 * prom.MaxRequestBytes
	// MaxHeaderBytes bounds the headers, with headerLineBytes for each. A request keeps them while it waits.
	MaxHeaderBytes, headerLineBytes = 64 << 10, 64
)

// headTiers says how many connections may read on past so many bytes. The first has room for a TLS handshake and a full record.
var headTiers = [...]struct{ pastBytes, connections int }{{32 << 10, 8}, {prom.MaxRequestBytes + MaxHeaderBytes, 1}}

// LimitHeads wraps a TCP listener, beneath any TLS. Its server must have ConnState as its hook.
func LimitHeads(listener net.Listener) net.Listener {
	l := &headListener{Listener: listener}
	for i, tier := range headTiers {
		l.tiers[i] = sched.NewSemaphore(sched.Real, tier.connections)
	}
	return l
}

type headListener struct {
	net.Listener
	tiers [len(headTiers)]*sched.Semaphore
}

func (l *headListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if socket, ok := conn.(*net.TCPConn); ok {
		return &headConn{Conn: &linger.Conn{Conn: quiet.NewConn(socket)}, listener: l}, nil
	}
	return conn, err
}

// headConn counts what it reads of a request's head.
type headConn struct {
	*linger.Conn
	listener *headListener

	mu sync.Mutex
	// serving says that the head has ended.
	serving bool
	// read is the head's bytes so far, and held the number of tiers in which it has a place.
	read, held int
}

func (c *headConn) Read(buf []byte) (int, error) {
	c.mu.Lock()
	tier := c.held
	needed := !c.serving && tier < len(headTiers) && c.read > headTiers[tier].pastBytes
	c.mu.Unlock()
	if needed {
		ctx, cancel := context.WithTimeout(context.Background(), HeadTimeout)
		defer cancel()
		if c.listener.tiers[tier].Acquire(ctx) != nil {
			return 0, os.ErrDeadlineExceeded
		}
	}
	n, err := c.Conn.Read(buf)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.read += n; needed {
		c.held++
	}
	if n > 0 && !c.serving {
		c.Linger(discardTimeout) // the server refuses a malformed head by itself, and leaves the body unread
	}
	return n, err
}

// leaveTiers gives the connection's places to others.
func (c *headConn) leaveTiers() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for ; c.held > 0; c.held-- {
		c.listener.tiers[c.held-1].Release()
	}
}

// holdingLongHead returns a request's connection if that has a place in a tier.
func holdingLongHead(r *http.Request) *headConn {
	c, ok := hangup.Socket(r.Context()).(*headConn)
	if !ok || r.ProtoMajor != 1 {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held == 0 {
		return nil
	}
	return c
}

// endLongHead has the server let go of a request that was never let in at once, however slow its body is.
func endLongHead(r *http.Request) {
	if c := holdingLongHead(r); c != nil {
		c.Linger(discardTimeout)
		_ = c.SetReadDeadline(time.Now()) // it fails only if the connection has gone
		r.Body = http.NoBody              // or the server would pause before it closes
	}
}

// ConnState is for the field of that name in an http.Server. It tells LimitHeads where heads begin and end.
func ConnState(conn net.Conn, state http.ConnState) {
	c, ok := prom.BeneathTLS(conn).(*headConn)
	if !ok {
		return
	}
	c.mu.Lock()
	c.serving, c.read = state == http.StateActive, 0
	c.mu.Unlock()
	if state != http.StateActive {
		c.leaveTiers()
	}
}

// beginServing takes over a request whose head the server has accepted.
func beginServing(r *http.Request) {
	if c, ok := hangup.Socket(r.Context()).(*headConn); ok {
		c.Linger(0)
	}
}

// acceptHead ends the limit on an authorized request's head, unless that is too large to keep.
func acceptHead(r *http.Request) *statusError {
	size := 0
	for name, values := range r.Header {
		for _, value := range values {
			size += headerLineBytes + len(name) + len(value)
		}
	}
	if size > MaxHeaderBytes {
		return fail(http.StatusRequestHeaderFieldsTooLarge, "the headers are over the limit of %d bytes", MaxHeaderBytes)
	}
	if len(r.RequestURI) > headTiers[len(headTiers)-1].pastBytes {
		return fail(http.StatusRequestEntityTooLarge, "the request exceeds the limit of %d bytes", prom.MaxRequestBytes)
	}
	if c, ok := hangup.Socket(r.Context()).(*headConn); ok {
		c.leaveTiers()
	}
	return nil
}
