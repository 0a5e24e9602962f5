package jsonl_test

import (
	"bytes"
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api/jsonl"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
)

var up = rows.NewSeries("a", rowstest.Labels("up", "path", `C:\`))

func TestPlainFloatsAreVictoriaMetricsFormat(t *testing.T) {
	var samples rows.Samples
	for i, v := range []float64{1, 0.25, math.Copysign(0, -1), 1e300, math.Inf(1), math.Inf(-1)} {
		samples.Append(int64(i), math.Float64bits(v), "")
	}
	const want = `{"metric":{"__name__":"up","path":"C:\\"},"values":[1,0.25,-0.0,1e+300,"Infinity","-Infinity"],"timestamps":[0,1,2,3,4,5]}`
	text := jsonl.Append(nil, up, &samples)
	require.Equal(t, want+"\n", string(text)) //nolint:testifylint // the spelling of numbers is what is tested

	line, err := jsonl.Parse(text)
	require.NoError(t, err)
	require.Equal(t, samples, line.Samples)
}

func TestNullIsAStaleMarkerUnlessItIsMarkedAsANaN(t *testing.T) {
	line, err := jsonl.Parse([]byte(`{"metric":{"__name__":"up"},"values":[null,"NaN"],"timestamps":[1,2]}`))
	require.NoError(t, err)
	require.Equal(t, []uint64{value.StaleNaN, value.NormalNaN}, line.Values)

	text := jsonl.Append(nil, up, &line.Samples)
	require.Contains(t, string(text), `"values":[null,null]`)
	again, err := jsonl.Parse(text)
	require.NoError(t, err)
	require.Equal(t, line.Samples, again.Samples)
}

// This is the example in docs/writing.md.
func TestFurtherFields(t *testing.T) {
	h := rows.Extra{Histogram: &histogram.Histogram{
		Count: 3, Sum: 2.5, PositiveSpans: []histogram.Span{{Length: 2}}, PositiveBuckets: []int64{2, -1},
	}}
	var samples rows.Samples
	samples.Append(1000, math.Float64bits(7), rows.EncodeExtra(rows.Extra{Start: 500}))
	samples.Append(2000, value.StaleNaN, "")
	samples.Append(3000, h.Value(), rows.EncodeExtra(h))
	require.JSONEq(t, `{"metric": {"__name__": "up", "path": "C:\\"}, "values": [7, null, null], "timestamps": [1000, 2000, 3000],
		"start_timestamps": {"0": 500},
		"nan_bits": {"1": "0x7ff0000000000002"},
		"histograms": {"2": {"schema": 0, "zero_threshold": 0, "sum": 2.5, "positive_spans": [{"offset": 0, "length": 2}],
			"integer": {"count": 3, "zero_count": 0, "positive": [2, -1]}}}}`, string(jsonl.Append(nil, up, &samples)))
}

func TestLongSeriesStayWithinTheLineLimit(t *testing.T) {
	h := rows.Extra{FloatHistogram: &histogram.FloatHistogram{NegativeSpans: make([]histogram.Span, 500)}}
	var samples rows.Samples
	for i := range 1000 {
		samples.Append(int64(i), 0, rows.EncodeExtra(h))
	}
	text := jsonl.Append(nil, up, &samples)
	require.Greater(t, len(text), jsonl.MaxLineBytes)
	for line := range bytes.Lines(text) {
		require.Less(t, len(line), jsonl.MaxLineBytes)
	}
}

func TestBadLinesSayWhatIsWrong(t *testing.T) {
	const metric, sample = `{"metric":{"__name__":"up"},`, `"values":[1],"timestamps":[1]`
	for text, phrase := range map[string]string{
		`up 1`:                               "one JSON object on each line",
		`[` + metric + sample + `}]`:         "one JSON object on each line",
		`{}`:                                 `needs "metric"`,
		"{\"metric\":{\"a\":\"\xe9\"}}":      "UTF-8",
		`{"metric":"up",` + sample + `}`:     "must be an object",
		`{"metric":{"a":1},` + sample + `}`:  `label "a" must be a string`,
		metric + sample + `,"error":"gone"}`: "rows are missing: gone",

		metric + `"values":[1,2],"timestamps":[1]}`:                  "2 values for 1 timestamps",
		metric + `"values":["1,5"],"timestamps":[1]}`:                `"1,5" is not a number`,
		metric + `"values":[1e999],"timestamps":[1]}`:                "1e999 is not a number",
		metric + `"values":["0x10"],"timestamps":[1]}`:               `"0x10" is not a number`,
		metric + `"values":[1],"timestamps":[1.5]}`:                  "whole milliseconds",
		metric + sample + `,"start_timestamps":{"1":1}}`:             "beyond the line's 1",
		metric + sample + `,"histograms":{"0":{}}}`:                  `either "integer" or "float"`,
		metric + sample + `,"histograms":{"0":{"integer":{"n":1}}}}`: `unknown field "n"`,
	} {
		_, err := jsonl.Parse([]byte(text))
		require.ErrorContains(t, err, phrase, text)
	}
}

func TestALineAsVmctlSpellsIt(t *testing.T) {
	line, err := jsonl.Parse([]byte(`{"metric":{"le":"+Inf","x":"\"NaN\x01"},"timestamps":[1,2,3,4],"values":[NaN,+Inf,-Inf,1e+21]}`))
	require.NoError(t, err)
	require.Equal(t, []string{"+Inf", "\"NaN\x01"}, []string{line.Labels[0].Value, line.Labels[1].Value})
	bits := math.Float64bits
	require.Equal(t, []uint64{value.StaleNaN, bits(math.Inf(1)), bits(math.Inf(-1)), bits(1e21)}, line.Values)

	_, err = jsonl.Parse([]byte(`{"metric":{"x":"\xff"},"timestamps":[1],"values":[NaN]}`))
	require.Error(t, err)
}
