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
		same := len(c.Rest) > 2 && len(tenant) < 0x80 && string(c.Rest[:3]) == string([]byte{byte(len(tenant)), 0, 0})
		if same && i > 0 { // nearly all are, and that edit keeps the whole of the last
			c.Rest = c.Rest[3:]
		} else {
			next = edit(c, next, tenant)
		}
		if c.edit(); c.Failed { // of the labels
			return nil, fmt.Errorf("%w: definition %d of %d", ErrMalformed, i, count)
		}
		if i == 0 || !same && !bytes.Equal(next, tenant) {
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
