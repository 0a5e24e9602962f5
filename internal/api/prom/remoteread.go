package prom

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"slices"
	"strconv"

	"github.com/klauspost/compress/gzhttp"
	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/corvane-telemetry/stemma/internal/node/query"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

const (
	remoteReadPath = "/api/v1/read"
	// framesBytes is how much of a stream is gathered before it is sent.
	framesBytes = 1 << 20
	// samplesGrowth bounds the memory of an answer of samples, in all its forms, as a multiple of its rows'.
	samplesGrowth = 8
	framesType    = "application/x-streamed-protobuf; proto=prometheus.ChunkedReadResponse"
	partialHeader = "X-Stemma-Partial"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// takeReadRequest consumes the body of a remote read.
func takeReadRequest(w http.ResponseWriter, r *http.Request) (*prompb.ReadRequest, error) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, MaxRequestBytes))
	if err != nil {
		return nil, badRequest(err)
	}
	if size, _ := snappy.DecodedLen(body); size > MaxRequestBytes { // decoding reports any error
		return nil, badRequest(&http.MaxBytesError{Limit: MaxRequestBytes})
	}
	req := new(prompb.ReadRequest)
	if body, err = snappy.Decode(nil, body); err == nil {
		err = req.Unmarshal(body)
	}
	if err != nil {
		return nil, badRequest(fmt.Errorf("the body is not a remote read request in snappy: %w", err))
	}
	return req, nil
}

func (a *API) remoteRead(c *call) error {
	c.w.Header().Set(gzhttp.HeaderNoCompression, "1")
	if slices.Contains(c.read.AcceptedResponseTypes, prompb.ReadRequest_STREAMED_XOR_CHUNKS) {
		return c.streamFrames()
	}
	return c.sendSamples()
}

// readSelectors returns that of each query of a remote read.
func (c *call) readSelectors(ctx context.Context) ([][]*labels.Matcher, error) {
	selectors := make([][]*labels.Matcher, len(c.read.Queries))
	for i, q := range c.read.Queries {
		if err := c.InTurn(ctx, func() (err error) { selectors[i], err = compileMatchers(q.Matchers); return err }); err != nil {
			return nil, err
		}
	}
	return selectors, nil
}

// markGaps begins an answer, unless that has been done. Only its header can show a gap, and Prometheus shows no header.
// So a gap fails a read that has not asked for a partial answer, even if the loss was accepted, and any read that finds it too late.
func (c *call) markGaps() error {
	switch partial := !c.Gaps().IsEmpty(); {
	case partial && !c.Partial:
		return unavailable(fmt.Errorf("a remote read has no warnings, so it needs partial_response=true in its URL to get the rows that are left: %w", &query.GapError{Gaps: c.Gaps()}))
	case c.sending && partial && c.w.Header().Get(partialHeader) == "":
		return errors.New("the rest of the answer may lack rows")
	case c.sending:
		return nil
	case partial:
		c.w.Header().Set(partialHeader, "true")
	}
	return c.beginSending()
}

// streamFrames sends the series as they are read. Like an export, it may take as long as its client does.
func (c *call) streamFrames() error {
	ctx, err := c.BeginUntimed()
	if err != nil {
		return err
	}
	selectors, err := c.readSelectors(ctx)
	if err != nil {
		return err
	}
	if err := c.Hold(sendBytes); err != nil {
		return err
	}
	out := recordStream{w: c.w, r: c.r, contentType: framesType}
	for i, q := range c.read.Queries {
		start, end := timesOf(q)
		if end < start {
			continue
		}
		if err := c.StreamRaw(ctx, start, end, selectors[i], func(series storage.Series) error {
			err := c.computing(ctx, func() (err error) { out.pending, err = appendFrame(out.pending, i, series); return err })
			if err != nil || len(out.pending) < framesBytes {
				return err
			}
			if err := c.markGaps(); err != nil {
				return err
			}
			return cmp.Or(out.sendMost(), context.Cause(ctx))
		}); err != nil {
			return c.Failure(ctx, err)
		}
	}
	if err = c.markGaps(); err == nil {
		out.finish()
	}
	return err
}

// timesOf returns the times to read. Prometheus puts those of a whole expression in each query, and the selector's own in its hints.
// It may then cut the query short of its own data, so that the two share no time, and the end is before the start.
func timesOf(q *prompb.Query) (start, end int64) {
	start, end = q.StartTimestampMs, q.EndTimestampMs
	if h := q.Hints; h != nil && h.EndMs != 0 && h.StartMs <= h.EndMs {
		return max(start, h.StartMs), min(end, h.EndMs)
	}
	return start, end
}

