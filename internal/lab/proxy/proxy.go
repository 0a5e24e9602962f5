// Package proxy puts a bad network between real processes on one machine, with no
// privileges. A [Proxy] delays, caps or holds the bytes that go to one port, and a
// [Network] puts one before every port of a cluster to make partitions.
package proxy

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	chunkBytes     = 64 << 10
	chunksInFlight = 64 // in one direction of one connection
)

// Config says what a proxy does to its connections. The zero Config passes them on as they are.
type Config struct {
	// Requests and Replies, if set, cap the bytes a second each way. Proxies may share one.
	Requests, Replies *rate.Limiter
	// Gates, if set, returns the gates of a new connection's two directions.
	Gates func(caller net.Conn) (request, reply Gate)
}

// Gate waits until bytes may pass, and reports whether their connection survived the wait.
// They then take delay more to arrive, without holding up those behind them.
type Gate func() (delay time.Duration, survived bool)

func open() (time.Duration, bool) { return 0, true }

// Cap returns a limiter for a Config. Zero is no cap.
func Cap(bytesPerSecond int64) *rate.Limiter {
	if bytesPerSecond == 0 {
		return nil
	}
	return rate.NewLimiter(rate.Limit(bytesPerSecond), 4*chunkBytes)
}

// Proxy stands before one port, and passes connections on.
type Proxy struct {
	cfg      Config
	listener net.Listener
	target   string
	delay    atomic.Int64 // each way, in nanoseconds
}

// New returns a proxy for target on a free loopback port, as yet with no delay.
func New(target string, cfg Config) (*Proxy, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	p := &Proxy{cfg: cfg, listener: listener, target: target}
	go p.accept()
	return p, nil
}

// Addr returns the address that stands for the target's.
func (p *Proxy) Addr() string { return p.listener.Addr().String() }

// SetRoundTrip sets the delay, for open connections too.
func (p *Proxy) SetRoundTrip(d time.Duration) { p.delay.Store(int64(d / 2)) }

// Close takes no more connections. Those that are open end with their processes.
func (p *Proxy) Close() error { return p.listener.Close() }

func (p *Proxy) accept() {
	for {
		caller, err := p.listener.Accept()
		if err != nil {
			return
		}
		go p.serve(caller)
	}
}

func (p *Proxy) serve(caller net.Conn) {
	defer caller.Close()
	request, reply := Gate(open), Gate(open)
	if p.cfg.Gates != nil {
		request, reply = p.cfg.Gates(caller)
	}
	if _, survived := request(); !survived {
		return
	}
	callee, err := net.Dial("tcp", p.target)
	if err != nil {
		return
	}
	go p.carry(callee, caller, request, p.cfg.Requests)
	p.carry(caller, callee, reply, p.cfg.Replies)
}

// chunk is bytes on their way.
type chunk struct {
	data []byte
	due  time.Time
}

// carry copies from src to dst until either ends, and then closes both.
func (p *Proxy) carry(dst, src net.Conn, gate Gate, limiter *rate.Limiter) {
	defer dst.Close()
	defer src.Close()
	chunks := make(chan chunk, chunksInFlight)
	go p.read(src, gate, limiter, chunks)
	for c := range chunks {
		time.Sleep(time.Until(c.due))
		if _, err := dst.Write(c.data); err != nil {
			_ = src.Close() // ends the reader; this loop drains what it has queued
		}
	}
}

// read queues what src sends. Behind a shut gate it reads no more, so the sender's buffers fill as in a real partition.
func (p *Proxy) read(src net.Conn, gate Gate, limiter *rate.Limiter, chunks chan<- chunk) {
	defer close(chunks)
	buf := make([]byte, chunkBytes)
	for {
		n, err := src.Read(buf)
		delay, survived := gate()
		if !survived || err != nil { // a shut gate hides the end of a connection too
			return
		}
		if limiter != nil && limiter.WaitN(context.Background(), n) != nil {
			return
		}
		chunks <- chunk{bytes.Clone(buf[:n]), time.Now().Add(delay + time.Duration(p.delay.Load()))}
	}
}
