package transport

import (
	"net"
	"time"

	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// Redial implements rpc.Transport. A connection is replaced only once its successor stands, and finishes its calls first.
// So neither a false suspicion nor a name server that is down breaks any.
func (c *Client) Redial(addr string, within time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for lane := range rpc.Bulk + 1 {
		for index := range bulkConns {
			at := route{addr, lane, index}
			if old := c.conns[at]; old != nil && !old.replacing && time.Since(old.dialled).Abs() >= within {
				old.replacing = true
				go c.replace(at, old)
			}
		}
	}
}

func (c *Client) replace(at route, old *conn) {
	socket, err := c.dial(at.addr)
	c.mu.Lock()
	defer c.mu.Unlock()
	switch old.replacing, old.dialled = false, time.Now(); {
	case err != nil:
	case c.conns[at] != old:
		hangUp(socket)
	default:
		c.conns[at] = connOver(func() (net.Conn, error) { return socket, nil }, old.dial)
		old.users.Add(1)
		old.retired.Store(true)
		old.release()
	}
}

// release ends a call's use of the connection.
func (c *conn) release() {
	if c.users.Add(-1) == 0 && c.retired.Load() && c.users.Load() == 0 {
		c.fail(errGivenUp)
	}
}
