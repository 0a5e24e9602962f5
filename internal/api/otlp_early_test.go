package api_test

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/corvane-telemetry/stemma/internal/api"
)

func TestPointsOfAnEarlyOTLPAreNeitherDroppedNorMerged(t *testing.T) {
	t.Run("protobuf", func(t *testing.T) {
		field := func(number protowire.Number, parts ...[]byte) []byte {
			return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), slices.Concat(parts...))
		}
		fixed := func(number protowire.Number, bits uint64) []byte {
			return protowire.AppendFixed64(protowire.AppendTag(nil, number, protowire.Fixed64Type), bits)
		}
		f := newFront(api.Config{})
		post := func(scope, kind protowire.Number, labels []byte, status int, phrase string) {
			t.Helper()
			point := field(1, labels, fixed(3, uint64(now)*1e6), fixed(4, math.Float64bits(1)))
			body := field(1, field(scope, field(2, field(1, []byte("up")), field(kind, point))))
			requireReply(t, f.post("/otlp/v1/metrics", body, "Content-Type", "application/x-protobuf"), status, phrase)
		}
		labels := field(1, field(1, []byte("pod")), field(2, []byte("a")))
		for _, scope := range []protowire.Number{2, 1000} {
			post(scope, 4, nil, http.StatusBadRequest, "int_gauge")
			post(scope, 6, nil, http.StatusBadRequest, "int_sum")
			post(scope, 8, nil, http.StatusBadRequest, "int_histogram")
			for _, kind := range []protowire.Number{5, 7, 9, 11} {
				post(scope, kind, labels, http.StatusBadRequest, "field labels")
			}
			post(scope, 99, nil, http.StatusOK, "no data of a known type")
		}
		require.Empty(t, f.saved)
		post(1000, 5, nil, http.StatusOK, "")
		require.Len(t, f.saved, 1)

		other := field(1, field(1, []byte("zone")), field(2, []byte("b")))
		for kind, number := range map[protowire.Number]protowire.Number{5: 7, 7: 7, 9: 9, 11: 7} {
			attributes := field(number, field(1, []byte("pod")), field(2, field(1, []byte("a"))))
			post(2, kind, slices.Concat(labels, attributes), http.StatusOK, "")
			post(2, kind, slices.Concat(attributes, labels), http.StatusOK, "")
			post(2, kind, slices.Concat(labels, attributes, other), http.StatusBadRequest, "field labels")
		}
		post(2, 9, slices.Concat(labels, field(7, make([]byte, 8))), http.StatusBadRequest, "field labels") // its bounds
	})
	t.Run("JSON", func(t *testing.T) {
		scope := func(key, kind, more string) string {
			return fmt.Sprintf(`%q:[{"metrics":[{"name":"up",%q:{"dataPoints":[{%s"asDouble":1,"timeUnixNano":"%d"}]}}]}]`, key, kind, more, now*1e6)
		}
		current, early := scope("scopeMetrics", "gauge", ""), scope("instrumentationLibraryMetrics", "gauge", "")
		const labels, attributes = `"labels":[{"key":"pod","value":"a"}],`, `"attributes":[{"key":"pod","value":{"stringValue":"a"}}],`
		for resource, gone := range map[string]string{
			early:                        "instrumentation_library_metrics",
			early + `,"scopeMetrics":[]`: "instrumentation_library_metrics",
			current + "},{" + early:      "instrumentation_library_metrics",
			scope("instrumentation_library_metrics", "gauge", ""):     "instrumentation_library_metrics",
			scope("scopeMetrics", "doubleGauge", ""):                  "double_gauge",
			scope("scope_metrics", "int_sum", ""):                     "int_sum",
			scope("scopeMetrics", "gauge", labels):                    "labels",
			scope("scopeMetrics", "gauge", labels+`"attributes":[],`): "labels",

			scope("scopeMetrics", "gauge", labels+attributes): "",
			scope("scopeMetrics", "gauge", attributes+labels): "",
			early + "," + current:                             "",
			current + "," + early:                             "",
			scope("scopeMetrics", "gauge", `"labels":[],`):    "",
			scope("scopeMetrics", "gauge", `"labels":null,`):  "",
		} {
			f := newFront(api.Config{})
			w := f.post("/otlp/v1/metrics", []byte(`{"resourceMetrics":[{`+resource+`}]}`), "Content-Type", "application/json")
			if gone == "" {
				requireReply(t, w, http.StatusOK)
				require.Len(t, f.saved, 1, resource)
			} else {
				requireReply(t, w, http.StatusBadRequest, "field "+gone, "early version")
				require.Empty(t, f.saved)
			}
		}
	})
}
