package test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// BenchmarkMimirsCalls times them on a small tenant and a large one, in which each series has a label value of its own.
func BenchmarkMimirsCalls(b *testing.B) {
	c, err := harness.Start(b.Context(), harness.Config{Binary: binary, Dir: b.TempDir(), Nodes: 3})
	require.NoError(b, err)
	defer c.Close()
	d, err := c.Driver(loadgen.New(oneTenant))
	require.NoError(b, err)
	via := c.Nodes[0]
	for _, series := range []int{100, 1_000_000} {
		name := fmt.Sprint(series)
		var batch []prompb.TimeSeries
		for i := range series {
			set := labels.FromStrings("__name__", fmt.Sprint("metric_", i%100), "instance", fmt.Sprint("host-", i/100), "job", "api", "user", fmt.Sprint(i))
			batch = append(batch, prompb.TimeSeries{Labels: prompb.FromLabels(set, nil), Samples: []prompb.Sample{{Timestamp: time.Now().UnixMilli(), Value: 1}}})
			if len(batch) == min(series, 5000) {
				require.NoError(b, d.Client.WriteSeries(b.Context(), via.URL, name, batch))
				batch = nil
			}
		}
		for _, call := range []struct{ title, tenant, path, body string }{
			{"label_names", name, "cardinality/label_names", ""},
			{"label_values", name, "cardinality/label_values?label_names[]=__name__", ""},
			{"tsdb", name, "status/tsdb", ""},
			{"metadata", name, "metadata", ""},
			{"exemplars", name, "query_exemplars?query=metric_1", ""},
			{"read_a_metric", name, "read", readRequest(b, "__name__", "metric_1", prompb.ReadRequest_STREAMED_XOR_CHUNKS)},
			{"read_all", name, "read", readRequest(b, "job", "api", prompb.ReadRequest_STREAMED_XOR_CHUNKS)},
			{"two_tenants", name + "|other", "query?query=sum(metric_1)", ""},
		} {
			b.Run(name+"/"+call.title, func(b *testing.B) {
				for b.Loop() {
					reply, err := via.Admin.AsTenant(b.Context(), call.tenant, http.MethodPost, "/api/v1/"+call.path, "", strings.NewReader(call.body))
					require.NoError(b, err)
					_, err = io.Copy(io.Discard, reply.Body)
					require.NoError(b, err)
					require.NoError(b, reply.Body.Close())
				}
			})
		}
		b.Run(name+"/top_tenants", func(b *testing.B) {
			for b.Loop() {
				succeed(b, stemma(b.Context(), "tenants", "--sort", "series", "--top", "20", "--addr", via.URL))
			}
		})
	}
}
