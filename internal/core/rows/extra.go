package rows

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"

	"github.com/prometheus/prometheus/model/histogram"
)

// Extra is what a row may carry beside its time and value. At most one of the
// histograms is set, and then the row's value is [Extra.Value].
type Extra struct {
	// Start is when the counter or histogram began, in milliseconds, or 0.
	Start          int64
	Histogram      *histogram.Histogram
	FloatHistogram *histogram.FloatHistogram
}

// The bits of an encoded extra's first byte.
const (
	extraStart = 1 << iota
	extraHistogram
	extraFloatHistogram
	extraExempt
)

// Value returns the value of a row that carries e's histogram: the bits of its
// sum. A stale marker thus looks the same in every kind of row.
func (e Extra) Value() uint64 {
	switch {
	case e.Histogram != nil:
		return math.Float64bits(e.Histogram.Sum)
	case e.FloatHistogram != nil:
		return math.Float64bits(e.FloatHistogram.Sum)
	}
	return 0
}

// IsHistogram reports whether an encoded extra holds a native histogram.
func IsHistogram(extra string) bool {
	return extra != "" && extra[0]&(extraHistogram|extraFloatHistogram) != 0
}

// EncodeExtra returns the one encoding of e, which is "" for the zero Extra.
// Every field survives bit for bit, the counter reset hint included.
func EncodeExtra(e Extra) string {
	var scratch [256]byte
	buf := scratch[:1]
	if e.Start != 0 {
		buf[0] |= extraStart
		buf = binary.AppendVarint(buf, e.Start)
	}
	if h := e.Histogram; h != nil {
		buf[0] |= extraHistogram
		buf = binary.AppendVarint(append(buf, byte(h.CounterResetHint)), int64(h.Schema))
		buf = appendFloat(buf, h.ZeroThreshold)
		buf = appendList(buf, h.CustomValues, appendFloat)
		buf = appendList(appendList(buf, h.NegativeSpans, appendSpan), h.PositiveSpans, appendSpan)
		buf = appendFloat(binary.AppendUvarint(binary.AppendUvarint(buf, h.ZeroCount), h.Count), h.Sum)
		buf = appendList(appendList(buf, h.NegativeBuckets, binary.AppendVarint), h.PositiveBuckets, binary.AppendVarint)
	} else if h := e.FloatHistogram; h != nil {
		buf[0] |= extraFloatHistogram
		buf = binary.AppendVarint(append(buf, byte(h.CounterResetHint)), int64(h.Schema))
		buf = appendFloat(buf, h.ZeroThreshold)
		buf = appendList(buf, h.CustomValues, appendFloat)
		buf = appendList(appendList(buf, h.NegativeSpans, appendSpan), h.PositiveSpans, appendSpan)
		buf = appendFloat(appendFloat(appendFloat(buf, h.ZeroCount), h.Count), h.Sum)
		buf = appendList(appendList(buf, h.NegativeBuckets, appendFloat), h.PositiveBuckets, appendFloat)
	}
	if buf[0] == 0 {
		return ""
	}
	return string(buf)
}

// DecodeExtra is the inverse of [EncodeExtra]. The histogram that it returns
// is the caller's to change. It passes over exemptions.
func DecodeExtra(extra string) (Extra, error) {
	var e Extra
	if extra = AsSent(extra); extra == "" {
		return e, nil
	}
	c := newCursor([]byte(extra))
	kind := c.Byte()
	if kind&extraStart != 0 {
		e.Start = c.Varint()
	}
	switch kind &^ extraStart {
	case 0:
	case extraHistogram:
		e.Histogram = &histogram.Histogram{
			CounterResetHint: histogram.CounterResetHint(c.Byte()),
			Schema:           int32(c.Varint()),
			ZeroThreshold:    c.float(),
			CustomValues:     readList(c, (*cursor).float),
			NegativeSpans:    readList(c, (*cursor).span),
			PositiveSpans:    readList(c, (*cursor).span),
			ZeroCount:        c.Uvarint(),
			Count:            c.Uvarint(),
			Sum:              c.float(),
			NegativeBuckets:  readList(c, (*cursor).Varint),
			PositiveBuckets:  readList(c, (*cursor).Varint),
		}
	case extraFloatHistogram:
		e.FloatHistogram = &histogram.FloatHistogram{
			CounterResetHint: histogram.CounterResetHint(c.Byte()),
			Schema:           int32(c.Varint()),
			ZeroThreshold:    c.float(),
			CustomValues:     readList(c, (*cursor).float),
			NegativeSpans:    readList(c, (*cursor).span),
			PositiveSpans:    readList(c, (*cursor).span),
			ZeroCount:        c.float(),
			Count:            c.float(),
			Sum:              c.float(),
			NegativeBuckets:  readList(c, (*cursor).float),
			PositiveBuckets:  readList(c, (*cursor).float),
		}
	default:
		c.Fail()
	}
	if !c.Done() {
		return Extra{}, fmt.Errorf("%w: extra of %d bytes", ErrMalformed, len(extra))
	}
	return e, nil
}

// HistogramLayout returns the part of an extra that says which buckets its histogram has, or "" if it has no histogram.
func HistogramLayout(extra string) string {
	if !IsHistogram(extra) {
		return ""
	}
	extra = AsSent(extra)
	c := newCursor([]byte(extra))
	if c.Byte()&extraStart != 0 {
		c.Varint()
	}
	c.Byte() // the hint
	from := len(extra) - len(c.Rest)
	c.Varint()
	c.float()
	for _, numbers := range [...]int{1, 2, 2} { // in each bound, and in each span of either sign
		for left := c.Items() * numbers; left > 0; left-- {
			c.Uvarint()
		}
	}
	return extra[from:max(from, len(extra)-len(c.Rest))]
}

// appendFloat reverses the bytes, which makes round numbers short varints.
func appendFloat(buf []byte, f float64) []byte {
	return binary.AppendUvarint(buf, bits.ReverseBytes64(math.Float64bits(f)))
}

func (c *cursor) float() float64 { return math.Float64frombits(bits.ReverseBytes64(c.Uvarint())) }

func appendSpan(buf []byte, span histogram.Span) []byte {
	return binary.AppendUvarint(binary.AppendVarint(buf, int64(span.Offset)), uint64(span.Length))
}

func (c *cursor) span() histogram.Span {
	return histogram.Span{Offset: int32(c.Varint()), Length: uint32(c.Uvarint())}
}

func appendList[T any](buf []byte, list []T, appendOne func([]byte, T) []byte) []byte {
	buf = binary.AppendUvarint(buf, uint64(len(list)))
	for _, item := range list {
		buf = appendOne(buf, item)
	}
	return buf
}

func readList[T any](c *cursor, readOne func(*cursor) T) []T {
	n := c.Items()
	if n == 0 {
		return nil
	}
	list := make([]T, n)
	for i := range list {
		list[i] = readOne(c)
	}
	return list
}

// ExemptionsBytes returns the most that so many exemptions add to an extra.
func ExemptionsBytes(count int) int { return 2 + exemptionBytes*count }
