package parse

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"
)

const (
	// maxOTLPDepth bounds the nesting of messages, which the decoder follows
	// by recursion.
	maxOTLPDepth = 64
	// What the decoder may allocate for one message: down to a data point, and
	// below that, where there are only attributes.
	otlpPointDepth       = 4
	otlpPointMemoryBytes = 256
	otlpFieldMemoryBytes = 64
	// otlpMemoryFactor, per byte of the body, covers strings and packed numbers.
	otlpMemoryFactor = 8
)

// OTLP collects the rows of an OTLP metrics request, in JSON or protobuf.
func (c *Collector) OTLP(ctx context.Context, body []byte, isJSON bool) error {
	request := pmetricotlp.NewExportRequest()
	decode, estimate := request.UnmarshalProto, protobufMemory
	if isJSON {
		decode, estimate = request.UnmarshalJSON, jsonMemory
	}
	memory, err := estimate(body)
	if err == nil {
		if c.charge(memory + otlpMemoryFactor*len(body)); c.err != nil {
			return c.err
		}
		err = decode(body)
	}
	if err != nil {
		return fmt.Errorf("not an OTLP metrics request: %w", err)
	}

	t := translator{Collector: c, ctx: ctx, labelNames: map[string]string{}}
	for _, resource := range request.Metrics().ResourceMetrics().All() {
		t.addResource(resource)
	}
	return c.finish()
}

// protobufMemory bounds what decoding allocates for messages, which is up to a
// hundred times their size. It needs no schema: whatever could be a message is
// counted as one.
func protobufMemory(body []byte) (int, error) {
	memory, tooDeep := 0, false
	var walk func(buf []byte, depth int)
	walk = func(buf []byte, depth int) {
		tooDeep = tooDeep || depth > maxOTLPDepth
		for m := (message{rest: buf}); !tooDeep && m.next(); {
			if m.tag&7 != wireBytes {
				continue
			}
			if depth <= otlpPointDepth {
				memory += otlpPointMemoryBytes
			} else {
				memory += otlpFieldMemoryBytes
			}
			walk(m.bytes, depth+1)
		}
	}
	if walk(body, 0); tooDeep {
		return 0, fmt.Errorf("messages are nested past the limit of %d", maxOTLPDepth)
	}
	return memory, nil
}

// jsonMemory is protobufMemory for JSON, where validating bounds the nesting.
func jsonMemory(body []byte) (int, error) {
	if !json.Valid(body) {
		return 0, errors.New("the body is not valid JSON")
	}
	return otlpPointMemoryBytes * bytes.Count(body, []byte("{")), nil
}
