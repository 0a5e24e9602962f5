package parse

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
)

// ErrMalformed reports a body that is not a message of its protocol.
var ErrMalformed = errors.New("malformed protobuf")

// The wire types, which are the low three bits of a field's tag.
const (
	wireVarint  = uint64(protowire.VarintType)
	wireFixed64 = uint64(protowire.Fixed64Type)
	wireBytes   = uint64(protowire.BytesType)
)

// message walks the fields of a protobuf message without allocating:
//
//	for m := (message{rest: buf}); m.next(); { switch m.tag { ... } }
type message struct {
	rest   []byte
	broken bool // next stopped at something other than the end

	// The current field. Its tag is number<<3 | wire type. It has bytes if its
	// type is wireBytes, and otherwise a number.
	tag    uint64
	number uint64
	bytes  []byte
}

func (m *message) next() bool {
	rest := m.rest
	if len(rest) == 0 {
		return false
	}
	var n int
	if m.tag, n = uint64(rest[0]), 1; m.tag >= 0x80 {
		if m.tag, n = protowire.ConsumeVarint(rest); n < 0 {
			return m.fail()
		}
	}
	rest = rest[n:]
	switch protowire.Type(m.tag & 7) {
	case protowire.BytesType:
		m.bytes, n = protowire.ConsumeBytes(rest)
	case protowire.VarintType:
		m.number, n = protowire.ConsumeVarint(rest)
	case protowire.Fixed64Type:
		m.number, n = protowire.ConsumeFixed64(rest)
	case protowire.Fixed32Type:
		_, n = protowire.ConsumeFixed32(rest)
	default: // groups, which none of these protocols has
		n = -1
	}
	if n < 0 || m.tag>>3 == 0 {
		return m.fail()
	}
	m.rest = rest[n:]
	return true
}

func (m *message) fail() bool {
	m.rest, m.broken = nil, true
	return false
}

// skip passes over a field that the caller did not match. Fields up to
// lastKnown are ones it would have matched, so their wire type is wrong.
func (m *message) skip(lastKnown uint64) {
	if m.tag>>3 <= lastKnown {
		m.fail()
	}
}
