package parse

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// Protobuf lets a message or a packed list come in pieces, which a reader joins. For some fields the decoder keeps
// only the last piece, which would drop points, buckets or parts of a label, and report success.

// piecedField is such a field, or one that leads to it.
type piecedField struct {
	number protowire.Number
	// name is set if the field must come in one piece.
	name  string
	inner []piecedField
}

var piecedRequest = func() []piecedField {
	value := make([]piecedField, 2)
	attribute := []piecedField{{number: 2, name: "value", inner: value}}
	value[0] = piecedField{5, "array_value", []piecedField{{number: 1, inner: value}}}
	value[1] = piecedField{6, "kvlist_value", []piecedField{{number: 1, inner: attribute}}}

	attributes := func(number protowire.Number) piecedField { return piecedField{number: number, inner: attribute} }
	first := func(inner ...piecedField) []piecedField {
		return []piecedField{{number: 1, inner: inner}}
	}
	metrics := piecedField{number: 2, inner: []piecedField{
		{5, "gauge", first(attributes(7))},
		{7, "sum", first(attributes(7))},
		{9, "histogram", first(attributes(9), piecedField{6, "bucket_counts", nil}, piecedField{7, "explicit_bounds", nil})},
		{10, "exponential_histogram", first(attributes(1))},
		{11, "summary", first(attributes(7))},
	}}
	scope := append(first(attributes(3)), metrics)
	return first(piecedField{number: 1, inner: []piecedField{attributes(1)}}, piecedField{number: 2, inner: scope}, piecedField{number: 1000, inner: scope})
}()

// checkPieces refuses a message of which the decoder has dropped a piece.
func checkPieces(encoded []byte, known []piecedField) error {
	var seen uint // a bit for each of known
	m := message{rest: encoded}
	for m.next() {
		for i := range known {
			f := &known[i]
			if m.tag>>3 != uint64(f.number) {
				continue
			}
			// Numbers that are not packed are appended, but a packed list after them replaces them.
			if m.tag&7 == wireBytes {
				if f.name != "" && seen&(1<<i) != 0 {
					return fmt.Errorf("the field %s comes in several pieces, which is not supported: send it once", f.name)
				}
				if f.inner != nil {
					if err := checkPieces(m.bytes, f.inner); err != nil {
						return err
					}
				}
			}
			seen |= 1 << i
		}
	}
	if m.broken { // what follows is unchecked
		return errors.New("the request has a protobuf group or a malformed field")
	}
	return nil
}
