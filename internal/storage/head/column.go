package head

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/prefetch"
)

// Each sample starts with a byte of flags. Then come the bytes in which its
// value differs from the previous one, and what the flags announce.
const (
	// The value is the previous one, XOR a word that has `flags&valueBytes`
	// bytes stored and `flags>>skippedShift&skippedBytes` zero bytes above.
	valueBytes   = 0x0f
	skippedShift = 4
	skippedBytes = 0x03
	// newStep: a varint follows, the change in the step between times.
	newStep = 0x40
	// newExtra: a varint follows, the extraID of this and later samples.
	newExtra = 0x80

	wordBytes = 8
	// columnsAhead is how many columns are prefetched at once, and how far ahead.
	columnsAhead = 8
	// chunkBytes makes a column a cache line and a half.
	chunkBytes = 63
)

// chunk is a run of whole samples, about three bytes each. After every flags
// byte there is room for a word, so values are loaded and stored whole.
type chunk struct {
	previous chunkID
	used     uint8
	bytes    [chunkBytes]byte
}

// chunkID and extraID are an index in the sampleStore plus one, or 0 for none.
type (
	chunkID uint32
	extraID uint32
)

// column is the samples of one series in order of arrival.
//
// The newest are inside the column. A scrape therefore writes its rows to
// consecutive memory, and allocates only when a chunk fills.
type column struct {
	// The last sample: its time, the step that led there, its value and extra.
	time, step int64
	value      uint64
	extra      extraID
	tail       chunk // empty only before the first sample
}

// sampleStore is what columns keep outside themselves. The garbage collector
// has nothing to follow in the chunks.
type sampleStore struct {
	chunks     paged[chunk]
	extras     paged[string]
	extraBytes int64
}

func (st *sampleStore) chunk(id chunkID) *chunk { return st.chunks.at(uint32(id - 1)) }

func (st *sampleStore) extra(id extraID) string {
	if id == 0 {
		return ""
	}
	return *st.extras.at(uint32(id - 1))
}

// append adds a sample to c, unless it repeats the last one. It returns the bytes that the store has grown by.
func (st *sampleStore) append(c *column, t int64, value uint64, extra string) (grown int) {
	first, sameExtra := c.tail.used == 0, st.extra(c.extra) == extra
	if t == c.time && value == c.value && sameExtra && !first {
		return 0
	}

	var flags byte
	room := 1 + wordBytes
	step := t - c.time
	stepChange := protowire.EncodeZigZag(step - c.step)
	if stepChange != 0 {
		flags |= newStep
		room += protowire.SizeVarint(stepChange)
	}
	if !sameExtra {
		flags |= newExtra
		room += binary.MaxVarintLen32
		if c.extra = 0; extra != "" {
			c.extra = extraID(st.extras.add(extra) + 1)
			st.extraBytes, grown = st.extraBytes+int64(len(extra)), len(extra)
		}
	}
	if int(c.tail.used)+room > chunkBytes {
		c.tail.previous, c.tail.used = chunkID(st.chunks.add(c.tail)+1), 0
		grown += chunkBytes
	}

	out := c.tail.bytes[c.tail.used:]
	size := putChange(out, flags, value^c.value)
	if flags&newStep != 0 {
		size += binary.PutUvarint(out[size:], stepChange)
	}
	if flags&newExtra != 0 {
		size += binary.PutUvarint(out[size:], uint64(c.extra))
	}
	c.tail.used += uint8(size)

	if first {
		step = 0 // the first time is no guide to the step
	}
	c.time, c.step, c.value = t, step, value
	return grown
}

// appendSteady appends one row to each of the columns in turn, for as long as only the value is news.
// It returns how many it took. The rows have no extras.
func appendSteady(columns []column, times []int64, values []uint64) int {
	n := min(len(columns), len(times))
	columns, times, values = columns[:n], times[:n], values[:n]
	for i := range columns {
		if i%columnsAhead == 1 { // not at 0, where a client that shuffles its series stops
			prefetch.Slice(columns[min(i+columnsAhead, n):min(i+2*columnsAhead, n)])
		}
		c := &columns[i]
		if c.step == 0 || times[i]-c.time != c.step || c.extra != 0 || c.tail.used > chunkBytes-1-wordBytes {
			return i
		}
		c.tail.used += uint8(putChange(c.tail.bytes[c.tail.used:], 0, values[i]^c.value))
		c.time, c.value = times[i], values[i]
	}
	return n
}

// appendSteady is the function of that name for rows that all go to one column.
func (c *column) appendSteady(times []int64, values []uint64) (n int) {
	if c.step == 0 || c.extra != 0 {
		return 0
	}
	t, value, used := c.time, c.value, int(c.tail.used)
	for values = values[:len(times)]; n < len(times) && times[n]-t == c.step && used <= chunkBytes-1-wordBytes; n++ {
		used += putChange(c.tail.bytes[used:], 0, values[n]^value)
		t, value = times[n], values[n]
	}
	c.time, c.value, c.tail.used = t, value, uint8(used)
	return n
}

