package rows

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// ErrUnknownSeries reports a batch that relies on a definition which the
// decoder lacks. The sender resets its [Encoder] and sends the batch again.
var ErrUnknownSeries = errors.New("batch refers to an undefined series")

// Decoder decodes the batches of one [Encoder], or of several that use the
// same [SeriesTable]. Defining a series twice is harmless, so batches may be doubled
// or reordered. It is safe for concurrent use.
type Decoder struct {
	table    *SeriesTable
	maxBytes int // 0: no bound

	mu    sync.RWMutex
	known dictionary
	began uint64 // the era in which known was empty
}

// NewDecoder returns a decoder that interns series in table and never forgets
// a definition, as replaying a log segment requires.
func NewDecoder(table *SeriesTable) *Decoder {
	return &Decoder{table: table, began: table.eras.current.Load()}
}

// NewLinkDecoder returns a decoder for a sender that can be asked to start
// again. It forgets every definition once it is stale, or those take over maxBytes.
func NewLinkDecoder(table *SeriesTable, maxBytes int) *Decoder {
	d := NewDecoder(table)
	d.maxBytes = maxBytes
	return d
}

// Stale reports that the decoder should be let go. It may be all that keeps its
// series in memory, and the table's bound leaves no more room for them.
func (d *Decoder) Stale() bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.table.eras.isStale(d.began)
}

// ForgetIfStale is Stale, and also lets go of a stale decoder's series. It stays stale.
func (d *Decoder) ForgetIfStale() bool {
	if !d.Stale() {
		return false
	}
	d.Forget()
	return true
}

// Forget lets go of every definition.
func (d *Decoder) Forget() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.known = dictionary{}
}

// Bytes returns the memory of the definitions, without that of their series.
func (d *Decoder) Bytes() int {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.known.bytes
}

// Learn reads only the definitions of an encoded batch.
func (d *Decoder) Learn(buf []byte) error {
	_, err := d.learn(newCursor(buf))
	return err
}

// Remember defines series by their own refs, for a decoder in the process that
// encodes them. It returns how many were new to it.
func (d *Decoder) Remember(series []*Handle) (added int) {
	d.table.eras.take(series)
	d.mu.Lock()
	defer d.mu.Unlock()
	known := dictionaryCursor{dictionary: &d.known}
	for _, s := range series {
		if ref := s.Ref(); ref != 0 && known.set(ref, s) {
			added++
		}
	}
	return added
}

// Decode returns the batch in buf, and keeps no reference to buf.
func (d *Decoder) Decode(buf []byte) (*Packed, error) {
	series, samples, err := d.name(buf, nil)
	if err != nil {
		return nil, err
	}
	p := &Packed{Series: series}
	var refs runWriter
	var long longTally
	for len(series) > 0 {
		first, n := series[0], 1
		for n < len(series) && series[n].isAfter(first, n) {
			long.add(series[n])
			n++
		}
		refs.add(first.Ref(), n)
		long.add(first)
		d.table.touch(first, n) // or the table would drop them, and the next definition would make a copy
		series = series[n:]
	}
	p.refs, p.longBytes = refs.finish(), long.bytes
	if err := p.setSamples(samples); err != nil {
		return nil, err
	}
	return p, nil
}

// Unpack replaces the contents of b with the batch in buf. It takes half as long as Decode and Packed.Unpack,
// and does not count as a use of the series.
func (d *Decoder) Unpack(buf []byte, b *Batch) error {
	series, samples, err := d.name(buf, b.Series)
	if err != nil {
		return err
	}
	b.Series = series
	return readAllSamples(slices.Grow(samples, rowWindowBytes), len(series), &b.Samples)
}

// name learns a batch's definitions, and returns the series of its rows, in room if that is enough, and their encoded samples.
func (d *Decoder) name(buf []byte, room []*Handle) (all []*Handle, samples []byte, err error) {
	c := newCursor(buf)
	unnumbered, err := d.learn(c)
	if err != nil {
		return nil, nil, err
	}
	rows := c.Items()
	all = slices.Grow(room[:0], rows)[:rows]
	d.mu.RLock()
	defer d.mu.RUnlock()
	defined, series := dictionaryCursor{dictionary: &d.known}, all
	var last uint64 // the ref of the previous row
	for ref, count := range c.runs(rows) {
		if ref == last && ref != 0 && count > 0 { // a series often has several rows together
			series[0] = all[len(all)-len(series)-1]
			series, ref, count = series[1:], ref+1, count-1
		}
		for count > 0 {
			first, n := defined.from(ref)
			if ref == 0 && len(unnumbered) > 0 {
				first, n, unnumbered = unnumbered[0], 1, unnumbered[1:]
			}
			if n = min(n, count); n == 0 {
				return nil, nil, fmt.Errorf("%w: ref %d", ErrUnknownSeries, ref)
			}
			for i := range n {
				series[i] = first.after(i)
			}
			series, last, ref, count = series[n:], ref+uint64(n)-1, ref+uint64(n), count-n
		}
	}
	if c.Failed {
		return nil, nil, fmt.Errorf("%w: the refs of the rows", ErrMalformed)
	}
	return all, c.Rest, nil
}

