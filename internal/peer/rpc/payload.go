package rpc

import (
	"bytes"
	"io"
)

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