// putChange writes a sample's flags and the change in its value, and returns their size.
func putChange(out []byte, flags byte, change uint64) int {
	skipped := min(bits.LeadingZeros64(change)/8, skippedBytes)
	change <<= 8 * skipped
	stored := wordBytes - bits.TrailingZeros64(change)/8
	out[0] = flags | byte(stored|skipped<<skippedShift)
	binary.BigEndian.PutUint64(out[1:], change)
	return 1 + stored
}

// read appends c's samples in [minT, maxT], in order of arrival.
func (st *sampleStore) read(c *column, minT, maxT int64, into *rows.Samples) {
	st.decode(st.appendChain(make([]*chunk, 0, 32), &c.tail), position{}, minT, maxT, into, nil)
}

// appendChain appends a column's chunks, the newest first.
func (st *sampleStore) appendChain(chain []*chunk, tail *chunk) []*chunk {
	chain = append(chain, tail)
	for id := tail.previous; id != 0; id = st.chunk(id).previous {
		chain = append(chain, st.chunk(id))
	}
	return chain
}

// position is what the samples of a chunk are relative to. The zero value is that of a column's first.
type position struct {
	time, step int64
	value      uint64
	extra      string
	begun      bool
}

// decode is read for some of a chain, and returns the position after it. If w is not nil, it takes the samples instead.
func (st *sampleStore) decode(chain []*chunk, from position, minT, maxT int64, into *rows.Samples, w *window) position {
	t, step, value, extra, first := from.time, from.step, from.value, from.extra, !from.begun
	for _, chunk := range slices.Backward(chain) {
		data := &chunk.bytes
		for at, end := 0, int(chunk.used); at < end; first = false {
			flags := data[at]
			if flags < newStep && !first && w == nil && extra == "" && len(into.Extras) == 0 {
				at, t, value = chunk.decodeSteady(at, t, step, value, minT, maxT, into)
				continue
			}
			value ^= chunk.change(at)
			at += 1 + int(flags&valueBytes)
			if flags&newStep != 0 {
				stepChange, n := binary.Varint(data[at:])
				step, at = step+stepChange, at+n
			}
			if flags&newExtra != 0 {
				id, n := binary.Uvarint(data[at:])
				extra, at = st.extra(extraID(id)), at+n
			}
			if t += step; first {
				step = 0
			}
			if t < minT || maxT < t {
				continue
			}
			if w == nil {
				into.Append(t, value, extra)
			} else {
				maxT = w.take(rows.Row{Time: t, Value: value, Extra: extra}, into)
			}
		}
	}
	return position{t, step, value, extra, !first}
}

// decodeSteady is decode for the plain floats from at on of which only the value is news. It returns where they end, and the last of them.
func (c *chunk) decodeSteady(at int, t, step int64, value uint64, minT, maxT int64, into *rows.Samples) (int, int64, uint64) {
	n, end := into.Len(), int(c.used)
	room := n + end - at // a sample takes at least a byte
	times, values := slices.Grow(into.Times, end-at)[:room], slices.Grow(into.Values, end-at)[:room]
	for ; at < end && c.bytes[at] < newStep; at += 1 + int(c.bytes[at]&valueBytes) {
		t, value = t+step, value^c.change(at)
		if times[n], values[n] = t, value; minT <= t && t <= maxT {
			n++
		}
	}
	into.Times, into.Values = times[:n], values[:n]
	return at, t, value
}

// change is the inverse of putChange, for the sample that begins at an offset.
func (c *chunk) change(at int) uint64 {
	flags := c.bytes[at]
	stored := binary.BigEndian.Uint64(c.bytes[at+1:at+1+wordBytes]) &^ (^uint64(0) >> (8 * (flags & valueBytes)))
	return stored >> (8 * (flags >> skippedShift & skippedBytes))
}

const pageItems = 512

// paged is a list that grows a page at a time, so that growing neither copies
// what it has nor leaves much room unused. Only the first page starts small.
type paged[T any] struct {
	pages [][]T // all but the last have pageItems items
	count uint32
}

// at returns item i. The pointer is good until the next add.
func (p *paged[T]) at(i uint32) *T { return &p.pages[i/pageItems][i%pageItems] }

// from returns item i and those after it in its page, or nothing if i is the count.
func (p *paged[T]) from(i uint32) []T {
	if i == p.count {
		return nil
	}
	return p.pages[i/pageItems][i%pageItems:]
}

// add appends an item and returns its index.
func (p *paged[T]) add(item T) uint32 {
	i := p.count
	if i%pageItems == 0 {
		p.pages = append(p.pages, make([]T, 0, min(i, pageItems)))
	}
	page := &p.pages[i/pageItems]
	*page = append(*page, item)
	p.count++
	return i
}

func (p *paged[T]) bytes() int64 {
	var item T
	return int64(p.count) * int64(unsafe.Sizeof(item))
}
