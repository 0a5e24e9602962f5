package rows

import (
	"fmt"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// A spelled batch has every row's labels, so its reader needs no table or dictionary. It is for
// a node that passes on far more series than it could remember. docs/formats/batch.md has the bytes.

// AppendSpelled appends the spelled encoding of p to buf.
func (p *Packed) AppendSpelled(buf []byte) []byte {
	const usualEditBytes = 64
	buf = slices.Grow(buf, p.Len()*usualEditBytes+len(p.samples))
	buf = fields.AppendCount(append(buf, batchVersion), p.Len())
	editor := newEditor()
	defer editor.close()
	for _, s := range p.Series {
		buf = editor.append(buf, s)
	}
	return append(buf, p.samples...)
}

// DecodeSpelled is the inverse of [Packed.AppendSpelled], and keeps no reference to buf. The
// series have no ref. They share their memory, so one that is to be kept must be interned.
// With labelBytes as the length of all rows' labels, it allocates for them only once.
func DecodeSpelled(buf []byte, labelBytes int) (*Batch, error) {
	c := newCursor(buf)
	if version := c.Byte(); version != batchVersion {
		return nil, fmt.Errorf("%w: batch version %d, want %d", ErrMalformed, version, batchVersion)
	}
	var (
		series   = make([]spelledHandle, c.Items())
		p        = &Packed{Series: make([]*Handle, len(series))}
		previous Series
		edited   []byte
		labels   strings.Builder
	)
	labels.Grow(max(labelBytes, 0))
	for i := range series {
		s := previous
		if edited = edit(c, edited, s.Tenant); string(edited) != s.Tenant {
			s.Tenant = string(edited)
		}
		if edited = edit(c, edited, s.Labels); string(edited) != s.Labels {
			labels.Write(edited)
			s.Labels = labels.String()[labels.Len()-len(edited):]
		}
		p.Series[i], previous = series[i].set(KeyOf(s.Tenant, s.Labels), s.Tenant, s.Labels), s
	}
	if c.Failed {
		return nil, fmt.Errorf("%w: the series of a spelled batch", ErrMalformed)
	}
	if err := p.setSamples(c.Rest); err != nil {
		return nil, err
	}
	return p.Unpack(), nil
}
