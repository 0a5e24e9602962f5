package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/sys/quiet"
)

const (
	// connectTimeout bounds a dial. The TLS handshake has handshakeTimeout.
	connectTimeout = 3 * time.Second
	// bulkConns is how many connections the Bulk lane may have to one peer. Other lanes have one.
	bulkConns = 8
	// idleTimeout is how long a connection is kept unused, give or take half.
	idleTimeout = 5 * time.Minute
)

// route names one of the connections to a peer.
type route struct {
	addr  string
	lane  rpc.Lane
	index int
}

// Client is an rpc.Transport. It connects to a peer only when it calls it.
type Client struct {
	cfg    Config
	prefix string
	idle   time.Duration // idleTimeout, except in tests

	mu    sync.Mutex
	conns map[route]*conn
	// sweeping says that a sweep is scheduled, as one is whenever conns is not empty.
	sweeping bool
}

// NewClient returns a Client.
func NewClient(cfg Config) *Client {
	return &Client{cfg: cfg, prefix: cfg.Cluster + "/", idle: idleTimeout, conns: map[route]*conn{}}
}

// Call implements rpc.Transport. It does not use req's bytes after it returns.
func (c *Client) Call(ctx context.Context, addr, method string, req rpc.Message) (rpc.Message, error) {
	request := frame{label: c.prefix + method, Message: req}
	if err := cmp.Or(request.check(), ctx.Err()); err != nil {
		return rpc.Message{}, err
	}
	reply, proven, err := c.exchange(ctx, addr, request)
	if err != nil && proven && ctx.Err() == nil && !errors.Is(err, rpc.ErrSilent) {
		// A connection that used to work has broken. The peer has probably restarted.
		reply, _, err = c.exchange(ctx, addr, request)
	}
	switch {
	case err != nil:
		return rpc.Message{}, cmp.Or(ctx.Err(), fmt.Errorf("call to %s: %w", addr, err))
	case reply.label != "":
		if strings.HasPrefix(reply.label, otherCluster) {
			c.Redial(addr, rpc.RedialGap)
		}
		return rpc.Message{}, fmt.Errorf("call to %s: refused: %s", addr, reply.label)
	}
	return reply.Message, nil
}

// exchange makes one attempt, and reports whether its connection had ever brought a reply.
func (c *Client) exchange(ctx context.Context, addr string, request frame) (reply frame, proven bool, err error) {
	conn := c.take(addr, request.Lane)
	defer conn.release()
	reply, err = conn.roundTrip(ctx, request)
	return reply, conn.heard.Load(), err
}

// take returns the lane's least busy connection, which may still be dialling, and counts a user of it.
func (c *Client) take(addr string, lane rpc.Lane) *conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	var best *conn
	for at := (route{addr, lane, 0}); best == nil || (lane == rpc.Bulk && at.index < bulkConns && best.users.Load() > 0); at.index++ {
		next := c.conns[at]
		if next == nil || next.isBroken() {
			next = newConn(func() (net.Conn, error) { return c.dial(addr) })
			c.conns[at] = next
		}
		if best == nil || next.users.Load() < best.users.Load() {
			best = next
		}
	}
	best.users.Add(1)
	best.used = time.Now()
	if !c.sweeping {
		c.sweeping = true
		time.AfterFunc(c.idle, c.sweep)
	}
	return best
}

// dial belongs to no call, so a handshake is not thrown away when its first caller gives up.
func (c *Client) dial(addr string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), handshakeTimeout)
	defer cancel()
	raw, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	plain := quiet.Wrap(raw)
	socket := plain
	if err = watchForCuts(raw); err == nil && c.cfg.TLS != nil {
		secured := secure(plain, tls.Client, c.cfg.TLS)
		socket, err = secured, secured.HandshakeContext(ctx)
	}
	if err != nil {
		hangUp(raw)
		return nil, err
	}
	return socket, nil
}

func (c *Client) sweep() {
	c.expire(c.idle / 2)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sweeping = len(c.conns) > 0; c.sweeping {
		time.AfterFunc(c.idle, c.sweep)
	}
}

// expire closes the connections that have had no call for at least age.
func (c *Client) expire(age time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for at, conn := range c.conns {
		if conn.users.Load() == 0 && time.Since(conn.used) >= age {
			conn.fail(net.ErrClosed)
			delete(c.conns, at)
		}
	}
}

// Close closes the idle connections.
func (c *Client) Close() { c.expire(0) }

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
