package api_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/api/parse"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/rows/rowstest"
)

// labelValues returns a label's value in each saved row of a metric.
func (f *front) labelValues(metric, label string) (values []string) {
	for _, r := range f.saved {
		if set := rows.DecodeLabels(r.Labels); set.Get(rows.MetricName) == metric {
			values = append(values, set.Get(label))
		}
	}
	return values
}

func TestHalfOfACharacterRejectsOnlyItsSeries(t *testing.T) {
	texts := []string{`caf\udce9`, `caf\udce8`, `\ud83d`, `\ud83d\ud83d\ude00`, `\ud83d\ude00`, `\\udce9`, `\ufffd`}
	good := []string{"\U0001f600", `\udce9`, "\ufffd"}
	each := func(format, separator string) string {
		var all []string
		for _, text := range texts {
			all = append(all, fmt.Sprintf(format, now, text))
		}
		return strings.Join(all, separator)
	}
	f := newFront(api.Config{})
	lines := each(`{"values":[7],"timestamps":[%d],"metric":{"__name__":"files","dir":"%s"}}`, "\n")
	requireReply(t, f.post("/api/v1/import", []byte(lines)), http.StatusBadRequest, "rejected 4", `\udce9 is half of a character`)
	require.Equal(t, good, f.labelValues("files", "dir"))

	for _, value := range []string{`{"stringValue":"%s"}`, `{"arrayValue":{"values":[{"stringValue":"%s"}]}}`} {
		f = newFront(api.Config{})
		points := each(`{"asInt":"7","timeUnixNano":"%d000000","attributes":[{"key":"dir","value":`+value+`}]}`, ",")
		body := `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"files","gauge":{"dataPoints":[` + points + `]}}]}]}]}`
		requireReply(t, f.post("/otlp/v1/metrics", []byte(body), "Content-Type", "application/json"), http.StatusOK, "bad_labels: 4")
		require.Len(t, f.saved, len(good))
	}
}

func (f *front) postOTLP(t *testing.T, all pmetric.Metrics) {
	body, err := pmetricotlp.NewExportRequestFromMetrics(all).MarshalProto()
	require.NoError(t, err)
	requireReply(t, f.post("/otlp/v1/metrics", body, "Content-Type", "application/x-protobuf"), http.StatusOK)
}

func TestServicesWithOneJobAreDifferentSeries(t *testing.T) {
	all, f := pmetric.NewMetrics(), newFront(api.Config{})
	for _, service := range [][2]string{{"a", "b/c"}, {"a/b", "c"}, {"", "a/b/c"}} {
		addGauge(newScope(all, "service.namespace", service[0], "service.name", service[1]), "queued")
	}
	f.postOTLP(t, all)
	require.Equal(t, row(now, "queued", "job", "a/b/c"), f.saved[0], "the usual reading keeps its labels")
	require.Equal(t, slices.Repeat([]string{"a/b/c"}, 3), f.labelValues("queued", "job"))
	require.Len(t, slices.Compact(f.labelValues("queued", "otel_resource")), 3)
}

func TestTwoSourcesOfOneRequestNeverShareASeries(t *testing.T) {
	for name, sources := range map[string][2]struct{ resource, point []string }{
		"job":               {{point: []string{"job", "shop"}}, {resource: []string{"service.name", "shop"}}},
		"instance":          {{point: []string{"instance", "db1"}}, {resource: []string{"service.instance.id", "db1"}}},
		"job, by instances": {{[]string{"service.instance.id", "db1"}, []string{"job", "shop"}}, {resource: []string{"service.name", "shop", "service.instance.id", "db1"}}},
	} {
		for first := range 2 {
			all := pmetric.NewMetrics()
			for _, i := range []int{first, 1 - first} {
				scope := newScope(all, sources[i].resource...)
				for _, metric := range []string{"calls", fmt.Sprint("only_", i)} {
					addGauge(scope, metric, sources[i].point...)
				}
				scope.Metrics().At(0).Gauge().DataPoints().At(0).SetDoubleValue(float64(i))
			}
			f := newFront(api.Config{})
			_, rejected := f.translate(t, all)
			require.EqualValues(t, 1, rejected.RejectedDataPoints(), name)
			require.Contains(t, rejected.ErrorMessage(), "set service.name", name)
			require.Len(t, f.saved, 3, name)
			require.Equal(t, math.Float64bits(1), f.saved[0].Value, "the series is of the resource that names it: %s", name)
		}
	}
}

