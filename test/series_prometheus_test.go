//go:build integration

package test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// drawSelector returns one for the series of TestDrawnDeletionsLeaveWhatPrometheusLeaves.
func drawSelector(r *rand.Rand) string {
	one := func(choices ...string) string { return choices[r.IntN(len(choices))] }
	matchers := []string{one(fmt.Sprintf(`__name__="m%d"`, r.IntN(4)), `__name__=~"m[01]"`, fmt.Sprintf(`pod="p%d"`, r.IntN(20)), `pod=~"p1.+"`, `user=~"(?i)A.*"`)}
	for range r.IntN(3) {
		matchers = append(matchers, one(`user=""`, `user!=""`, `user!="ann"`, `user!~"a.*|bob"`, `pod=~".*[0-4]"`, `absent=""`, `pod!="p3"`))
	}
	return "{" + strings.Join(matchers, ",") + "}"
}

// Both get the same rows and the same calls. Only queries are compared, since Prometheus may go on listing a deleted series.
func TestDrawnDeletionsLeaveWhatPrometheusLeaves(t *testing.T) {
	const steps, step = 100, 15_000
	f, dir, seed := start(t, harness.Config{}, loadgen.Config{}), t.TempDir(), rand.Uint64()
	if os.Getenv("RAPID_SEED") != "" {
		seed = 1
	}
	t.Log("seed", seed)
	r := rand.New(rand.NewPCG(seed, 0))
	f.must(os.WriteFile(filepath.Join(dir, "prometheus.yml"), nil, 0o600))
	prometheus := runPrometheus(f, dir, reserveAddr(f), "--web.enable-admin-api", "--web.enable-remote-write-receiver")
	client, began := loadgen.NewClient(nil, prometheus), time.Now().Add(-40*time.Minute).Truncate(time.Second).UnixMilli()
	defer client.Close()
	f.must(harness.Await(f.ctx, "Prometheus", 100*time.Millisecond, func(ctx context.Context) error {
		_, err := client.Query(ctx, prometheus, "default", "up", began)
		return err
	}))
	both := func() []string { return []string{prometheus, f.Nodes[r.IntN(len(f.Nodes))].URL} }

	for half := range int64(2) {
		f.settle(f.Nodes...) // so that the first half is in parts
		var write prompb.WriteRequest
		for i := range 240 {
			series := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: fmt.Sprint("m", i%4)}, {Name: "pod", Value: fmt.Sprint("p", i/4%20)}}}
			if user := []string{"", "ann", "bob"}[i/80]; user != "" {
				series.Labels = append(series.Labels, prompb.Label{Name: "user", Value: user})
			}
			for n := half * steps / 2; n < (half+1)*steps/2; n++ {
				series.Samples = append(series.Samples, prompb.Sample{Timestamp: began + n*step, Value: float64(n*10 + r.Int64N(10))})
			}
			write.Timeseries = append(write.Timeseries, series)
		}
		body, err := write.Marshal()
		f.must(err)
		for _, base := range both() {
			reply, err := http.Post(base+"/api/v1/write", "application/x-protobuf", strings.NewReader(string(snappy.Encode(nil, body))))
			f.must(err)
			f.must(reply.Body.Close())
			require.Equal(t, http.StatusNoContent, reply.StatusCode)
		}
	}

	// Versions of PromQL differ on a row at a range's very start, so no range begins on one.
	over := loadgen.Seconds(began + steps*step + 500)
	compare := func(call string, form url.Values) int {
		var results [2][]loadgen.Series
		for i, base := range both() {
			reply, err := client.Get(f.ctx, base, "default", call, form)
			f.must(err)
			results[i], err = loadgen.ParseResult(reply)
			f.must(err)
		}
		require.NoError(t, loadgen.SameResult(results[0], results[1]), form.Get("query"))
		return len(results[0])
	}
	for round := range 24 {
		form, from := url.Values{"match[]": []string{drawSelector(r), drawSelector(r)}[:1+r.IntN(2)]}, began+r.Int64N(steps)*step+r.Int64N(3)-1
		if r.IntN(6) > 0 {
			form.Set("start", loadgen.Seconds(from))
		}
		if r.IntN(6) > 0 {
			form.Set("end", time.UnixMilli(from+r.Int64N(20)*step+r.Int64N(2)).UTC().Format(time.RFC3339Nano))
		}
		for _, base := range both() {
			if f.tsdb(base, "default", "delete_series", form, http.StatusNoContent); round%12 == 11 {
				f.tsdb(base, "default", "clean_tombstones", nil, http.StatusNoContent)
			}
		}
		t.Log(form, compare("query", url.Values{"query": {`{pod!=""}[1h]`}, "time": {over}}), "series are left")
		for _, expr := range []string{`m0`, `sum by (user) (irate(m1[2m]))`, `count by (pod) (count_over_time(m2[5m]))`, `max_over_time(m3{pod=~"p1.*"}[1m])`} {
			compare("query_range", url.Values{"query": {expr}, "start": {loadgen.Seconds(began + 500)}, "end": {over}, "step": {"20"}})
		}
	}
}
