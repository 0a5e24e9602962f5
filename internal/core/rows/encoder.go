package rows

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// The layout of an encoded batch is in docs/formats/batch.md. The log record
// or message around it supplies the magic number and checksum.
const (
	batchVersion = 2

	// maxConfirmedBlocks bounds an Encoder's memory at about 24 MiB, for some 70 million series. At the
	// bound it forgets everything, and defines series again as they come.
	maxConfirmedBlocks = 1 << 18
)

// Encoder encodes batches for one [Decoder], spelling out a series only until
// the decoder is known to have it. Every series with a Ref must come from the
// same [SeriesTable]. The zero value is ready, and it is safe for concurrent use.
type Encoder struct {
	mu        sync.RWMutex
	confirmed refSet
	resets    uint64
}

// Defined is the series that one encoded batch spells out.
type Defined struct {
	refs   refSet
	count  int
	resets uint64 // the encoder's count at the time
}

// IsEmpty reports whether later batches owe nothing to this one.
func (d Defined) IsEmpty() bool { return len(d.refs.blocks) == 0 }

// Len returns the number of definitions.
func (d Defined) Len() int { return d.count }

// NewEncoder returns an encoder for a decoder that knows no series.
func NewEncoder() *Encoder { return new(Encoder) }

// Append appends the encoding of b to buf. It defines every series that is
// not confirmed, and each row's series that has no Ref.
func (e *Encoder) Append(buf []byte, b *Packed) ([]byte, Defined) {
	unknown, defined := e.unconfirmed(b)
	buf = appendDefinitions(append(buf, batchVersion), unknown)
	return append(append(fields.AppendCount(buf, b.Len()), b.refs...), b.samples...), defined
}

// Confirm records that the decoder has read a batch, so later ones may rely on
// its definitions. It ignores a batch encoded before the last Reset.
func (e *Encoder) Confirm(d Defined) {
	if d.IsEmpty() {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if d.resets != e.resets {
		return
	}
	if len(e.confirmed.blocks) >= maxConfirmedBlocks {
		e.confirmed = refSet{}
	}
	e.confirmed.addAll(d.refs)
}

// Reset forgets what was confirmed. Call it when the decoder is replaced or
// reports [ErrUnknownSeries].
func (e *Encoder) Reset() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.confirmed = refSet{}
	e.resets++
}

// unconfirmed returns the series to define, in order of first appearance.
// It goes by the runs of refs, and visits no series that is confirmed.
func (e *Encoder) unconfirmed(b *Packed) ([]*Handle, Defined) {
	refs := newCursor(b.refs)
	e.mu.RLock()
	defer e.mu.RUnlock()
	var unknown []*Handle
	defined, confirmed, series := Defined{resets: e.resets}, e.confirmed.view(), b.Series
	for first, count := range refs.runs(b.Len()) {
		for ref := range confirmed.missing(first, count) {
			if ref == 0 || defined.refs.add(ref) {
				unknown = append(unknown, series[ref-first])
			}
		}
		series = series[count:]
	}
	defined.count = len(unknown)
	return unknown, defined
}

// appendDefinitions writes each series as its difference from the one before.
// Neighbours tend to differ in one label, so most bytes are shared.
func appendDefinitions(buf []byte, series []*Handle) []byte {
	buf = binary.AppendUvarint(buf, uint64(len(series)))
	if len(series) == 0 {
		return buf
	}
	const sampled = 32
	var previous uint64
	editor, start := newEditor(), len(buf)
	defer editor.close()
	for i, s := range series {
		if i == sampled { // growing by a quarter at a time would copy a large batch five times over
			buf = slices.Grow(buf, min((len(buf)-start)/sampled, maxPagedBytes)*len(series))
		}
		buf = editor.append(binary.AppendVarint(buf, int64(s.Ref()-previous)), s)
		previous = s.Ref()
	}
	return buf
}

// editor writes the tenant and labels of each series as edits of those before.
type editor struct {
	tenant, labels string
	// The labels of each series take the scratch that those before did not.
	scratch [2]spelling
	count   uint
}

var editors = sync.Pool{New: func() any { return new(editor) }}

func newEditor() *editor { return editors.Get().(*editor) }

func (e *editor) close() {
	e.tenant, e.labels = "", ""
	editors.Put(e)
}

func (e *editor) append(buf []byte, s *Handle) []byte {
	tenant, labels := s.Tenant(), s.spell(&e.scratch[e.count%2])
	buf = appendEdit(appendEdit(buf, e.tenant, tenant), e.labels, labels)
	e.tenant, e.labels, e.count = tenant, labels, e.count+1
	return buf
}

// appendEdit writes how to turn from into to: the lengths of the prefix and
// suffix to keep, and the bytes between them.
func appendEdit(buf []byte, from, to string) []byte {
	prefix := sharedPrefix(from, to)
	from, to = from[prefix:], to[prefix:]
	suffix := sharedSuffix(from, to)
	buf = binary.AppendUvarint(binary.AppendUvarint(buf, uint64(prefix)), uint64(suffix))
	return fields.AppendSized(buf, to[:len(to)-suffix])
}

// Texts are compared in long steps, and then a word at a time.
const wordBytes, longStep = 8, 64

func wordAt(s string, at int) uint64 { return binary.LittleEndian.Uint64([]byte(s[at : at+wordBytes])) }

// sharedPrefix returns the number of bytes with which both texts begin.
func sharedPrefix(a, b string) (n int) {
	shorter := min(len(a), len(b))
	for n+longStep <= shorter && a[n:][:longStep] == b[n:][:longStep] {
		n += longStep
	}
	for ; n+wordBytes <= shorter; n += wordBytes {
		if differs := wordAt(a, n) ^ wordAt(b, n); differs != 0 {
			return n + bits.TrailingZeros64(differs)/8
		}
	}
	for n < shorter && a[n] == b[n] {
		n++
	}
	return n
}

// sharedSuffix returns the number of bytes with which both texts end.
func sharedSuffix(a, b string) (n int) {
	shorter := min(len(a), len(b))
	for n+longStep <= shorter && a[len(a)-n-longStep:][:longStep] == b[len(b)-n-longStep:][:longStep] {
		n += longStep
	}
	for ; n+wordBytes <= shorter; n += wordBytes {
		if differs := wordAt(a, len(a)-n-wordBytes) ^ wordAt(b, len(b)-n-wordBytes); differs != 0 {
			return n + bits.LeadingZeros64(differs)/8
		}
	}
	for n < shorter && a[len(a)-n-1] == b[len(b)-n-1] {
		n++
	}
	return n
}