func TestAnAttributeNeverPassesForItsSource(t *testing.T) {
	all, f := pmetric.NewMetrics(), newFront(api.Config{})
	addGauge(newScope(all, "service.name", "shop", "service.instance.id", "db1"), "calls")
	addGauge(newScope(all, "service.name", "shop"), "calls", "instance", "db1")
	addGauge(newScope(all, "service.name", "shop", "instance", "blue"), "calls")
	f.postOTLP(t, all)
	require.Equal(t, []string{"db1", "", ""}, f.labelValues("calls", "instance"))
	require.Equal(t, []string{"", "db1", ""}, f.labelValues("calls", "exported_instance"))
	require.Equal(t, []string{""}, f.labelValues("target_info", "instance"))

	all, f = pmetric.NewMetrics(), newFront(api.Config{})
	addGauge(newScope(all), "calls", "job", "shop", "instance", "db1")
	f.postOTLP(t, all)
	require.Equal(t, []rowstest.Row{row(now, "calls", "job", "shop", "instance", "db1")}, f.saved, "with no service, the points name their source")
}

func TestAnAttributeThatDisagreesIsNotItsExportedNamesake(t *testing.T) {
	all, f := pmetric.NewMetrics(), newFront(api.Config{})
	scope := newScope(all, "service.name", "shop")
	addGauge(scope, "calls", "job", "x")
	addGauge(scope, "calls", "exported_job", "x")
	f.postOTLP(t, all)
	require.NotEqual(t, f.saved[0].Labels, f.saved[1].Labels, "two points share a series")
	require.Equal(t, []string{"x", "x"}, f.labelValues("calls", "exported_job"))
}

func TestPointsThatNameTheirJobHaveTheirTargetInfo(t *testing.T) {
	all, f := pmetric.NewMetrics(), newFront(api.Config{})
	scope := newScope(all, "pod", "p", "job", "other")
	addGauge(scope, "calls", "job", "shop")
	addGauge(scope, "calls", "job", "shop", "instance", "db1")
	addGauge(scope, "calls")
	addGauge(scope, "waits", "job", "shop")
	f.postOTLP(t, all)
	for _, label := range []string{"job", "instance", "otel_resource"} {
		require.Equal(t, f.labelValues("calls", label), f.labelValues("target_info", label), label)
	}
	require.Equal(t, []string{"p", "p", "p"}, f.labelValues("target_info", "pod"))
}

func TestTargetsThatPointsNameHaveTargetInfoOnlyAtTheirPoints(t *testing.T) {
	all, f := pmetric.NewMetrics(), newFront(api.Config{})
	scope := newScope(all, "pod", "p")
	const month = 30 * 24 * 3600_000
	for _, at := range []int64{now, now - month + 1000, now - month, now - 1000} {
		addGauge(scope, "calls", "instance", "db1").SetTimestamp(pcommon.Timestamp(at * 1e6))
	}
	f.postOTLP(t, all)
	var times []int64
	for _, r := range f.saved[4:min(len(f.saved), 10)] {
		times = append(times, r.Time)
	}
	require.Equal(t, []int64{now - month, now - 1000, now}, times)
}

// Every source sends a point with each pair of awkward attributes.
func TestNoTwoOTLPStreamsShareASeries(t *testing.T) {
	attributes := [][]string{nil}
	for _, name := range []string{"job", "instance", "otel_scope_name", "otel_resource", "otel_own_labels", "host_name", "__name__"} {
		for prefixes := range 3 {
			attributes = append(attributes, []string{strings.Repeat("exported_", prefixes) + name, "job"})
		}
	}
	streams := map[string]string{}
	for source := range 1 << 5 {
		// A source's label is absent, the same as the attributes' value, or another.
		value := func(bit int) string { return []string{"", []string{"job", "other"}[source>>4&1]}[source>>bit&1] }
		all, f := pmetric.NewMetrics(), newFront(api.Config{})
		scope := newScope(all, "service.name", value(0), "service.instance.id", value(1), "host.name", value(2))
		scope.Scope().SetName(value(3))
		own := map[string]string{"job": value(0), "instance": value(1), "host_name": value(2), "otel_scope_name": value(3)}
		// An attribute that agrees with the source is that label. So is a job or an instance that one without a service lacks.
		isOfSource := func(pair []string) bool {
			return pair != nil && (own[pair[0]] == "job" || own["job"] == "" && own[pair[0]] == "" && (pair[0] == "job" || pair[0] == "instance"))
		}
		var sent []string
		for i, first := range attributes {
			for _, second := range attributes[:max(i, 1)] {
				pairs := slices.Concat(first, second)
				if isOfSource(first) || isOfSource(second) {
					continue
				}
				addGauge(scope, "calls", pairs...).SetIntValue(int64(len(sent)))
				sent = append(sent, fmt.Sprint(own, pairs))
			}
		}
		f.postOTLP(t, all)
		require.Greater(t, len(f.saved), len(sent)*9/10)
		for _, r := range f.saved {
			if rows.LabelValue(r.Labels, rows.MetricName) == "calls" {
				stream := sent[int(math.Float64frombits(r.Value))]
				require.Contains(t, []string{"", stream}, streams[r.Labels], "both are %s", rows.DecodeLabels(r.Labels))
				streams[r.Labels] = stream
			}
		}
	}
}

