package harness

import (
	"context"
	"net"
	"sync"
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

// relay stands before one node's peer port, and passes connections on over a Link.
//
// It cannot tell which node is calling, so it charges replies to a limiter that
// all relays share. That is exact while one node does most of the fetching, as in a heal.
type relay struct {
	listener          net.Listener
	target            string
	delay             time.Duration
	requests, replies *rate.Limiter
}

func (l Link) limiter() *rate.Limiter {
	if l.BytesPerSecond == 0 {
		return rate.NewLimiter(rate.Inf, 0)
	}
	return rate.NewLimiter(rate.Limit(l.BytesPerSecond), 4*chunkBytes)
}

// serve relays connections until the listener is closed.
func (r *relay) serve() {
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
func (r *relay) carry(dst, src net.Conn, limiter *rate.Limiter) {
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
			chunks <- chunk{append([]byte(nil), buf[:n]...), time.Now().Add(r.delay)}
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
