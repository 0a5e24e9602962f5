package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/rpc"
)

const (
	defaultConnsPerPeer = 64
	// connectTimeout bounds a dial together with its TLS handshake.
	connectTimeout = 3 * time.Second
)

var readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, bufferBytes) }}

// Client is an rpc.Transport. It connects to a peer only when it calls it.
type Client struct {
	prefix string
	dial   func(ctx context.Context, network, addr string) (net.Conn, error)
	pool   *pool
}

// NewClient returns a Client.
func NewClient(cfg Config) *Client {
	dialer := &net.Dialer{Timeout: connectTimeout}
	c := &Client{prefix: cfg.Cluster + "/", dial: dialer.DialContext, pool: newPool(cmp.Or(cfg.ConnsPerPeer, defaultConnsPerPeer))}
	if cfg.TLS != nil {
		c.dial = (&tls.Dialer{NetDialer: dialer, Config: cfg.TLS}).DialContext
	}
	return c
}

// Call implements rpc.Transport. It does not use req's bytes after it returns.
func (c *Client) Call(ctx context.Context, addr, method string, req rpc.Message) (rpc.Message, error) {
	request := frame{c.prefix + method, req}
	if err := cmp.Or(request.check(), ctx.Err()); err != nil {
		return rpc.Message{}, err
	}
	peer := c.pool.peer(addr)
	select {
	case peer.slots <- struct{}{}:
		defer func() { <-peer.slots }()
	case <-ctx.Done():
		return rpc.Message{}, ctx.Err()
	}
	if conn := c.pool.take(peer); conn != nil {
		if reply, err := c.exchange(ctx, peer, conn, request); err == nil || ctx.Err() != nil {
			return reply, err
		}
		// The peer has probably restarted, which broke the other idle connections too.
		c.pool.drop(peer)
	}
	conn, err := c.dial(ctx, "tcp", addr)
	if err != nil {
		return rpc.Message{}, err
	}
	reply, err := c.exchange(ctx, peer, conn, request)
	if err != nil {
		return rpc.Message{}, fmt.Errorf("call to %s: %w", addr, err)
	}
	return reply, nil
}

// exchange makes one call, then returns conn to the pool or closes it.
func (c *Client) exchange(ctx context.Context, p *peer, conn net.Conn, request frame) (rpc.Message, error) {
	intact := context.AfterFunc(ctx, func() { hangUp(conn) })
	var reply frame
	err := request.write(conn)
	if err == nil {
		reader := readers.Get().(*bufio.Reader)
		reader.Reset(conn)
		reply, err = readFrame(reader)
		reader.Reset(nil)
		readers.Put(reader)
	}
	if reply.label != "" {
		err = fmt.Errorf("refused: %s", reply.label)
	}
	if intact() && err == nil {
		c.pool.put(p, conn)
		return reply.Message, nil
	}
	hangUp(conn)
	if err != nil {
		return rpc.Message{}, cmp.Or(ctx.Err(), err)
	}
	return reply.Message, nil
}

// hangUp closes a connection at once. Closing TLS itself could wait for a frozen peer.
func hangUp(conn net.Conn) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	_ = conn.Close()
}

// Close closes the idle connections.
func (c *Client) Close() { c.pool.expire(0) }