func TestARenamedAttributeNeverPassesForAnother(t *testing.T) {
	all, f := pmetric.NewMetrics(), newFront(api.Config{})
	scope := newScope(all, "service.name", "shop")
	addGauge(scope, "calls", "instance", "x")
	addGauge(scope, "calls", "exported_instance", "x")
	addGauge(scope, "calls", "instance", "x", "exported_instance", "y", "exported_job", "z")
	f.postOTLP(t, all)
	require.Equal(t, []rowstest.Row{
		row(now, "calls", "job", "shop", "exported_instance", "x"),
		row(now, "calls", "job", "shop", "exported_exported_instance", "x"),
		row(now, "calls", "job", "shop", "exported_instance", "x", "exported_exported_instance", "y", "exported_job", "z", "otel_own_labels", "exported_job"),
	}, f.saved)
}

func TestListsThatJSONCannotHoldAreDifferentSeries(t *testing.T) {
	all, f := pmetric.NewMetrics(), newFront(api.Config{})
	for _, from := range []float64{1, 2} {
		require.NoError(t, addGauge(newScope(all), "queued").Attributes().PutEmptySlice("range").FromRaw([]any{from, math.Inf(1)}))
	}
	f.postOTLP(t, all)
	require.Equal(t, []string{"[1 +Inf]", "[2 +Inf]"}, f.labelValues("queued", "range"))
}

func TestEveryExtraLabelIsAppliedOrTheSeriesRefused(t *testing.T) {
	f := newFront(api.Config{})
	for spare := range 100 {
		long := strings.Repeat("x", parse.MaxLabelsBytes-spare)
		f.post("/api/v1/write?extra_label=env=prod&extra_label=customer=alice", v1(t, one(now, "up", "customer", "bob", "env", long)))
	}
	require.Equal(t, []string{"alice"}, slices.Compact(f.labelValues("up", "customer")))
}

func TestAHistogramWithANaNThresholdIsRejected(t *testing.T) {
	f, series := newFront(api.Config{}), one(now, "h")
	h := &histogram.Histogram{ZeroThreshold: math.NaN()}
	series.Samples, series.Histograms = nil, []prompb.Histogram{prompb.FromIntHistogram(now, h), prompb.FromFloatHistogram(now-1, h.ToFloat(nil))}
	requireReply(t, f.write(v1(t, series)), http.StatusBadRequest, "bad_histogram: 2", "zero threshold is NaN")
	require.Empty(t, f.saved)
}

func varints(numbers ...int64) (encoded []byte) {
	for _, n := range numbers {
		encoded = binary.AppendVarint(encoded, n)
	}
	return encoded
}

func sized(field []byte) []byte { return append([]byte{byte(len(field))}, field...) }

// nativeStream is an export of all times, with blocks of the series "size".
func nativeStream(blocks ...[]byte) []byte {
	stream := binary.BigEndian.AppendUint64(make([]byte, 8), uint64(2*now))
	for _, block := range blocks {
		for _, field := range [][]byte{[]byte("size\x01"), block} {
			stream = append(binary.BigEndian.AppendUint32(stream, uint32(len(field))), field...)
		}
	}
	return stream
}

func TestANativeBlockIsReadInOneLayoutOrRefused(t *testing.T) {
	const first, oneDelta, constant, deltasOfDeltas, deltas = now - 100_000, 2, 3, 5, 6
	rowsAt := func(value float64, offsets ...int64) (want []rowstest.Row) {
		for _, offset := range offsets {
			r := row(first+offset, "size")
			r.Value = math.Float64bits(value)
			want = append(want, r)
		}
		return want
	}
	// Its value can pass for the last time, which only the current layout has.
	old := slices.Concat(varints(first, 4000000002048), []byte{4}, varints(1), []byte{deltasOfDeltas, constant}, sized(varints(15000, 0, -1)), sized(nil))
	rounded := slices.Concat(varints(first, first+30, 7), []byte{4}, varints(0), []byte{deltas, constant, 4}, sized(varints(16, -2, 14)), sized(nil))
	// As an old block it has four rows, whose times take the six bytes from the precision on.
	ambiguous := slices.Concat(varints(first, first+1<<21, 2), []byte{2}, varints(-3), []byte{oneDelta, deltas, 64}, sized(varints(1<<21)), sized(varints(1)))
	for name, c := range map[string]struct {
		stream  []byte
		want    []rowstest.Row
		refusal string
	}{
		"old":       {nativeStream(old), rowsAt(40000000020480, 0, 15000, 30000, 44999), ""},
		"rounded":   {nativeStream(rounded), rowsAt(7, 0, 16, 16, 30), ""},
		"mixed":     {nativeStream(rounded, old), nil, "or is damaged"},
		"ambiguous": {nativeStream(ambiguous), nil, "can be read both"},
	} {
		f := newFront(api.Config{})
		if w := f.post(nativePath, c.stream); c.refusal == "" {
			requireReply(t, w, http.StatusNoContent)
		} else {
			requireReply(t, w, http.StatusBadRequest, c.refusal)
		}
		require.Equal(t, c.want, f.saved, name)
	}
}
