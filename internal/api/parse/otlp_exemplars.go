package parse

import (
	"bytes"
	"context"
	"encoding/json"
	"regexp"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// The decoder refuses a whole request for one exemplar that it cannot read, as with a trace id of 8 bytes. So after a
// refusal each exemplar is given to it alone, and the request is decoded again without those that fail.

// exemplarPaths are the fields that lead from a request to the exemplars of gauges, sums and both kinds of histogram.
var exemplarPaths = [][]uint64{{1, 2, 2, 5, 1, 5}, {1, 2, 2, 7, 1, 5}, {1, 2, 2, 9, 1, 8}, {1, 2, 2, 10, 1, 11}}

// unknownPointField is a tag of one byte that no kind of point has.
const unknownPointField = byte(15<<3 | wireBytes)

func pruneProtobufExemplars(ctx context.Context, body []byte) []byte {
	var walk func(encoded []byte, path []uint64)
	walk = func(encoded []byte, path []uint64) {
		for m, field := (message{rest: encoded}), encoded; m.next(); field = m.rest {
			switch {
			case uint64(field[0]) != path[0]<<3|wireBytes || ctx.Err() != nil:
			case len(path) > 1:
				walk(m.bytes, path[1:])
			case len(m.bytes) > 0 && !isProtobufExemplar(m.bytes):
				field[0] = unknownPointField
			}
		}
	}
	body = bytes.Clone(body)
	for _, path := range exemplarPaths {
		walk(body, path)
	}
	return body
}

func isProtobufExemplar(encoded []byte) bool {
	if len(encoded) > maxExemplarBytes {
		return false
	}
	for _, number := range slices.Backward(exemplarPaths[0]) {
		encoded = protowire.AppendBytes([]byte{byte(number<<3 | wireBytes)}, encoded)
	}
	_, err := decodeProtobuf(encoded)
	return err == nil
}

// exemplarsKey cannot match within a string of valid JSON, where quotes are escaped.
var exemplarsKey = regexp.MustCompile(`"exemplars"\s*:`)

func pruneJSONExemplars(ctx context.Context, rest []byte) (pruned []byte) {
	for key := exemplarsKey.FindIndex(rest); key != nil && ctx.Err() == nil; key = exemplarsKey.FindIndex(rest) {
		pruned, rest = append(pruned, rest[:key[1]]...), rest[key[1]:]
		var all []json.RawMessage
		list := json.NewDecoder(bytes.NewReader(rest))
		_ = list.Decode(&all) // what is not a list has no exemplars
		kept, _ := json.Marshal(slices.DeleteFunc(all, func(e json.RawMessage) bool { return ctx.Err() != nil || !isJSONExemplar(e) }))
		pruned, rest = append(pruned, kept...), rest[list.InputOffset():]
	}
	return append(pruned, rest...)
}

func isJSONExemplar(text []byte) bool {
	const before, after = `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"gauge":{"dataPoints":[{"exemplars":[`, `]}]}}]}]}]}`
	_, err := decodeJSON(slices.Concat([]byte(before), text, []byte(after)))
	return err == nil
}
