package parse

import (
	"bytes"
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
		decode = func(body []byte) error { return request.UnmarshalJSON(keepLoneSurrogates(hideNulls(body))) }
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

// hideNulls gives each field of valid JSON that is null a name that the decoder does not know, and so skips.
// In protobuf's JSON a null is a field that is not set, but the decoder refuses one for a number.
func hideNulls(text []byte) []byte {
	const space, null = " \t\r\n", "null"
	if !bytes.Contains(text, []byte(null)) {
		return text
	}
	text = bytes.Clone(text)
	for rest := text; ; {
		_, quoted, found := bytes.Cut(rest, []byte(`"`))
		if !found {
			return text
		}
		end := 0
		for ; quoted[end] != '"'; end++ {
			if quoted[end] == '\\' {
				end++
			}
		}
		rest = quoted[end+1:]
		if value, isKey := bytes.CutPrefix(bytes.TrimLeft(rest, space), []byte(":")); isKey && bytes.HasPrefix(bytes.TrimLeft(value, space), []byte(null)) {
			for i := range end {
				quoted[i] = 'x'
			}
		}
	}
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