// sendSamples sends one message with all the rows, which are read as a query's are.
func (c *call) sendSamples() error {
	ctx, err := c.Begin()
	if err != nil {
		return err
	}
	selectors, err := c.readSelectors(ctx)
	if err != nil {
		return err
	}
	results := make([][]storage.Series, len(selectors))
	for i, q := range c.read.Queries {
		start, end := timesOf(q)
		if end < start {
			continue
		}
		if results[i], err = c.RawSeries(ctx, start, end, selectors[i]); err != nil {
			return c.Failure(ctx, err)
		}
	}
	message, err := c.encodeSamples(ctx, results)
	if err != nil {
		return c.Failure(ctx, err)
	}
	if err = c.Hold(int64(len(message))); err == nil {
		err = c.markGaps()
	}
	if err != nil {
		return err
	}
	header := c.w.Header()
	header.Set("Content-Type", "application/x-protobuf")
	header.Set("Content-Encoding", "snappy")
	header.Set("Content-Length", strconv.Itoa(len(message)))
	_, err = c.w.Write(message)
	return err
}

// patternsOf returns a request's matchers as PromQL, so that they meet the same limits.
func patternsOf(req *prompb.ReadRequest) (texts []string) {
	for _, q := range req.GetQueries() {
		for _, m := range q.Matchers {
			operator := "="
			if m.Type == prompb.LabelMatcher_RE || m.Type == prompb.LabelMatcher_NRE {
				operator = "=~"
			}
			texts = append(texts, "{"+strconv.Quote(m.Name)+operator+strconv.Quote(m.Value)+"}")
		}
	}
	return texts
}

func compileMatchers(sent []*prompb.LabelMatcher) (matchers []*labels.Matcher, _ error) {
	for _, m := range sent {
		if m.Type < prompb.LabelMatcher_EQ || m.Type > prompb.LabelMatcher_NRE {
			return nil, badRequest(fmt.Errorf("matcher type %d is unknown", m.Type))
		}
		matcher, err := labels.NewMatcher(labels.MatchType(m.Type), m.Name, m.Value)
		if err != nil {
			return nil, badRequest(err)
		}
		matchers = append(matchers, matcher)
	}
	if len(matchers) == 0 {
		return nil, badRequest(errors.New("a query has no matcher"))
	}
	return matchers, nil
}

// appendFrame never splits a series, though the protocol allows that: Prometheus would take each frame for a series of its own.
func appendFrame(out []byte, query int, series storage.Series) ([]byte, error) {
	frame := &prompb.ChunkedSeries{Labels: prompb.FromLabels(series.Labels(), nil)}
	chunks := storage.NewSeriesToChunkEncoder(series).Iterator(nil)
	for chunks.Next() {
		chunk := chunks.At()
		frame.Chunks = append(frame.Chunks, prompb.Chunk{
			MinTimeMs: chunk.MinTime, MaxTimeMs: chunk.MaxTime, Type: prompb.Chunk_Encoding(chunk.Chunk.Encoding()), Data: chunk.Chunk.Bytes(),
		})
	}
	if chunks.Err() != nil || len(frame.Chunks) == 0 {
		return out, chunks.Err()
	}
	message, err := (&prompb.ChunkedReadResponse{ChunkedSeries: []*prompb.ChunkedSeries{frame}, QueryIndex: int64(query)}).Marshal()
	if err != nil {
		return nil, err
	}
	out = binary.BigEndian.AppendUint32(binary.AppendUvarint(out, uint64(len(message))), crc32.Checksum(message, castagnoli))
	return append(out, message...), nil
}

// encodeSamples returns the one message of an answer that is not streamed.
func (c *call) encodeSamples(ctx context.Context, results [][]storage.Series) (encoded []byte, _ error) {
	if err := c.Request(0, 0).Charge(query.Cost{Bytes: (samplesGrowth - 1) * c.Held()}); err != nil {
		return nil, err
	}
	var answer prompb.ReadResponse
	err := c.computing(ctx, func() error {
		for _, result := range results {
			list := new(prompb.QueryResult)
			for _, series := range result {
				samples, err := samplesOf(series)
				if err = cmp.Or(err, ctx.Err()); err != nil {
					return err
				}
				list.Timeseries = append(list.Timeseries, samples)
			}
			answer.Results = append(answer.Results, list)
		}
		message, err := answer.Marshal()
		encoded = snappy.Encode(nil, message)
		return err
	})
	return encoded, err
}

func samplesOf(series storage.Series) (*prompb.TimeSeries, error) {
	out, it := &prompb.TimeSeries{Labels: prompb.FromLabels(series.Labels(), nil)}, series.Iterator(nil)
	for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
		switch kind {
		case chunkenc.ValHistogram:
			out.Histograms = append(out.Histograms, withSigns(prompb.FromIntHistogram(it.AtHistogram(nil))))
		case chunkenc.ValFloatHistogram:
			out.Histograms = append(out.Histograms, withSigns(prompb.FromFloatHistogram(it.AtFloatHistogram(nil))))
		default:
			const valueField = 1
			t, value := it.At()
			out.Samples = append(out.Samples, prompb.Sample{Timestamp: t, Value: value, XXX_unrecognized: fields.AppendMinusZero(nil, valueField, value)})
		}
	}
	return out, it.Err()
}

func withSigns(h prompb.Histogram) prompb.Histogram {
	h.XXX_unrecognized = fields.HistogramSigns(h.Sum, h.ZeroThreshold)
	return h
}
