package harness

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Link describes a slow network between nodes. The zero Link is plain loopback.
type Link struct {
	RoundTrip time.Duration
	// BytesPerSecond caps what each node receives from all others together. Zero is no cap.
	BytesPerSecond int64
}

const (
	chunkBytes     = 64 << 10
	chunksInFlight = 64 // in one direction of one connection
)

// Relay stands before a port, such as a node's for its peers, and passes connections on over a Link.
//
// It cannot tell which node is calling, so it charges replies to a limiter that
// all relays share. That is exact while one node does most of the fetching, as in a heal.
type Relay struct {
	listener          net.Listener
	target            string
	delay             atomic.Int64 // each way, in nanoseconds
	requests, replies *rate.Limiter
}

// NewRelay returns a relay to a port, with no cap and as yet no delay.
func NewRelay(target string) (*Relay, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	r := &Relay{listener: listener, target: target, requests: Link{}.limiter(), replies: Link{}.limiter()}
	go r.serve()
	return r, nil
}

// Addr returns the address that stands for the target's.
func (r *Relay) Addr() string { return r.listener.Addr().String() }

// SetRoundTrip sets the delay, for open connections too.
func (r *Relay) SetRoundTrip(d time.Duration) { r.delay.Store(int64(d / 2)) }

// Close takes no more connections.
func (r *Relay) Close() error { return r.listener.Close() }

func (l Link) limiter() *rate.Limiter {
	if l.BytesPerSecond == 0 {
		return rate.NewLimiter(rate.Inf, 0)
	}
	return rate.NewLimiter(rate.Limit(l.BytesPerSecond), 4*chunkBytes)
}

// serve relays connections until the listener is closed.
func (r *Relay) serve() {
	for {
		caller, err := r.listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer caller.Close()
			node, err := net.Dial("tcp", r.target)
			if err != nil {
				return
			}
			var both sync.WaitGroup
			both.Go(func() { r.carry(node, caller, r.requests) })
			both.Go(func() { r.carry(caller, node, r.replies) })
			both.Wait()
		}()
	}
}

// carry copies from src to dst until either fails, and then closes dst.
func (r *Relay) carry(dst, src net.Conn, limiter *rate.Limiter) {
	type chunk struct {
		data []byte
		due  time.Time
	}
	chunks := make(chan chunk, chunksInFlight)
	go func() {
		defer close(chunks)
		buf := make([]byte, chunkBytes)
		for {
			n, err := src.Read(buf)
			if err != nil || limiter.WaitN(context.Background(), n) != nil {
				return
			}
			chunks <- chunk{append([]byte(nil), buf[:n]...), time.Now().Add(time.Duration(r.delay.Load()))}
		}
	}()
	defer dst.Close()
	for c := range chunks {
		time.Sleep(time.Until(c.due))
		if _, err := dst.Write(c.data); err != nil {
			_ = src.Close() // ends the reader; this loop drains what it has queued
		}
	}
}
