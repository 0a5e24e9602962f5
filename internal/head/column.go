package head

import (
	"encoding/binary"
	"math/bits"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/corvane-telemetry/stemma/internal/rows"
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
	// newExtra: a string follows, the extra of this and later samples.
	newExtra = 0x80

	// wordBytes of room after the samples let whole words be loaded and stored.
	wordBytes      = 8
	maxFixedBytes  = 1 + wordBytes + 2*binary.MaxVarintLen64
	firstDataBytes = 64
)

// column is the samples of one series in order of arrival, about three bytes
// each. It fills one cache line.
//
// The bytes in data never change, so a copy of the column can be read without
// a lock while the original grows.
type column struct {
	series *rows.Series
	data   []byte
	// The last sample: its time, the step that led there, its value, and where
	// its extra lies in data.
	time, step           int64
	value                uint64
	extraStart, extraEnd uint32
}

// append adds a sample and returns by how many bytes the column's memory grew.
func (c *column) append(t int64, value uint64, extra string) (grown int) {
	sameExtra := string(c.data[c.extraStart:c.extraEnd]) == extra
	if t == c.time && value == c.value && sameExtra && len(c.data) > 0 {
		return 0
	}
	if need := len(c.data) + maxFixedBytes + len(extra); need > cap(c.data) {
		size := max(need, cap(c.data)+cap(c.data)/2, firstDataBytes)
		larger := append([]byte(nil), make([]byte, size)...) // takes the allocator's whole size class
		grown = cap(larger) - cap(c.data)
		c.data = larger[:copy(larger, c.data)]
	}

	start := len(c.data)
	change := value ^ c.value
	skipped := min(bits.LeadingZeros64(change)/8, skippedBytes)
	change <<= 8 * skipped
	stored := wordBytes - bits.TrailingZeros64(change)/8
	flags := byte(stored | skipped<<skippedShift)
	data := binary.BigEndian.AppendUint64(c.data[:start+1], change)[:start+1+stored]

	step := t - c.time
	if step != c.step {
		flags |= newStep
		data = binary.AppendVarint(data, step-c.step)
	}
	if !sameExtra {
		flags |= newExtra
		data = protowire.AppendString(data, extra)
		c.extraStart, c.extraEnd = uint32(len(data)-len(extra)), uint32(len(data))
	}
	data[start] = flags
	if start == 0 {
		step = 0 // the first time is no guide to the step
	}
	c.data = c.data[:len(data)]
	c.time, c.step, c.value = t, step, value
	return grown
}

// read replaces into with the normalized samples in [minT, maxT].
func (c *column) read(minT, maxT int64, into *rows.Samples) {
	into.Reset()
	var (
		t, step int64
		value   uint64
		extra   string
	)
	for data, first := c.data, true; len(data) > 0; first = false {
		flags := data[0]
		stored := int(flags & valueBytes)
		value ^= highBytes(data[1:], stored) >> (8 * (flags >> skippedShift & skippedBytes))
		data = data[1+stored:]
		if flags&newStep != 0 {
			change, n := binary.Varint(data)
			step, data = step+change, data[n:]
		}
		if flags&newExtra != 0 {
			var n int
			extra, n = protowire.ConsumeString(data)
			data = data[n:]
		}
		if t += step; first {
			step = 0
		}
		if minT <= t && t <= maxT {
			into.Append(t, value, extra)
		}
	}
	into.Normalize()
}

// highBytes returns a word whose n most significant bytes are the first of
// data. It looks no further than len(data), where a writer may be at work.
func highBytes(data []byte, n int) uint64 {
	if len(data) < wordBytes {
		var padded [wordBytes]byte
		copy(padded[:], data)
		data = padded[:]
	}
	return binary.BigEndian.Uint64(data) &^ (^uint64(0) >> (8 * n))
}
