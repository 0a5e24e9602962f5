// Package rpc carries typed request-and-reply calls between Stemma's processes.
//
// A package declares each call once with [NewMethod], serves it with [Method.Handle], and makes it with [Method.Call].
// An [Endpoint] is one process's end of all calls, and learns from them which peers are slow or silent. The bytes travel by
// a [Transport], which is TCP in package transport and a faulty network in the simulator. docs/formats/messages.md has them.
package rpc

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/bits"
	"sync"
	"time"
)

const (
	// MaxMessageBytes is the largest head that a transport carries, and as a rule the largest body.
	MaxMessageBytes = 256 << 20
	// MaxBulkBytes is the largest body of a reply, or of a request in the Bulk lane. A backup, a restore and a salvage
	// carry each block whole, and earlier releases put all of a series' day in one.
	MaxBulkBytes = 1<<(64-headBits) - 1
	// headBits is enough for MaxMessageBytes.
	headBits = 29
)

// Lengths is those of a head and a body, as they are sent. The first word has the body's high bits above the head's length.
type Lengths [2]uint32

// LengthsOf takes lengths that are within their limits.
func LengthsOf(head, body int) Lengths {
	return Lengths{uint32(head | body>>32<<headBits), uint32(body)}
}

// Head returns the head's length, which may be over its limit.
func (l Lengths) Head() int { return int(l[0] & (1<<headBits - 1)) }

// Body returns the body's length.
func (l Lengths) Body() int { return int(l[0]>>headBits)<<32 | int(l[1]) }

// Message is a request or a reply: an encoded head, and bulk bytes that are not encoded.
type Message struct {
	Head, Body []byte
	// Recycle says that Body came from NewBuffer, and that the transport frees
	// it once it is sent. Only replies set it.
	Recycle bool
	// Stream, which only replies set, takes the place of Body. The transport closes it.
	Stream Stream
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
	// Redial has addr looked up and connected to again, unless that was done within the given time. It does not wait.
	Redial(addr string, within time.Duration)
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
	if n > MaxMessageBytes {
		return make([]byte, n)
	}
	class := bits.Len(uint(max(n, 1) - 1))
	if b, ok := buffers[class].Get().(*[]byte); ok {
		return (*b)[:n]
	}
	return make([]byte, n, 1<<class)
}

// FreeBuffer offers b, which nothing may use afterwards, to NewBuffer.
func FreeBuffer(b []byte) {
	if cap(b) > 0 && cap(b) <= MaxMessageBytes {
		buffers[bits.Len(uint(cap(b)))-1].Put(&b)
	}
}

// ReadBody reads a body of n bytes, which may be given to FreeBuffer. It takes no more than MaxMessageBytes on the sender's word.
func ReadBody(r io.Reader, n int) ([]byte, error) {
	body := NewBuffer(min(n, MaxMessageBytes))
	_, err := io.ReadFull(r, body)
	if err == nil && n > MaxMessageBytes {
		body = append(NewBuffer(n)[:0], body...)[:n]
		_, err = io.ReadFull(r, body[MaxMessageBytes:])
	}
	if err != nil {
		FreeBuffer(body)
		return nil, err
	}
	return body, nil
}

// Stream is bulk bytes that need not pass through the sender's memory. No transport checks them, so they must have checksums of their own.
type Stream interface {
	Size() int64
	// Send writes exactly Size bytes, unless it fails. If w is a syscall.Conn, it may write to that.
	Send(w io.Writer) error
	Close()
}

// Gather closes a stream, and returns its bytes.
func Gather(s Stream) (Payload, error) {
	defer s.Close()
	all := bytes.NewBuffer(NewBuffer(int(s.Size()))[:0])
	err := s.Send(all)
	return Payload{Bytes: all.Bytes(), Recycle: true}, err
}

// PayloadOf returns the bulk bytes of a message, which Encode leaves out.
func PayloadOf(msg any) []byte {
	if carrier, ok := msg.(payloadCarrier); ok {
		return carrier.payload().Bytes
	}
	return nil
}

// DecodeWith is Decode for a message whose bulk bytes have come beside it.
func DecodeWith[T any](encoded, payload []byte) (*T, error) { return decode[T](encoded, payload) }
