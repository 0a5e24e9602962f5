// Package linger closes a TCP connection without resetting it, which could take the last reply from a peer that is still sending.
package linger

import (
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/quiet"
)

// Conn is a connection that can be told to linger.
type Conn struct {
	*quiet.Conn
	patience atomic.Int64
}

// Linger has Close drop what still arrives, until the peer closes or so much time has passed.
func (c *Conn) Linger(patience time.Duration) { c.patience.Store(int64(patience)) }

// Close never waits.
func (c *Conn) Close() error {
	patience := time.Duration(c.patience.Swap(0))
	if patience == 0 {
		return c.TCPConn.Close()
	}
	go func(socket *net.TCPConn) {
		defer socket.Close()
		if socket.SetReadDeadline(time.Now().Add(patience)) == nil {
			_, _ = io.Copy(io.Discard, socket) // however it ends
		}
	}(c.TCPConn)
	return c.CloseWrite()
}
