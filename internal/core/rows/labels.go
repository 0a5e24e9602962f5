package rows

import (
	"encoding/binary"
	"iter"

	"github.com/prometheus/prometheus/model/labels"
	"google.golang.org/protobuf/encoding/protowire"
)

// MetricName is the label that holds a metric's name.
const MetricName = "__name__"

// The protobuf tags of TimeSeries.labels, Label.name and Label.value in remote
// write 1.0.
const (
	labelTag = 0x0a
	nameTag  = 0x0a
	valueTag = 0x12
)

// EncodeLabels returns the canonical encoding of a label set: the labels with
// a value, sorted by name, written as the repeated labels field of a remote
// write 1.0 TimeSeries. A well-behaved client sends exactly these bytes, so a
// known series is found without parsing them.
func EncodeLabels(set labels.Labels) string {
	var scratch [512]byte
	buf := scratch[:0]
	set.Range(func(l labels.Label) { buf = AppendLabel(buf, l.Name, l.Value) })
	return string(buf)
}

// AppendLabel appends one label in the canonical encoding, or nothing if its
// value is empty. The caller appends labels in order of name.
func AppendLabel(buf []byte, name, value string) []byte {
	if value == "" {
		return buf
	}
	size := 2 + protowire.SizeBytes(len(name)) + protowire.SizeBytes(len(value))
	buf = binary.AppendUvarint(append(buf, labelTag), uint64(size))
	buf = protowire.AppendString(append(buf, nameTag), name)
	return protowire.AppendString(append(buf, valueTag), value)
}

// DecodeLabels is the inverse of [EncodeLabels].
func DecodeLabels(encoded string) labels.Labels {
	builder := labels.NewScratchBuilder(16)
	for name, value := range AllLabels(encoded) {
		builder.Add(name, value)
	}
	return builder.Labels()
}

// LabelValue returns the value of one label, or "" if the set lacks it.
func LabelValue(encoded, name string) string {
	for n, value := range AllLabels(encoded) {
		if n == name {
			return value
		}
	}
	return ""
}

// AllLabels yields each name and value, as substrings of encoded. It stops at
// the first label that is malformed.
func AllLabels(encoded string) iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for rest := encoded; ; {
			name, value, after, ok := CutLabel(rest)
			if !ok || !yield(name, value) {
				return
			}
			rest = after
		}
	}
}

// CutLabel splits the first label off an encoded set. It reports false unless
// the set starts with a label laid out exactly as [AppendLabel] would.
func CutLabel(encoded string) (name, value, rest string, ok bool) {
	label, rest, ok := cutField(encoded, labelTag)
	if !ok {
		return "", "", "", false
	}
	name, label, ok = cutField(label, nameTag)
	if !ok {
		return "", "", "", false
	}
	value, label, ok = cutField(label, valueTag)
	return name, value, rest, ok && label == "" && value != ""
}

// cutField splits off a length-delimited field that has the given tag and a
// length written in the fewest bytes.
func cutField(s string, tag byte) (field, rest string, ok bool) {
	if len(s) < 2 || s[0] != tag {
		return "", "", false
	}
	size, start := int(s[1]), 2
	if size >= 0x80 {
		long, n := binary.Uvarint([]byte(s[1:min(len(s), 1+binary.MaxVarintLen32)]))
		if n != protowire.SizeVarint(long) || long > uint64(len(s)) {
			return "", "", false
		}
		size, start = int(long), 1+n
	}
	if size > len(s)-start {
		return "", "", false
	}
	return s[start : start+size], s[start+size:], true
}
