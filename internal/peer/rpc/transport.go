// Package rpc carries typed request-and-reply calls between Stemma's processes.
package rpc

import (
	"context"
	"errors"
	"math/bits"
	"sync"
	"time"
)

// MaxMessageBytes is the largest head or body that a transport carries.
const MaxMessageBytes = 256 << 20

// Message is a request or a reply: an encoded head, and bulk bytes that are not encoded.
type Message struct {
	Head, Body []byte
	// Recycle says that Body came from NewBuffer, and that the transport frees
	// it once it is sent. Only replies set it.
	Recycle bool
	// Lane is set by requests.
	Lane Lane
	// Silence, if a request sets it, is how long the call may wait while no reply is arriving. It then fails with ErrSilent.
	Silence time.Duration
}

// ErrSilent ends a call whose Silence has passed.
var ErrSilent = errors.New("no reply is arriving")

// Lane keeps calls with large replies from delaying the others.
type Lane uint8

// The lanes.
const (
	// Small is for everything that a write or a vouch waits on.
	Small Lane = iota
	// Rows is for replies to queries, which are usually small.
	Rows
	// Bulk is for repair's transfers, several of which should run side by side.
	Bulk
)

// Transport delivers a request to the process at addr. A request may be lost,
// delayed, or delivered twice; an error says nothing about whether it was served.
// The reply's Body belongs to the caller, who may pass it to FreeBuffer.
type Transport interface {
	Call(ctx context.Context, addr, method string, req Message) (Message, error)
}

// Handler serves the requests that a transport receives. The request's Body is
// valid only until Serve returns. Failures travel inside the reply.
type Handler interface {
	Serve(ctx context.Context, method string, req Message) Message
}

// buffers[i] holds slices with a capacity of 1<<i bytes.
var buffers [bits.UintSize]sync.Pool

// NewBuffer returns n bytes with arbitrary contents, reusing freed memory.
func NewBuffer(n int) []byte {
	class := bits.Len(uint(max(n, 1) - 1))
	if b, ok := buffers[class].Get().(*[]byte); ok {
		return (*b)[:n]
	}
	return make([]byte, n, 1<<class)
}

// FreeBuffer offers b, which nothing may use afterwards, to NewBuffer.
func FreeBuffer(b []byte) {
	if cap(b) > 0 {
		buffers[bits.Len(uint(cap(b)))-1].Put(&b)
	}
}
