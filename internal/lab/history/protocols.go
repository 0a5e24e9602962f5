package history

import (
	"bytes"
	"encoding/json"
	"fmt"
	"iter"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"
)

// Protocol is a way of writing.
type Protocol string

// The protocols.
const (
	RemoteWrite1 Protocol = "remote write 1"
	RemoteWrite2 Protocol = "remote write 2"
	OTLP         Protocol = "OTLP"
	Import       Protocol = "import"
)

var protocols = []Protocol{RemoteWrite1, RemoteWrite2, OTLP, Import}

const protobuf = "application/x-protobuf"

// sample is one row of a write. A histogram has that value as its sum, its count, and the count of its one bucket, (1, 2].
type sample struct {
	Scrape
	labels map[string]string
	value  float64
}

func (w Write) samples(run string) iter.Seq[sample] {
	return func(yield func(sample) bool) {
		for _, s := range w.Scrapes {
			for index := range jobSeries {
				if !yield(sample{s, labelsOf(run, s.Job, index), s.value(index)}) {
					return
				}
			}
		}
	}
}

// request encodes a write in its protocol. None of the encoders can fail on these rows.
func (w Write) request(run string) request {
	r := request{method: http.MethodPost, tenant: w.Tenant}
	switch samples := w.samples(run); w.Protocol {
	case RemoteWrite1:
		r.path, r.contentType, r.encoding = "/api/v1/write", protobuf, "snappy"
		r.body = snappy.Encode(nil, encodeRemoteWrite1(samples))
	case RemoteWrite2:
		r.path, r.contentType, r.encoding = "/api/v1/write", protobuf+";proto=io.prometheus.write.v2.Request", "snappy"
		r.body = snappy.Encode(nil, encodeRemoteWrite2(samples))
	case OTLP:
		r.path, r.contentType, r.body = "/otlp/v1/metrics", protobuf, encodeOTLP(samples)
	case Import:
		r.path, r.contentType, r.body = "/api/v1/import", "application/json", encodeImport(samples)
	}
	return r
}

func encodeRemoteWrite1(samples iter.Seq[sample]) []byte {
	var message prompb.WriteRequest
	for s := range samples {
		var series prompb.TimeSeries
		for _, name := range slices.Sorted(maps.Keys(s.labels)) {
			series.Labels = append(series.Labels, prompb.Label{Name: name, Value: s.labels[name]})
		}
		if s.Histogram {
			series.Histograms = []prompb.Histogram{{
				Timestamp: s.Time, Sum: s.value, Count: &prompb.Histogram_CountInt{CountInt: uint64(s.value)},
				PositiveSpans: []prompb.BucketSpan{{Offset: 1, Length: 1}}, PositiveDeltas: []int64{int64(s.value)},
			}}
		} else {
			series.Samples = []prompb.Sample{{Timestamp: s.Time, Value: s.value}}
		}
		message.Timeseries = append(message.Timeseries, series)
	}
	body, _ := message.Marshal()
	return body
}

func encodeRemoteWrite2(samples iter.Seq[sample]) []byte {
	var message writev2.Request
	symbols := writev2.NewSymbolTable()
	for s := range samples {
		var series writev2.TimeSeries
		for _, name := range slices.Sorted(maps.Keys(s.labels)) {
			series.LabelsRefs = append(series.LabelsRefs, symbols.Symbolize(name), symbols.Symbolize(s.labels[name]))
		}
		if s.Histogram { // of floats, where the others send integers
			series.Histograms = []writev2.Histogram{{
				Timestamp: s.Time, Sum: s.value, Count: &writev2.Histogram_CountFloat{CountFloat: s.value},
				PositiveSpans: []writev2.BucketSpan{{Offset: 1, Length: 1}}, PositiveCounts: []float64{s.value},
			}}
		} else {
			series.Samples = []writev2.Sample{{Timestamp: s.Time, Value: s.value}}
		}
		message.Timeseries = append(message.Timeseries, series)
	}
	message.Symbols = symbols.Symbols()
	body, _ := message.Marshal()
	return body
}

func encodeOTLP(samples iter.Seq[sample]) []byte {
	message := pmetricotlp.NewExportRequest()
	metrics := message.Metrics().ResourceMetrics().AppendEmpty().ScopeMetrics().AppendEmpty().Metrics()
	for s := range samples {
		metric := metrics.AppendEmpty()
		metric.SetName(s.labels["__name__"])
		point := addPoint(metric, s)
		point.SetTimestamp(pcommon.NewTimestampFromTime(time.UnixMilli(s.Time)))
		for name, value := range s.labels {
			if name != "__name__" {
				point.Attributes().PutStr(name, value)
			}
		}
	}
	body, _ := message.MarshalProto()
	return body
}

type otlpPoint interface {
	SetTimestamp(pcommon.Timestamp)
	Attributes() pcommon.Map
}

func addPoint(metric pmetric.Metric, s sample) otlpPoint {
	if !s.Histogram {
		point := metric.SetEmptyGauge().DataPoints().AppendEmpty()
		point.SetDoubleValue(s.value)
		return point
	}
	histogram := metric.SetEmptyExponentialHistogram()
	histogram.SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	point := histogram.DataPoints().AppendEmpty()
	point.SetSum(s.value)
	point.SetCount(uint64(s.value))
	point.Positive().BucketCounts().Append(uint64(s.value))
	return point
}

func encodeImport(samples iter.Seq[sample]) []byte {
	const histogram = `[null],"histograms":{"0":{"schema":0,"zero_threshold":0,"sum":%[1]d,` +
		`"positive_spans":[{"offset":1,"length":1}],"integer":{"count":%[1]d,"zero_count":0,"positive":[%[1]d]}}}`
	var body bytes.Buffer
	for s := range samples {
		metric, _ := json.Marshal(s.labels)
		values := "[%d]"
		if s.Histogram {
			values = histogram
		}
		fmt.Fprintf(&body, `{"metric":%s,"timestamps":[%d],"values":%s}`+"\n", metric, s.Time, fmt.Sprintf(values, int64(s.value)))
	}
	return body.Bytes()
}

// shortfall says how a reply of 2xx owns that it left rows out, or returns "". Every row that is sent is valid.
func (w Write) shortfall(answer reply) string {
	switch w.Protocol {
	case OTLP:
		response := pmetricotlp.NewExportResponse()
		if err := response.UnmarshalProto(answer.body); err != nil {
			return err.Error()
		}
		if partial := response.PartialSuccess(); partial.RejectedDataPoints() > 0 {
			return fmt.Sprintf("%d points were rejected: %s", partial.RejectedDataPoints(), partial.ErrorMessage())
		}
	case RemoteWrite2:
		samples, _ := strconv.Atoi(answer.header.Get("X-Prometheus-Remote-Write-Samples-Written"))
		histograms, _ := strconv.Atoi(answer.header.Get("X-Prometheus-Remote-Write-Histograms-Written"))
		if sent := len(w.Scrapes) * jobSeries; samples+histograms != sent {
			return fmt.Sprintf("%d samples and %d histograms are reported written, of %d rows", samples, histograms, sent)
		}
	case RemoteWrite1, Import:
	}
	return ""
}
