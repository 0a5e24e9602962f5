package prom

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
	"github.com/corvane-telemetry/stemma/internal/node/query/querytest"
)

// writeUneven writes 3 MB of series that do not compress, and returns each one's labels, length and sum, in the labels' order.
func (f *fixture) writeUneven() (want []string) {
	for i := range 300 {
		set := labels.FromStrings("Zone", fmt.Sprint(i/100), "__name__", fmt.Sprint("m", i/10%10), "i", fmt.Sprint(i%10), "job", "api")
		values, sum := make([]float64, 1+i%50*50), 0.0
		for j := range values {
			values[j] = math.Sin(float64(i + j))
			sum += values[j]
		}
		f.Write(minutely(set, values...))
		want = append(want, fmt.Sprint(set, len(values), sum))
	}
	return want
}

func framesRequest(t *testing.T) io.Reader {
	raw, err := (&prompb.ReadRequest{
		Queries:               []*prompb.Query{{EndTimestampMs: 1e9, Matchers: []*prompb.LabelMatcher{{Name: "job", Value: "api"}}}},
		AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{prompb.ReadRequest_STREAMED_XOR_CHUNKS},
	}).Marshal()
	require.NoError(t, err)
	return bytes.NewReader(snappy.Encode(nil, raw))
}

// readFrames returns what writeUneven does, and fails if the last frame is cut.
func readFrames(t *testing.T, body io.Reader) (got []string, _ error) {
	const checksumBytes = 4
	for r := bufio.NewReader(body); ; {
		size, err := binary.ReadUvarint(r)
		if errors.Is(err, io.EOF) {
			return got, nil
		}
		frame := make([]byte, checksumBytes+size)
		if _, err := io.ReadFull(r, frame); err != nil {
			return got, err
		}
		var message prompb.ChunkedReadResponse
		require.NoError(t, message.Unmarshal(frame[checksumBytes:]))
		series, count, sum := message.ChunkedSeries[0], 0, 0.0
		for _, c := range series.Chunks {
			chunk, err := chunkenc.FromData(chunkenc.EncXOR, c.Data)
			require.NoError(t, err)
			for it := chunk.Iterator(nil); it.Next() != chunkenc.ValNone; count++ {
				_, value := it.At()
				sum += value
			}
		}
		got = append(got, fmt.Sprint(series.ToLabels(new(labels.ScratchBuilder), nil), count, sum))
	}
}

func TestARemoteReadStreamsMoreThanAQueryMayHold(t *testing.T) {
	source := newFixture(t, querytest.Options{}, engine.Config{})
	want := source.writeUneven()
	for _, test := range []struct {
		cfg    engine.Config
		status int
	}{
		{engine.Config{}, http.StatusOK},
		{engine.Config{MemoryBytes: 4 << 20}, http.StatusOK},
		{limited(engine.Limits{MaxSamples: 20_000, MaxSeries: 300}), http.StatusOK},
		{limited(engine.Limits{MaxSeries: 299}), http.StatusUnprocessableEntity},
		{limited(engine.Limits{MaxSamples: 100}), http.StatusUnprocessableEntity},
	} {
		source.cfg = test.cfg
		source.readFrom(source)
		status, body := source.read(http.Post(source.url+"read", "", framesRequest(t)))
		if require.Equal(t, test.status, status); status == http.StatusOK {
			got, err := readFrames(t, bytes.NewBufferString(body))
			require.NoError(t, err)
			require.Equal(t, want, got)
		}
	}
}

// triggered is a client that does something whenever it is sent anything.
type triggered struct {
	*httptest.ResponseRecorder
	do func()
}

func (w triggered) Write(p []byte) (int, error) {
	w.do()
	return w.ResponseRecorder.Write(p)
}

func TestARemoteReadThatFailsOnItsWayEndsWithinAFrame(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: 4 << 20})
	want := f.writeUneven()
	w := triggered{httptest.NewRecorder(), func() {
		f.Nodes[0].Down = true
		f.Nodes[1].Down = true
	}}
	require.PanicsWithValue(t, http.ErrAbortHandler, func() {
		f.api.ServeHTTP(w, httptest.NewRequestWithContext(tenant.With(t.Context(), "t"), http.MethodPost, remoteReadPath, framesRequest(t)))
	})
	got, err := readFrames(t, w.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.NotEmpty(t, got)
	require.Equal(t, want[:len(got)], got)
}

