package parse

import (
	"bytes"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"
	"google.golang.org/protobuf/encoding/protowire"
)

// nest puts a message within fields of these numbers, the outermost first.
func nest(inner []byte, numbers ...protowire.Number) []byte {
	for _, number := range slices.Backward(numbers) {
		inner = protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), inner)
	}
	return inner
}

// disguises are unknown fields that the decoder passes over, and a strict reader does not.
var disguises = [][]byte{
	nil,
	{0x7b, 0x7c},       // an empty group
	{0x7b, 0x78, 0x01}, // a group that never ends
	slices.Concat([]byte{0x78}, bytes.Repeat([]byte{0xff}, 9), []byte{0x7f}), // a number of 70 bits
}

// deepAttribute is a request whose resource has one attribute, of lists within lists.
func deepAttribute(lists int) []byte {
	return nest(nest(nil, slices.Repeat([]protowire.Number{5, 1}, lists)...), 1, 1, 1, 2)
}

func TestNothingHidesNestingFromTheLimit(t *testing.T) {
	for _, disguise := range disguises {
		body := slices.Concat(disguise, deepAttribute(maxOTLPDepth))
		require.NoError(t, pmetricotlp.NewExportRequest().UnmarshalProto(body))
		_, err := protobufMemory(body)
		require.ErrorContains(t, err, "nested past the limit", "%x", disguise)
	}
}

func listDepth(value pcommon.Value) (depth int) {
	if value.Type() != pcommon.ValueTypeSlice {
		return 0
	}
	for _, item := range value.Slice().All() {
		depth = max(depth, listDepth(item))
	}
	return depth + 1
}

// FuzzOTLPMemory compares the estimates with what the decoder does.
func FuzzOTLPMemory(f *testing.F) {
	const items = 5000
	for _, disguise := range disguises {
		f.Add(slices.Concat(disguise, deepAttribute(maxOTLPDepth/2-2)), false)
		f.Add(slices.Concat(disguise, nest(bytes.Repeat(nest(nil, 1), items), 1, 2, 2, 10)), false)
		f.Add(slices.Concat(disguise, nest(bytes.Repeat(nest(nil, 5), items), 1, 2, 2, 5, 1)), false)
	}
	for _, points := range []string{strings.Repeat("{},", items), strings.Repeat("null,", items), strings.Repeat("1,", items), `"` + strings.Repeat(",", items) + `",`} {
		f.Add([]byte(`{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"exponentialHistogram":{"dataPoints":[`+points+`{}]}}]}]}]}`), true)
	}
	f.Fuzz(func(t *testing.T, body []byte, isJSON bool) {
		request := pmetricotlp.NewExportRequest()
		decode, estimate := request.UnmarshalProto, protobufMemory
		if isJSON {
			decode, estimate = request.UnmarshalJSON, jsonMemory
		}
		memory, err := estimate(body)
		if err != nil {
			return
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_ = decode(body) // it takes memory whether or not it fails
		runtime.ReadMemStats(&after)
		// A list that grows by a quarter at a time allocates five times what it keeps.
		const garbageFactor, slackBytes = 5, 128 << 10
		require.LessOrEqual(t, int(after.TotalAlloc-before.TotalAlloc), garbageFactor*memory+slackBytes)
		for _, resource := range request.Metrics().ResourceMetrics().All() {
			for _, value := range resource.Resource().Attributes().All() {
				require.True(t, isJSON || 2*listDepth(value) <= maxOTLPDepth)
			}
		}
	})
}
