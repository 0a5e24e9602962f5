package parse

import (
	"bytes"
	"context"
	"fmt"

	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"
)

// OTLP collects the rows of an OTLP metrics request, in JSON or protobuf.
func (c *Collector) OTLP(ctx context.Context, body []byte, isJSON bool) error {
	decode, estimate, prune := decodeProtobuf, protobufMemory, pruneProtobufExemplars
	if isJSON {
		decode, estimate, prune = decodeJSON, jsonMemory, pruneJSONExemplars
	}
	var request pmetricotlp.ExportRequest
	memory, err := estimate(body)
	if err == nil {
		if c.charge(memory); c.err != nil {
			return c.err
		}
		if request, err = decode(body); err != nil {
			if pruned := prune(ctx, body); !bytes.Equal(pruned, body) {
				request, err = decode(pruned)
			}
		}
	}
	if err != nil && ctx.Err() != nil {
		return ctx.Err()
	} else if err != nil {
		return fmt.Errorf("not an OTLP metrics request: %w", err)
	}
	if err := checkOTLPVersion(body, isJSON); err != nil {
		return err
	}
	if !isJSON {
		if err := checkPieces(body, piecedRequest); err != nil {
			return err
		}
	}

	t := translator{Collector: c, ctx: ctx, labelNames: map[string]string{}, owners: map[xxh3.Uint128]stream{}}
	t.addResources(request.Metrics().ResourceMetrics())
	return c.finish()
}

func decodeProtobuf(body []byte) (pmetricotlp.ExportRequest, error) {
	request := pmetricotlp.NewExportRequest()
	return request, request.UnmarshalProto(body)
}

func decodeJSON(body []byte) (pmetricotlp.ExportRequest, error) {
	request := pmetricotlp.NewExportRequest()
	return request, request.UnmarshalJSON(keepLoneSurrogates(respell(body)))
}