// learn reads the version and definitions. It returns the series defined with
// ref 0, which serve one row each and are not remembered.
func (d *Decoder) learn(c *cursor) (unnumbered []*Handle, err error) {
	count, err := c.definitions()
	if count == 0 {
		return nil, err
	}

	d.mu.Lock()
	if d.maxBytes > 0 && (d.known.bytes > d.maxBytes || d.table.eras.isStale(d.began)) {
		d.known, d.began = dictionary{}, d.table.eras.current.Load()
	}
	d.mu.Unlock()
	chunk := definitionChunks.Get().(*definitionChunk)
	defer definitionChunks.Put(chunk)
	chunk.count = 0
	var (
		ref    uint64
		tenant string
		labels []byte // of the previous definition
	)
	for i := range count {
		ref += uint64(c.Varint())
		chunk.edited = edit(c, chunk.edited, tenant)
		if chunk.count == ChunkSeries || string(chunk.edited) != tenant {
			unnumbered = d.define(tenant, chunk, unnumbered)
			tenant = string(chunk.edited)
		}
		if chunk.edited = edit(c, chunk.edited, labels); c.Failed {
			return nil, fmt.Errorf("%w: definition %d of %d", ErrMalformed, i, count)
		}
		labels = chunk.add(ref)
	}
	return d.define(tenant, chunk, unnumbered), nil
}

// definitions reads a batch's version, and returns how many definitions follow.
func (c *cursor) definitions() (int, error) {
	if version := c.Byte(); version != batchVersion {
		return 0, fmt.Errorf("%w: batch version %d, want %d", ErrMalformed, version, batchVersion)
	}
	count := c.Items()
	if c.Failed {
		return 0, fmt.Errorf("%w: count of definitions", ErrMalformed)
	}
	return count, nil
}

// definitionChunk is definitions of one tenant that wait to be interned
// together. Each entry of labels, and edited, is a buffer of its own.
type definitionChunk struct {
	count  int
	refs   [ChunkSeries]uint64
	labels [ChunkSeries][]byte
	edited []byte
}

var definitionChunks = sync.Pool{New: func() any { return new(definitionChunk) }}

// add takes the labels in edited as a definition, and returns them.
func (chunk *definitionChunk) add(ref uint64) []byte {
	labels := chunk.edited
	if labels == nil {
		labels = []byte{} // InternAll passes over nil
	}
	chunk.edited = chunk.labels[chunk.count]
	chunk.refs[chunk.count], chunk.labels[chunk.count] = ref, labels
	chunk.count++
	return labels
}

// define empties a chunk into the dictionary, or for ref 0 into unnumbered.
func (d *Decoder) define(tenant string, chunk *definitionChunk, unnumbered []*Handle) []*Handle {
	var series [ChunkSeries]*Handle
	d.table.InternAll(tenant, chunk.labels[:chunk.count], series[:])
	d.table.eras.take(series[:chunk.count])
	d.mu.Lock()
	defer d.mu.Unlock()
	known := dictionaryCursor{dictionary: &d.known}
	for i, ref := range chunk.refs[:chunk.count] {
		if ref == 0 {
			unnumbered = append(unnumbered, series[i])
		} else {
			known.set(ref, series[i])
		}
	}
	chunk.count = 0
	return unnumbered
}

// edit reads what appendEdit wrote, and returns the edited text in buf's memory.
func edit[Text string | []byte](c *cursor, buf []byte, from Text) []byte {
	prefix, suffix, middle := c.edit()
	size := uint64(len(from))
	if prefix > size || suffix > size-prefix {
		c.Fail()
		return buf[:0]
	}
	return append(append(append(buf[:0], from[:prefix]...), middle...), from[size-suffix:]...)
}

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
