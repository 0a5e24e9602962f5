// Package jsonl writes and reads the lines of /api/v1/export and import.
//
// A line is VictoriaMetrics' JSON object of metric, values and timestamps. What
// that cannot express goes in further fields, present only when needed, so any
// row survives a round trip bit for bit. docs/writing.md describes them.
package jsonl

import (
	"encoding/json"
	"fmt"
	"math"
	"strconv"

	"github.com/prometheus/prometheus/model/value"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

const (
	// MaxLineBytes is the longest line that an import takes.
	MaxLineBytes = 10 << 20

	// A long series is written as several lines, each well under MaxLineBytes.
	maxLineSamples    = 10_000
	maxLineExtraBytes = 256 << 10
)

// Append appends the lines that hold the samples of one series.
func Append(buf []byte, series *rows.Series, samples *rows.Samples) []byte {
	for from := 0; from < samples.Len(); {
		buf, from = AppendLine(buf, series, samples, from)
	}
	return buf
}

// AppendLine appends one line, which begins at a sample, and returns the sample that the next would begin at.
func AppendLine(buf []byte, series *rows.Series, samples *rows.Samples, from int) (_ []byte, to int) {
	to, extraBytes := from, 0
	for to < min(samples.Len(), from+maxLineSamples) && extraBytes < maxLineExtraBytes {
		extraBytes += len(samples.Extra(to))
		to++
	}
	line := rows.Samples{Times: samples.Times[from:to], Values: samples.Values[from:to]}
	if extraBytes > 0 {
		line.Extras = samples.Extras[from:to]
	}
	return appendLine(buf, series, &line), to
}

// AppendError appends the line that ends a stream which is not whole.
func AppendError(buf []byte, err error) []byte {
	return append(appendString(append(buf, `{"error":`...), err.Error()), "}\n"...)
}

// AppendPartial appends the line that ends a stream from which rows may be missing, for these reasons.
func AppendPartial(buf []byte, warnings []string) []byte {
	list, _ := json.Marshal(warnings) // strings always encode
	return fmt.Appendf(buf, `{"isPartial":true,"warnings":%s}`+"\n", list)
}

func appendLine(buf []byte, series *rows.Series, samples *rows.Samples) []byte {
	more, err := furtherFields(samples)
	if err != nil {
		return AppendError(buf, fmt.Errorf("series %s: %w", rows.DecodeLabels(series.Labels), err))
	}
	buf = append(buf, `{"metric":{`...)
	for name, value := range rows.AllLabels(series.Labels) {
		buf = append(appendString(append(appendString(buf, name), ':'), value), ',')
	}
	buf = append(trimComma(buf), `},"values":[`...)
	for i, bits := range samples.Values {
		if rows.IsHistogram(samples.Extra(i)) {
			bits = value.NormalNaN // a reader that ignores histograms must not take the sum for a sample
		}
		buf = append(appendValue(buf, math.Float64frombits(bits)), ',')
	}
	buf = append(trimComma(buf), `],"timestamps":[`...)
	for _, t := range samples.Times {
		buf = append(strconv.AppendInt(buf, t, 10), ',')
	}
	buf = append(trimComma(buf), ']')
	if len(more) > 0 {
		buf = append(append(buf, ','), more...)
	}
	return append(buf, "}\n"...)
}

// further is the fields beyond VictoriaMetrics' format. Each maps the index of
// a sample to what its entry in values cannot say.
type further struct {
	// NaNBits is set for each NaN, stale markers among them.
	NaNBits    map[int]exactFloat      `json:"nan_bits,omitempty"`
	Starts     map[int]int64           `json:"start_timestamps,omitempty"`
	Histograms map[int]json.RawMessage `json:"histograms,omitempty"`
}

// furtherFields returns the members of further as JSON, without the braces.
func furtherFields(samples *rows.Samples) ([]byte, error) {
	var f further
	for i, bits := range samples.Values {
		extra, err := rows.DecodeExtra(samples.Extra(i))
		if err != nil {
			return nil, err
		}
		if extra.Start != 0 {
			put(&f.Starts, i, extra.Start)
		}
		if rows.IsHistogram(samples.Extra(i)) {
			text, err := json.Marshal(histogramOf(extra))
			if err != nil {
				return nil, err
			}
			put(&f.Histograms, i, text)
		} else if v := math.Float64frombits(bits); math.IsNaN(v) {
			put(&f.NaNBits, i, exactFloat(v))
		}
	}
	if f.NaNBits == nil && f.Starts == nil && f.Histograms == nil {
		return nil, nil
	}
	text, err := json.Marshal(f)
	if err != nil {
		return nil, err
	}
	return text[1 : len(text)-1], nil
}

func put[T any](m *map[int]T, index int, v T) {
	if *m == nil {
		*m = map[int]T{}
	}
	(*m)[index] = v
}

func trimComma(buf []byte) []byte {
	if last := len(buf) - 1; buf[last] == ',' {
		return buf[:last]
	}
	return buf
}

// appendString leaves only strings that need escaping to the JSON encoder.
func appendString(buf []byte, s string) []byte {
	for i := range len(s) {
		if c := s[i]; c < ' ' || c > '~' || c == '"' || c == '\\' {
			text, _ := json.Marshal(s) // a string always encodes
			return append(buf, text...)
		}
	}
	return append(append(append(buf, '"'), s...), '"')
}
