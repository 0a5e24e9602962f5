package prom

import (
	"bytes"
	"math"
	"net/http"
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

var responseTypes = []prompb.ReadRequest_ResponseType{prompb.ReadRequest_SAMPLES, prompb.ReadRequest_STREAMED_XOR_CHUNKS}

func (f *fixture) remoteRead(params string, as prompb.ReadRequest_ResponseType) (status int, mark, body string) {
	raw, err := (&prompb.ReadRequest{
		Queries:               []*prompb.Query{{EndTimestampMs: 1e12, Matchers: []*prompb.LabelMatcher{{Name: rows.MetricName, Value: "x"}}}},
		AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{as},
	}).Marshal()
	require.NoError(f.t, err)
	resp, err := http.Post(f.url+"read?"+params, "", bytes.NewReader(snappy.Encode(nil, raw)))
	status, body = f.read(resp, err)
	return status, resp.Header.Get(partialHeader), body
}

// Prometheus takes each frame for a series of its own.
func TestALongSeriesIsOneFrame(t *testing.T) {
	f, values := newFixture(t, querytest.Options{}, engine.Config{}), make([]float64, 300_000)
	for i := range values {
		values[i] = math.Sin(float64(i))
	}
	f.Write(minutely(labels.FromStrings("__name__", "x"), values...))
	_, _, body := f.remoteRead("", prompb.ReadRequest_STREAMED_XOR_CHUNKS)
	require.Greater(t, len(body), 2<<20)
	frames, err := readFrames(t, strings.NewReader(body))
	require.NoError(t, err)
	require.Len(t, frames, 1)
	require.Contains(t, frames[0], " 300000 ")
}

func TestARemoteReadOverAnAcceptedLossMustAskForAPartialAnswer(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	f.Write(minutely(labels.FromStrings("__name__", "x"), 1, 2))
	rec := querytest.Record(extent.All, f.Nodes[:quorum.Replicas]...)
	rec.Losses = []quorum.Loss{{MaxTime: 60_000}}
	f.Publish(f.Nodes, rec)
	for _, as := range responseTypes {
		status, _, body := f.remoteRead("", as)
		require.Equal(t, http.StatusServiceUnavailable, status)
		require.Contains(t, body, "an operator accepted their loss")
		require.Contains(t, body, "partial_response=true")

		status, mark, _ := f.remoteRead("partial_response=true", as)
		require.Equal(t, http.StatusOK, status)
		require.Equal(t, "true", mark)
	}
}

func TestARemoteReadDoesNotEndASeriesAtAnOddHistogram(t *testing.T) {
	f, batch := newFixture(t, querytest.Options{}, engine.Config{}), new(rows.Batch)
	for i, offset := range []int32{0, math.MaxInt32 - 1, 0} {
		extra := rows.Extra{Histogram: &histogram.Histogram{Count: 1, PositiveSpans: []histogram.Span{{Offset: offset, Length: 1}}, PositiveBuckets: []int64{1}}}
		batch.Add(rows.NewSeries("t", rowstest.Labels("x")), int64(i), extra.Value(), rows.EncodeExtra(extra))
	}
	f.Write(batch)
	for _, as := range responseTypes {
		status, _, body := f.remoteRead("", as)
		require.Equal(t, http.StatusUnprocessableEntity, status)
		require.Contains(t, body, "bucket index out of range")
	}
}
