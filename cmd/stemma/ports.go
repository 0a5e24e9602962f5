package main

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net"
	"strconv"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
)

// ports are a node's two listeners, and what others call them.
type ports struct {
	public, peer   net.Listener
	url, advertise string
}

func (c *nodeCmd) listen(credentials *creds.Credentials) (p ports, err error) {
	if p.public, err = credentials.Listen(c.Listen); err != nil {
		return p, fmt.Errorf("--listen: %w", err)
	}
	if p.peer, err = credentials.Listen(c.PeerListen); err != nil {
		p.close()
		return p, fmt.Errorf("--peer-listen: %w", err)
	}
	p.advertise = cmp.Or(c.Advertise, p.peer.Addr().String())
	host, _, err := net.SplitHostPort(p.advertise)
	if err != nil || host == "" || net.ParseIP(host).IsUnspecified() {
		p.close()
		return p, fmt.Errorf("--advertise: other nodes cannot reach %q; give this machine's host:port", p.advertise)
	}
	public := p.public.Addr().(*net.TCPAddr) //nolint:forcetypeassert // Listen opens TCP
	if !public.IP.IsUnspecified() {
		host = public.IP.String()
	}
	p.public = api.LimitHeads(p.public)
	scheme := "http"
	if credentials != nil {
		scheme, p.public = "https", tls.NewListener(p.public, credentials.ServerTLS())
	}
	p.public = &closingOnce{Listener: p.public}
	p.url = cmp.Or(c.URL, scheme+"://"+net.JoinHostPort(host, strconv.Itoa(public.Port)))
	return p, nil
}

func (p ports) close() {
	for _, l := range []net.Listener{p.public, p.peer} {
		if l != nil {
			_ = l.Close() // the servers have usually closed it already
		}
	}
}

// closingOnce may be closed before its server shuts down, which closes it again.
type closingOnce struct {
	net.Listener
	once sync.Once
}

func (l *closingOnce) Close() (err error) {
	l.once.Do(func() { err = l.Listener.Close() })
	return err
}
