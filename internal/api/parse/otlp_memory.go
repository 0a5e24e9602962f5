package parse

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// The collector's decoders bound neither their recursion nor their memory, and they read on through much that is
// malformed. So these estimates must follow them wherever they go, which FuzzOTLPMemory checks.

const (
	// maxOTLPDepth bounds the nesting of messages, which the decoder follows
	// by recursion.
	maxOTLPDepth = 64
	// What the decoder may allocate for one message: down to a data point, and
	// below that, where there are only attributes and exemplars.
	otlpPointDepth       = 4
	otlpPointMemoryBytes = 256
	otlpFieldMemoryBytes = 80
	// otlpMemoryFactor, per byte of the body, covers strings and packed numbers.
	otlpMemoryFactor = 8
)

// protobufMemory bounds what decoding allocates, which is up to a hundred times the body.
// It needs no schema: whatever could be a message is counted as one.
func protobufMemory(body []byte) (int, error) {
	memory, tooDeep := otlpMemoryFactor*len(body), false
	var walk func(buf []byte, depth int)
	walk = func(buf []byte, depth int) {
		for tooDeep = tooDeep || depth > maxOTLPDepth; !tooDeep; {
			nested, rest, found := nextSized(buf)
			if buf = rest; !found {
				return
			}
			if depth <= otlpPointDepth {
				memory += otlpPointMemoryBytes
			} else {
				memory += otlpFieldMemoryBytes
			}
			walk(nested, depth+1)
		}
	}
	if walk(body, 0); tooDeep {
		return 0, fmt.Errorf("messages are nested past the limit of %d", maxOTLPDepth)
	}
	return memory, nil
}

// nextSized returns the next field that has a length. Like the decoder, it passes over the marks of a group, paired or not.
func nextSized(buf []byte) (field, rest []byte, found bool) {
	for len(buf) > 0 {
		var tag, size uint64
		tag, buf = cutVarint(buf)
		kind := protowire.Type(tag & 7)
		switch kind {
		case protowire.StartGroupType, protowire.EndGroupType:
		case protowire.VarintType:
			_, buf = cutVarint(buf)
		case protowire.Fixed32Type:
			size = 4
		case protowire.Fixed64Type:
			size = 8
		case protowire.BytesType:
			size, buf = cutVarint(buf)
		default:
			return nil, nil, false
		}
		if tag>>3 == 0 || size > uint64(len(buf)) {
			break
		}
		if field, buf = buf[:size], buf[size:]; kind == protowire.BytesType {
			return field, buf, true
		}
	}
	return nil, nil, false
}

// cutVarint drops the bits past the 64th, as the decoder does. Stricter readers stop at them.
func cutVarint(buf []byte) (number uint64, rest []byte) {
	for i, b := range buf {
		if number |= uint64(b&0x7f) << (7 * i); b < 0x80 {
			return number, buf[i+1:]
		}
	}
	return 0, nil
}

// jsonMemory is protobufMemory for JSON, where validating bounds the nesting. The decoder makes a message of any item
// of a list, and after an item of the wrong type it may take any comma for the next, even one in a string.
func jsonMemory(body []byte) (int, error) {
	if !json.Valid(body) {
		return 0, errors.New("the body is not valid JSON")
	}
	messages := bytes.Count(body, []byte("{")) + bytes.Count(body, []byte("["))
	for _, rest, found := bytes.Cut(body, []byte(",")); found; _, rest, found = bytes.Cut(rest, []byte(",")) {
		if item := bytes.TrimLeft(rest, " \t\r\n"); len(item) > 1 && item[0] != '{' && !endsList(item[0], item[1]) {
			messages++
		}
	}
	return otlpPointMemoryBytes*messages + otlpMemoryFactor*len(body), nil
}

// endsList reports whether the decoder gives up a list of messages at an item that begins so, as keys and most numbers do.
func endsList(first, second byte) bool {
	isDigit := func(b byte) bool { return '0' <= b && b <= '9' }
	return (first == '"' || first == '-' || isDigit(first)) && (isDigit(second) || second == '.' || 'a' <= second && second <= 'z')
}
