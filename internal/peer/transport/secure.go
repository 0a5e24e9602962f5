package transport

import (
	"cmp"
	"crypto/tls"
	"net"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

const (
	// recordBytes is the most that TLS puts in one record.
	recordBytes = 16 << 10
	// gatherBytes is how much of a long write's records go to the kernel at once.
	gatherBytes = 256 << 10
)

// secureConn is a TLS connection that does not make a system call for every record of a long write.
type secureConn struct {
	*tls.Conn
	socket *gatherer
}

// secure wraps raw with side, which is tls.Client or tls.Server.
func secure(raw net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, cfg *tls.Config) secureConn {
	socket := &gatherer{Conn: raw}
	return secureConn{side(socket, cfg), socket}
}

func (c secureConn) Write(p []byte) (int, error) {
	if len(p) <= recordBytes {
		return c.Conn.Write(p)
	}
	_ = c.socket.gatherIn(rpc.NewBuffer(gatherBytes)[:0]) // nothing was gathered before
	n, err := c.Conn.Write(p)
	return n, cmp.Or(err, c.socket.gatherIn(nil))
}

// gatherer holds writes back while it has a buffer. TLS also writes from within its reads.
type gatherer struct {
	net.Conn
	mu  sync.Mutex
	buf []byte
}

func (g *gatherer) Write(p []byte) (int, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.buf)+len(p) > cap(g.buf) {
		if err := g.flush(); err != nil {
			return 0, err
		}
	}
	if len(p) > cap(g.buf) {
		return g.Conn.Write(p)
	}
	g.buf = append(g.buf, p...)
	return len(p), nil
}

// gatherIn sends what has been gathered, and changes to another buffer.
func (g *gatherer) gatherIn(buf []byte) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	err := g.flush()
	rpc.FreeBuffer(g.buf)
	g.buf = buf
	return err
}

func (g *gatherer) flush() (err error) {
	if len(g.buf) > 0 {
		_, err = g.Conn.Write(g.buf)
		g.buf = g.buf[:0]
	}
	return err
}
