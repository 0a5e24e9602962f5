package prom

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/query/engine"
)

// BenchmarkDeletions makes the same queries with no deletion of series, and with as many as a tenant can have. All but "times" leave every row.
func BenchmarkDeletions(b *testing.B) {
	const steps = 48
	w := loadgen.New(loadgen.Config{Start: time.Unix(3600, 0)})
	api, cluster := loadedCluster(b, w, func(i int) bool { return loadgen.Metric(i) == loadgen.WideMetric }, steps, 20)
	first, end := w.Labels(0, 0), 3600+steps*15
	for _, kind := range [][2]string{
		{"none"}, {"metrics", `other_%d`}, {"values", `{pod="gone-%d"}`}, {"redacted", `{pod="gone-%d"}`},
		{"expressions", `{pod=~".*gone-%d.*"}`}, {"times", loadgen.WideMetric + `{absent!="%d"}`},
	} {
		policy := &tenant.Policy{Name: "t"}
		for i := 0; i < tenant.MaxSeriesDeletions && kind[1] != ""; i++ {
			scope := &tenant.Scope{ID: tenant.DeletionID(i + 1), MaxTime: math.MaxInt64}
			switch kind[0] {
			case "redacted":
				scope.Salt = 1
			case "times":
				scope.MinTime = int64(3600+i*7) * 1000
				scope.MaxTime = scope.MinTime + 1000
			}
			selectors, err := engine.Parser.ParseMetricSelectors([]string{fmt.Sprintf(kind[1], i)})
			require.NoError(b, err)
			require.NoError(b, scope.Select(selectors))
			policy.Series = policy.Series.With(tenant.SeriesDeletion{Scope: scope, Stage: tenant.Hidden})
		}
		for _, n := range cluster.Nodes {
			n.SetPolicies(tenant.Policies{List: []*tenant.Policy{policy}})
		}
		for _, q := range [][2]string{
			{"one", fmt.Sprintf(`query?time=%d&query=%s{pod=%q,handler=%q,code=%q}`, end, loadgen.WideMetric, first.Get("pod"), first.Get("handler"), first.Get("code"))},
			{"969", fmt.Sprintf(`query_range?start=%d&end=%d&step=15&query=sum by(pod)(rate(%s{job=%q}[5m]))`, end-420, end, loadgen.WideMetric, loadgen.Job(0))},
			{"51000", fmt.Sprintf(`query?time=%d&query=sum by(pod)(rate(%s[5m]))`, end, loadgen.WideMetric)},
			{"pods", "label/pod/values"},
		} {
			benchmarkRequest(b, api, q[0]+"/"+kind[0], q[1])
		}
	}
}
