package part

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// blockVersion is every block's first byte. A block has its own version because
// it is copied between parts, and between nodes, without being decoded.
const blockVersion = 1

// keptBytes is the size of the largest buffer that is kept to be used again.
const keptBytes = 4 << 20

// blockEncoder builds one block after another.
type blockEncoder struct {
	keys    []extent.Key
	sizes   []int64 // of each series' pages
	names   tableEncoder
	pages   pageEncoder
	samples []byte

	clock            clock
	minTime, maxTime int64
	rows             int64
	raw              []byte
}

// add takes a series with at least one row, in order.
func (e *blockEncoder) add(s *rows.Series, samples *rows.Samples) {
	times := samples.Times
	if len(e.keys) == 0 {
		e.clock, e.minTime, e.maxTime = clock{start: times[0]}, math.MaxInt64, math.MinInt64
		if len(times) > 1 {
			e.clock.step = times[1] - times[0]
		}
	}
	before := len(e.samples)
	e.samples = e.pages.appendSeries(e.samples, samples, e.clock)
	e.keys, e.sizes = append(e.keys, s.Key), append(e.sizes, int64(len(e.samples)-before))
	e.names.add(s.Tenant, s.Labels)
	e.minTime, e.maxTime = min(e.minTime, times[0]), max(e.maxTime, times[len(times)-1])
	e.rows += int64(len(times))
}

// extend takes more rows of the last series, which follow those that it has.
func (e *blockEncoder) extend(samples *rows.Samples) {
	before := len(e.samples)
	e.samples = e.pages.extendSeries(e.samples, samples, e.clock.step)
	e.sizes[len(e.sizes)-1] += int64(len(e.samples) - before)
	e.maxTime, e.rows = max(e.maxTime, samples.Times[samples.Len()-1]), e.rows+int64(samples.Len())
}

// size estimates the finished block's bytes.
func (e *blockEncoder) size() int64 {
	const (
		seriesBytes      = 14 // a key, a size and references to entries
		entryCompression = 3
	)
	return int64(len(e.samples) + seriesBytes*len(e.keys) + e.names.entryBytes/entryCompression)
}

// finish returns the block, with the range from its first key to its last, and
// starts a new one. The bytes are valid until the next call.
func (e *blockEncoder) finish() (Block, []byte) {
	b := Block{MinTime: math.MaxInt64, MaxTime: math.MinInt64, Rows: e.rows, Series: int64(len(e.keys))}
	if len(e.keys) > 0 {
		b.Keys = extent.Range{First: e.keys[0], Last: e.keys[len(e.keys)-1]}
		b.MinTime, b.MaxTime = e.minTime, e.maxTime
	}
	raw := fields.AppendCount(append(e.raw[:0], blockVersion), len(e.keys))
	raw = binary.AppendVarint(binary.AppendVarint(raw, e.clock.start), e.clock.step)
	raw = appendKeys(raw, e.keys)
	raw = appendFrame(raw, e.sizes, 0)
	if raw = e.names.finish(raw); len(e.samples) > keptBytes {
		raw, e.samples = slices.Insert(e.samples, 0, raw...), nil // in place, as a rule
	} else {
		raw = append(raw, e.samples...)
		e.raw = raw
	}
	b.Size, b.Checksum = int64(len(raw)), xxh3.Hash(raw)

	e.keys, e.sizes, e.samples, e.rows, e.clock = e.keys[:0], e.sizes[:0], e.samples[:0], 0, clock{}
	return b, raw
}

// blockWireBytes is the size of a Block in a message: its fields in order, as little-endian words.
const blockWireBytes = 88

// Blocks is a list that travels between nodes. It is packed, because an offer
// lists thousands of blocks, and a heal cannot start until they are decoded.
type Blocks []Block

// MarshalBinary implements encoding.BinaryMarshaler.
func (list Blocks) MarshalBinary() ([]byte, error) {
	return list.Append(make([]byte, 0, len(list)*blockWireBytes)), nil
}

// Append appends the list's encoding to data.
func (list Blocks) Append(data []byte) []byte {
	for _, b := range list {
		for _, word := range [...]uint64{
			b.Keys.First.Hi, b.Keys.First.Lo, b.Keys.Last.Hi, b.Keys.Last.Lo, uint64(b.Offset), uint64(b.Size), b.Checksum,
			uint64(b.MinTime), uint64(b.MaxTime), uint64(b.Rows), uint64(b.Series),
		} {
			data = binary.LittleEndian.AppendUint64(data, word)
		}
	}
	return data
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (list *Blocks) UnmarshalBinary(data []byte) error {
	if len(data)%blockWireBytes != 0 {
		return fmt.Errorf("%d bytes are not a whole number of blocks", len(data))
	}
	c := cursorAt(data)
	number := func() int64 { return int64(c.Uint64()) }
	*list = make(Blocks, len(data)/blockWireBytes)
	for i := range *list {
		(*list)[i] = Block{extent.Range{First: c.key(), Last: c.key()}, number(), number(), c.Uint64(), number(), number(), number(), number()}
	}
	return nil
}