// What a read holds while it sends can be had back only by cutting it off.
func TestARemoteReadHoldsLittleWhileMemoryIsShort(t *testing.T) {
	const memory, left = 16 << 20, 3 << 20
	f := newFixture(t, querytest.Options{}, engine.Config{MemoryBytes: memory})
	want := f.writeUneven()
	other := f.api.engine.NewCall(t.Context(), "other")
	defer other.Finish()
	require.NoError(t, other.Hold(memory-left))

	var most int64
	w := triggered{httptest.NewRecorder(), func() { most = max(most, left-f.api.engine.Spare()) }}
	f.api.ServeHTTP(w, httptest.NewRequestWithContext(tenant.With(t.Context(), "t"), http.MethodPost, remoteReadPath, framesRequest(t)))
	got, err := readFrames(t, w.Body)
	require.NoError(t, err)
	require.Equal(t, want, got)
	require.Less(t, most-sendBytes, int64(512<<10), "a usual batch aims at 1 MiB")
}

func TestARemoteReadOfSamplesKeepsTheSignOfZero(t *testing.T) {
	minusZero := math.Copysign(0, -1)
	f := newFixture(t, querytest.Options{}, engine.Config{})
	f.Write(minutely(labels.FromStrings("__name__", "m", "job", "api"), minusZero, 0, -1))
	raw, err := (&prompb.ReadRequest{Queries: []*prompb.Query{{EndTimestampMs: 1e9, Matchers: []*prompb.LabelMatcher{{Name: "job", Value: "api"}}}}}).Marshal()
	require.NoError(t, err)
	status, body := f.read(http.Post(f.url+"read", "", bytes.NewReader(snappy.Encode(nil, raw))))
	require.Equal(t, http.StatusOK, status)
	raw, err = snappy.Decode(nil, []byte(body))
	require.NoError(t, err)
	var answer prompb.ReadResponse
	require.NoError(t, answer.Unmarshal(raw))
	var got []float64
	for _, s := range answer.Results[0].Timeseries[0].Samples {
		got = append(got, s.Value)
	}
	require.Equal(t, "[-0 0 -1]", fmt.Sprint(got))

	raw, err = new(withSigns(prompb.Histogram{Sum: minusZero, ZeroThreshold: minusZero})).Marshal()
	require.NoError(t, err)
	var h prompb.Histogram
	require.NoError(t, h.Unmarshal(raw))
	require.Equal(t, "-0 -0", fmt.Sprint(h.Sum, h.ZeroThreshold))
}

func TestARemoteReadKeepsToTheTimesOfItsHints(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	set := labels.FromStrings("__name__", "m", "job", "api")
	f.Write(minutely(set, 1, 2, 4, 8, 16))
	const minute = 60_000
	for hints, want := range map[*prompb.ReadHints]string{
		{StartMs: 2 * minute, EndMs: 2 * minute}: fmt.Sprint(set, 1, 4),
		{StartMs: -minute, EndMs: 9 * minute}:    fmt.Sprint(set, 3, 14),
		{Func: "rate"}:                           fmt.Sprint(set, 3, 14),
	} {
		raw, err := (&prompb.ReadRequest{
			Queries: []*prompb.Query{{
				StartTimestampMs: minute, EndTimestampMs: 3 * minute, Hints: hints, Matchers: []*prompb.LabelMatcher{{Name: "job", Value: "api"}},
			}},
			AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{prompb.ReadRequest_STREAMED_XOR_CHUNKS},
		}).Marshal()
		require.NoError(t, err)
		_, body := f.read(http.Post(f.url+"read", "", bytes.NewReader(snappy.Encode(nil, raw))))
		got, err := readFrames(t, bytes.NewReader([]byte(body)))
		require.NoError(t, err)
		require.Equal(t, []string{want}, got, hints)
	}
}

func TestARemoteReadWhoseHintsLieOutsideItGetsNoSeries(t *testing.T) {
	f := newFixture(t, querytest.Options{}, engine.Config{})
	f.Write(minutely(labels.FromStrings("__name__", "m", "job", "api"), 1, 2, 4, 8, 16))
	const minute = 60_000
	for _, form := range []prompb.ReadRequest_ResponseType{prompb.ReadRequest_SAMPLES, prompb.ReadRequest_STREAMED_XOR_CHUNKS} {
		raw, err := (&prompb.ReadRequest{
			Queries: []*prompb.Query{{
				EndTimestampMs: 3 * minute, Hints: &prompb.ReadHints{StartMs: 4 * minute, EndMs: 9 * minute},
				Matchers: []*prompb.LabelMatcher{{Name: "job", Value: "api"}},
			}},
			AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{form},
		}).Marshal()
		require.NoError(t, err)
		status, body := f.read(http.Post(f.url+"read", "", bytes.NewReader(snappy.Encode(nil, raw))))
		require.Equal(t, http.StatusOK, status, body)
		require.NotContains(t, body, "job", form)
	}
}
