package rows

import (
	"bytes"
	"fmt"
)

// Definitions returns the start of an encoded batch, up to where its rows begin. It calls visit
// with the tenant of each run of definitions, which lasts only for the call. It interns nothing.
func Definitions(batch []byte, visit func(tenant []byte)) ([]byte, error) {
	c := newCursor(batch)
	count, err := c.definitions()
	if err != nil {
		return nil, err
	}
	var tenant, next []byte
	for i := range count {
		c.Varint()
		next = edit(c, next, tenant)
		if _, _, _ = c.Uvarint(), c.Uvarint(), c.Sized(); c.Failed { // the edit of the labels
			return nil, fmt.Errorf("%w: definition %d of %d", ErrMalformed, i, count)
		}
		if i == 0 || !bytes.Equal(next, tenant) {
			tenant, next = next, tenant
			visit(tenant)
		}
	}
	return batch[:len(batch)-len(c.Rest)], nil
}

// AppendWithoutRows appends the batch that has only some Definitions.
func AppendWithoutRows(buf, definitions []byte) []byte {
	return append(append(buf, definitions...), 0)
}
