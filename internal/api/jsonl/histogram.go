package jsonl

import (
	"bytes"
	"encoding/json"
	"errors"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// nativeHistogram is the JSON form of either kind of native histogram. Exactly
// one of Integer and Float is set.
type nativeHistogram struct {
	ResetHint     histogram.CounterResetHint `json:"reset_hint,omitempty"`
	Schema        int32                      `json:"schema"`
	ZeroThreshold exactFloat                 `json:"zero_threshold"`
	CustomValues  []exactFloat               `json:"custom_values,omitempty"`
	NegativeSpans []span                     `json:"negative_spans,omitempty"`
	PositiveSpans []span                     `json:"positive_spans,omitempty"`
	Sum           exactFloat                 `json:"sum"`
	// Integer's buckets are deltas and Float's are counts, as in remote write.
	Integer *counts[uint64, int64]          `json:"integer,omitempty"`
	Float   *counts[exactFloat, exactFloat] `json:"float,omitempty"`
}

type span struct {
	Offset int32  `json:"offset"`
	Length uint32 `json:"length"`
}

type counts[Count, Bucket any] struct {
	Count     Count    `json:"count"`
	ZeroCount Count    `json:"zero_count"`
	Negative  []Bucket `json:"negative,omitempty"`
	Positive  []Bucket `json:"positive,omitempty"`
}

// histogramOf converts the histogram that extra holds.
func histogramOf(extra rows.Extra) nativeHistogram {
	var n nativeHistogram
	h := extra.FloatHistogram
	if integer := extra.Histogram; integer != nil {
		h = integer.ToFloat(nil)
		n.Integer = &counts[uint64, int64]{integer.Count, integer.ZeroCount, integer.NegativeBuckets, integer.PositiveBuckets}
	} else {
		n.Float = &counts[exactFloat, exactFloat]{
			exactFloat(h.Count), exactFloat(h.ZeroCount),
			floats[exactFloat](h.NegativeBuckets), floats[exactFloat](h.PositiveBuckets),
		}
	}
	n.ResetHint, n.Schema, n.Sum = h.CounterResetHint, h.Schema, exactFloat(h.Sum)
	n.ZeroThreshold, n.CustomValues = exactFloat(h.ZeroThreshold), floats[exactFloat](h.CustomValues)
	n.NegativeSpans, n.PositiveSpans = spans[span](h.NegativeSpans), spans[span](h.PositiveSpans)
	return n
}

// parseHistogram is the inverse of marshalling the result of histogramOf.
func parseHistogram(text []byte) (rows.Extra, error) {
	var n nativeHistogram
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&n); err != nil {
		return rows.Extra{}, err
	}
	if (n.Integer == nil) == (n.Float == nil) {
		return rows.Extra{}, errors.New(`it needs either "integer" or "float"`)
	}
	h := &histogram.FloatHistogram{
		CounterResetHint: n.ResetHint, Schema: n.Schema, Sum: float64(n.Sum),
		ZeroThreshold: float64(n.ZeroThreshold), CustomValues: floats[float64](n.CustomValues),
		NegativeSpans: spans[histogram.Span](n.NegativeSpans), PositiveSpans: spans[histogram.Span](n.PositiveSpans),
	}
	if c := n.Integer; c != nil {
		return rows.Extra{Histogram: &histogram.Histogram{
			CounterResetHint: h.CounterResetHint, Schema: h.Schema, Sum: h.Sum,
			ZeroThreshold: h.ZeroThreshold, CustomValues: h.CustomValues,
			NegativeSpans: h.NegativeSpans, PositiveSpans: h.PositiveSpans,
			Count: c.Count, ZeroCount: c.ZeroCount, NegativeBuckets: c.Negative, PositiveBuckets: c.Positive,
		}}, nil
	}
	h.Count, h.ZeroCount = float64(n.Float.Count), float64(n.Float.ZeroCount)
	h.NegativeBuckets, h.PositiveBuckets = floats[float64](n.Float.Negative), floats[float64](n.Float.Positive)
	return rows.Extra{FloatHistogram: h}, nil
}

func floats[To, From ~float64](from []From) []To {
	var to []To
	for _, f := range from {
		to = append(to, To(f))
	}
	return to
}

func spans[To, From span | histogram.Span](from []From) []To {
	var to []To
	for _, s := range from {
		to = append(to, To(s))
	}
	return to
}
