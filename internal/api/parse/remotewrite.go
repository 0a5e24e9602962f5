package parse

import (
	"fmt"

	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// The tags that matter in prometheus.WriteRequest (remote write 1.0) and
// io.prometheus.write.v2.Request.
const (
	v1Series     = 1<<3 | wireBytes
	v1Label      = 1<<3 | wireBytes
	v1LabelName  = 1<<3 | wireBytes
	v1LabelValue = 2<<3 | wireBytes
	v1Metadata   = 3<<3 | wireBytes
	v1Exemplar   = 3<<3 | wireBytes
	v1Histogram  = 4<<3 | wireBytes

	v2Symbol    = 4<<3 | wireBytes
	v2Series    = 5<<3 | wireBytes
	v2LabelRefs = 1<<3 | wireBytes
	v2LabelRef  = 1<<3 | wireVarint // the same field, not packed
	v2Histogram = 3<<3 | wireBytes
	v2Exemplar  = 4<<3 | wireBytes
	v2Metadata  = 5<<3 | wireBytes

	seriesSample = 2<<3 | wireBytes
	sampleValue  = 1<<3 | wireFixed64
	sampleTime   = 2<<3 | wireVarint
	sampleStart  = 3<<3 | wireVarint

	// symbolMemoryBytes is a string header, and room for the list to grow.
	symbolMemoryBytes = 48
)

// RemoteWrite1 collects the rows of a decompressed remote write 1.0 request.
// For series that the table knows, it allocates nothing.
func (c *Collector) RemoteWrite1(body []byte) error {
	request := message{rest: body}
	for count := 0; c.err == nil; {
		if n := c.takeUsual(&request); n > 0 {
			if bad := c.addUsual(n); bad >= 0 {
				return malformedSeries(count+bad+1, "1.0")
			}
			count += n
			continue
		}
		if !request.next() {
			break
		}
		switch request.tag {
		case v1Series:
			if count++; !c.series1(request.bytes) {
				return malformedSeries(count, "1.0")
			}
		case v1Metadata:
			c.metadata(request.bytes, nil)
		case v2Series:
			// Skipping it as an unknown field would drop its rows and report success.
			return fmt.Errorf("%w: this is a remote write 2.0 request, but its Content-Type says 1.0", ErrMalformed)
		default:
			request.skip(1)
		}
	}
	if request.broken {
		return fmt.Errorf("%w: not a remote write 1.0 request", ErrMalformed)
	}
	return c.finish()
}

func malformedSeries(number int, version string) error {
	return fmt.Errorf("%w: in series %d of a remote write %s request", ErrMalformed, number, version)
}

func (c *Collector) series1(series []byte) bool {
	// Clients put the labels first, where they are the canonical encoding.
	n := leadingLabels(series)
	if rest := series[n:]; !hasLabels(rest) && len(c.extraLabels) == 0 {
		c.startRaw(series[:n])
		return c.points(rest, v1Histogram)
	}
	c.makeRoom()
	c.readLabelFields(series)
	c.startSeries()
	return c.points(series, v1Histogram)
}

// readLabelFields sets c.pairs to the labels among the fields of a 1.0 series.
func (c *Collector) readLabelFields(series []byte) {
	c.pairs, c.pairBytes = c.pairs[:0], 0
	for m := (message{rest: series}); m.next(); {
		if m.tag != v1Label {
			continue
		}
		var name, value []byte
		label := message{rest: m.bytes}
		for label.next() {
			switch label.tag {
			case v1LabelName:
				name = label.bytes
			case v1LabelValue:
				value = label.bytes
			default:
				label.skip(2)
			}
		}
		if label.broken {
			c.err = fmt.Errorf("%w: in a label of a remote write 1.0 request", ErrMalformed)
			return
		}
		c.addLabel(fields.View(name), fields.View(value))
	}
}

// leadingLabels returns how many bytes of label fields series starts with.
func leadingLabels(series []byte) int {
	at := 0
	for at+1 < len(series) && uint64(series[at]) == v1Label {
		n := 1 + int(series[at+1])
		if n > 0x80 {
			_, n = protowire.ConsumeBytes(series[at+1:])
		}
		if n < 0 || at+1+n > len(series) {
			break
		}
		at += 1 + n
	}
	return at
}

func hasLabels(series []byte) bool {
	if len(series) > 1 && uint64(series[0]) == seriesSample && int(series[1]) == len(series)-2 && series[1] < 0x80 {
		return false // the usual case: one sample and nothing else
	}
	for m := (message{rest: series}); m.next(); {
		if m.tag == v1Label {
			return true
		}
	}
	return false
}

// RemoteWrite2 collects the rows of a decompressed remote write 2.0 request.
func (c *Collector) RemoteWrite2(body []byte) error {
	c.symbols = c.symbols[:0]
	request := message{rest: body}
	for c.err == nil && request.next() {
		switch request.tag {
		case v2Symbol:
			c.symbols = append(c.symbols, fields.View(request.bytes))
			c.charge(symbolMemoryBytes)
		case v2Series:
		case v1Series:
			return fmt.Errorf("%w: this is a remote write 1.0 request, but its Content-Type says 2.0", ErrMalformed)
		default:
			if number := request.tag >> 3; number >= v2Symbol>>3 {
				request.skip(v2Series >> 3)
			}
		}
	}
	if request.broken {
		return fmt.Errorf("%w: not a remote write 2.0 request", ErrMalformed)
	}

	request = message{rest: body}
	for count := 0; c.err == nil && request.next(); {
		if request.tag != v2Series {
			continue
		}
		if count++; !c.series2(request.bytes) {
			return malformedSeries(count, "2.0")
		}
	}
	return c.finish()
}

func (c *Collector) series2(series []byte) bool {
	c.beginLabels()
	var name string
	refs, inRange := 0, true
	addRef := func(ref uint64) {
		switch refs++; {
		case ref >= uint64(len(c.symbols)):
			inRange = false
		case refs%2 == 1:
			name = c.symbols[ref]
		default:
			c.addLabel(name, c.symbols[ref])
		}
	}
	for m := (message{rest: series}); m.next(); {
		switch m.tag {
		case v2LabelRef:
			addRef(m.number)
		case v2LabelRefs:
			for packed := m.bytes; len(packed) > 0; {
				ref, n := protowire.ConsumeVarint(packed)
				if n < 0 {
					return false
				}
				addRef(ref)
				packed = packed[n:]
			}
		}
	}
	c.startSeries()
	exemplars := c.memos.Exemplars
	if !c.points(series, v2Histogram) {
		return false
	}
	if !inRange || refs%2 == 1 {
		current := c.pending.count - 1
		c.rejects.add(BadLabels, c.pending.rows[current], func() string {
			return fmt.Sprintf("%s: labels_refs must be pairs of indexes into the %d symbols", describeSeries(fields.View(c.pending.labels[current])), len(c.symbols))
		})
		c.pending.labels[current], c.memos.Exemplars = nil, exemplars
	}
	return true
}

// points adds the samples and histograms among the fields of a series. Those
// of 2.0 extend those of 1.0, so one reader serves both.
func (c *Collector) points(series []byte, histogramTag uint64) bool {
	var metadata []byte
	m := message{rest: series}
	for c.err == nil && m.next() {
		switch {
		case m.tag == seriesSample:
			if !c.sample(m.bytes) {
				return false
			}
		case m.tag == histogramTag:
			if !c.histogram(m.bytes) {
				return false
			}
		case m.tag == v1Exemplar: // each version's exemplars have the tag of the other's histograms
			c.exemplar1(m.bytes)
		case m.tag == v2Exemplar:
			c.exemplar2(m.bytes)
		case m.tag == v2Metadata && histogramTag == v2Histogram:
			metadata = m.bytes
		case m.tag&7 != wireBytes && (m.tag != v2LabelRef || histogramTag != v2Histogram):
			m.skip(histogramTag >> 3)
		}
	}
	if metadata != nil && c.err == nil {
		c.metadata(metadata, series)
	}
	return !m.broken
}

func (c *Collector) sample(sample []byte) bool {
	if t, value, ok := usualSample(sample); ok {
		c.add(t, value, "")
		return true
	}
	var value uint64
	var t, start int64
	m := message{rest: sample}
	for m.next() {
		switch m.tag {
		case sampleValue:
			value = m.number
		case sampleTime:
			t = int64(m.number)
		case sampleStart:
			start = int64(m.number)
		default:
			m.skip(2)
		}
	}
	if !m.broken {
		c.add(t, value, c.startExtra(start))
	}
	return !m.broken
}

// startExtra encodes a start timestamp. Neighbouring rows tend to share one.
func (c *Collector) startExtra(start int64) string {
	if start != c.lastStart {
		c.lastStart, c.lastStartExtra = start, rows.EncodeExtra(rows.Extra{Start: start})
	}
	return c.lastStartExtra
}

func (c *Collector) histogram(encoded []byte) bool {
	if !c.histogramFits(len(encoded)) {
		return true
	}
	var h writev2.Histogram
	if h.Unmarshal(encoded) != nil {
		return false
	}
	extra := rows.Extra{Start: h.StartTimestamp}
	if h.IsFloatHistogram() {
		extra.FloatHistogram = h.ToFloatHistogram()
	} else {
		extra.Histogram = h.ToIntHistogram()
	}
	c.addHistogram(h.Timestamp, extra)
	return true
}
