package transport

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/corvane-telemetry/stemma/internal/rpc"
)

const (
	defaultConnsPerPeer = 64
	// maxIdleConns bounds idle connections to all peers. The least recently used is closed.
	maxIdleConns = 1024
	// idleTimeout is how long a client keeps a connection that it does not use.
	idleTimeout = 20 * time.Second
	// connectTimeout bounds a dial, and again a TLS handshake.
	connectTimeout = 3 * time.Second
	// maxRefusalBytes is how much of a refusal's text goes into the error.
	maxRefusalBytes = 512
)

// Client is an rpc.Transport. It connects to a peer only when it calls it.
type Client struct {
	cluster []string
	scheme  string
	http    *http.Transport
}

// NewClient returns a Client. It never uses a proxy.
func NewClient(cfg Config) *Client {
	perPeer := cmp.Or(cfg.ConnsPerPeer, defaultConnsPerPeer)
	c := &Client{cluster: []string{cfg.Cluster}, scheme: "http://", http: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: connectTimeout}).DialContext,
		TLSClientConfig:     cfg.TLS,
		TLSHandshakeTimeout: connectTimeout,
		DisableCompression:  true,
		MaxConnsPerHost:     perPeer,
		MaxIdleConnsPerHost: perPeer,
		MaxIdleConns:        maxIdleConns,
		IdleConnTimeout:     idleTimeout,
	}}
	if cfg.TLS != nil {
		c.scheme = "https://"
	}
	return c
}

// Call implements rpc.Transport. It does not use req's bytes after it returns.
func (c *Client) Call(ctx context.Context, addr, method string, req rpc.Message) (rpc.Message, error) {
	if err := checkSize(int64(len(req.Head)), int64(len(req.Body))); err != nil {
		return rpc.Message{}, err
	}
	// net/http may still be sending after a cancelled call returns, so it gets
	// a copy, which is reused only once the peer has shown that it read it all.
	sent := rpc.NewBuffer(len(req.Head) + len(req.Body))
	copy(sent[copy(sent, req.Head):], req.Body)
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, c.scheme+addr+pathPrefix+method, bytes.NewReader(sent))
	if err != nil {
		return rpc.Message{}, err
	}
	post.Header = http.Header{
		headHeader:        {strconv.Itoa(len(req.Head))},
		clusterHeader:     c.cluster,
		"User-Agent":      nil,
		"Idempotency-Key": nil, // not sent; lets net/http retry when an idle connection turns out closed
	}
	resp, err := c.http.RoundTrip(post)
	if err != nil {
		return rpc.Message{}, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(io.LimitReader(resp.Body, maxRefusalBytes))
		return rpc.Message{}, fmt.Errorf("%s refused the call: %s", addr, bytes.TrimSpace(text))
	}
	reply, err := readMessage(resp.Header, resp.ContentLength, resp.Body)
	if err != nil {
		return rpc.Message{}, fmt.Errorf("reply from %s: %w", addr, err)
	}
	rpc.FreeBuffer(sent)
	return reply, nil
}

// Close closes the idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }
