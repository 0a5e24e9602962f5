package parse

import (
	"context"
	"fmt"

	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"

	"github.com/corvane-telemetry/stemma/internal/api/jsonl"
)

// OTLP collects the rows of an OTLP metrics request, in JSON or protobuf.
func (c *Collector) OTLP(ctx context.Context, body []byte, isJSON bool) error {
	request := pmetricotlp.NewExportRequest()
	decode, estimate := request.UnmarshalProto, protobufMemory
	if isJSON {
		decode = func(body []byte) error { return request.UnmarshalJSON(keepLoneSurrogates(body)) }
		estimate = jsonMemory
	}
	memory, err := estimate(body)
	if err == nil {
		if c.charge(memory); c.err != nil {
			return c.err
		}
		err = decode(body)
	}
	if err != nil {
		return fmt.Errorf("not an OTLP metrics request: %w", err)
	}
	if err := checkOTLPVersion(body, isJSON); err != nil {
		return err
	}

	t := translator{Collector: c, ctx: ctx, labelNames: map[string]string{}}
	t.addResources(request.Metrics().ResourceMetrics())
	return c.finish()
}

// keepLoneSurrogates replaces each escape of half a character by the bytes that it stands for. They are not UTF-8, so
// only its series is rejected. The decoder would put U+FFFD for every one, which makes one series of several.
func keepLoneSurrogates(text []byte) []byte {
	var kept []byte
	from := 0
	for at, half := range jsonl.LoneSurrogates(text) {
		kept = append(append(kept, text[from:at]...), 0xed, 0x80|byte(half>>6)&0x3f, 0x80|byte(half)&0x3f)
		from = at + jsonl.EscapeBytes
	}
	if kept == nil {
		return text
	}
	return append(kept, text[from:]...)
}
