package parse

import (
	"encoding/binary"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
	"github.com/corvane-telemetry/stemma/internal/sys/prefetch"
)

// Nearly every series of a remote write 1.0 request is known, and ends with its
// only sample. That can be read from the back, and the bytes before it looked up
// unparsed: the table has only canonical labels, so a hit proves the guess.

const (
	// A time takes six bytes from 1971 to 2109. A value of 0 is left out.
	zeroSampleBytes = 1 + 6
	fullSampleBytes = 1 + 8 + zeroSampleBytes
	// aheadBytes is how far ahead the body is prefetched. A large one has left the nearest caches.
	aheadBytes = 2048
)

// usualChunk is series that look usual.
type usualChunk struct {
	whole, labels [rows.ChunkSeries][]byte
	times         [rows.ChunkSeries]int64
	values        [rows.ChunkSeries]uint64
}

// takeUsual fills the chunk from the front of a request, and returns how many series it took.
func (c *Collector) takeUsual(request *message) (n int) {
	u, rowLimits := &c.usual, &c.limits
	if rowLimits.checkEverySeries() || len(c.extraLabels) > 0 {
		return 0
	}
	rest, minTime := request.rest, rowLimits.unblockedFrom()
	for ; n < rows.ChunkSeries && len(rest) > 3 && uint64(rest[0]) == v1Series; n++ {
		start, size := 2, int(rest[1])
		if size >= 0x80 {
			start, size = 3, size&0x7f|int(rest[2])<<7
		}
		if size >= 1<<14 || start+size > len(rest) {
			break
		}
		prefetch.Slice(rest[min(len(rest), aheadBytes):min(len(rest), aheadBytes+start+size)])
		series := rest[start : start+size]
		labels, sample := cutLastSample(series)
		t, value, ok := usualSample(sample)
		if !ok || t < minTime || t > rowLimits.MaxTime {
			break
		}
		u.whole[n], u.labels[n], u.times[n], u.values[n] = series, labels, t, value
		rest = rest[start+size:]
	}
	request.rest = rest
	return n
}

// addUsual adds the rows of the chunk's first n series, parsing only those that
// are neither known nor plain. It returns the index of one that is malformed, or -1.
func (c *Collector) addUsual(n int) int {
	u := &c.usual
	var found [rows.ChunkSeries]*rows.Handle
	c.table.LookupAll(c.limits.Tenant, u.labels[:n], found[:])
	if !slices.Contains(found[:n], nil) {
		c.settle()
		c.batch.Series = append(c.batch.Series, found[:n]...)
		c.batch.AppendAll(&rows.Samples{Times: u.times[:n], Values: u.values[:n]})
		c.charge(n * rowMemoryBytes)
		return -1
	}
	for i, s := range found[:n] {
		if s != nil || isPlain(fields.View(u.labels[i])) {
			c.startSought(u.labels[i], s)
			c.add(u.times[i], u.values[i], "")
		} else if !c.series1(u.whole[i]) {
			return i
		}
	}
	return -1
}

// cutLastSample splits off what looks like a last field with a sample of a usual size.
func cutLastSample(series []byte) (before, sample []byte) {
	for _, size := range [...]int{fullSampleBytes, zeroSampleBytes} {
		if at := len(series) - 2 - size; at > 0 && uint64(series[at]) == seriesSample && int(series[at+1]) == size {
			return series[:at], series[at+2:]
		}
	}
	return nil, nil
}

// usualSample reads a sample that has a value, unless that is 0, and then a time of six bytes.
func usualSample(sample []byte) (t int64, value uint64, ok bool) {
	if len(sample) == fullSampleBytes && uint64(sample[0]) == sampleValue {
		value, sample = binary.LittleEndian.Uint64(sample[1:]), sample[9:]
	}
	if len(sample) != zeroSampleBytes || uint64(sample[0]) != sampleTime {
		return 0, 0, false
	}
	w := uint64(binary.LittleEndian.Uint32(sample[1:])) | uint64(binary.LittleEndian.Uint16(sample[5:]))<<32
	t = int64(w&0x7f | w>>1&(0x7f<<7) | w>>2&(0x7f<<14) | w>>3&(0x7f<<21) | w>>4&(0x7f<<28) | w>>5&(0x7f<<35))
	return t, value, w&0x8080_8080_8080 == 0x0080_8080_8080
}
