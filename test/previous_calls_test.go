//go:build integration

package test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

func TestLimitsAndMimirsCallsWorkBesideThePreviousRelease(t *testing.T) {
	const path = "/api/v1/import"
	limits := filepath.Join(t.TempDir(), "limits.json")
	require.NoError(t, os.WriteFile(limits, []byte(`{"tenants": {"capped": {"active_series": 10}, "batched": {"query_samples": 100}}}`), 0o600))
	f := start(t, harness.Config{Binary: previousRelease(t), OtherBuild: true, Nodes: 6, NodeFlags: []string{"--limits=" + limits}}, loadgen.Config{Series: 60})
	upgrade := func(p harness.Process) {
		f.must(p.Stop(f.ctx))
		p.Command[0] = binary
		f.must(p.Start())
	}
	for _, p := range f.Control {
		upgrade(p)
	}
	upgraded, old := f.Nodes[0], f.Nodes[1]
	upgrade(upgraded.Process)
	f.converge()
	f.must(harness.Await(f.ctx, "the cluster's time", 50*time.Millisecond, func(context.Context) error {
		if status, text := f.as("default", upgraded, "/api/v1/query?query=up", ""); status != http.StatusOK {
			return fmt.Errorf("got %s", text)
		}
		return nil
	}))
	sendMetadata := func() {
		reply, err := http.Post(upgraded.URL+"/otlp/v1/metrics", "application/json", strings.NewReader(fmt.Sprintf(otlpHistogram, time.Now().Unix())))
		f.must(err)
		f.must(reply.Body.Close())
		require.Equal(t, http.StatusOK, reply.StatusCode)
	}

	f.expect("capped", old, path, numbered("steady", 6), http.StatusNoContent)
	f.expect("capped", upgraded, path, numbered("flood", 6), http.StatusBadRequest, "saved 4 rows")
	f.must(harness.Await(f.ctx, "the metadata", 50*time.Millisecond, func(context.Context) error {
		sendMetadata()
		for _, n := range f.Nodes {
			if _, text := f.as("default", n, "/api/v1/metadata", ""); !strings.Contains(text, "How long.") {
				return fmt.Errorf("got %s", text)
			}
		}
		return nil
	}))

	var names []string // so many that some lie only on old nodes
	for i := range 16 {
		names = append(names, fmt.Sprint("t", i))
	}
	for _, name := range names {
		f.expect(name, old, path, numbered("rare_name", 50), http.StatusNoContent)
	}
	all := strings.Join(names, "|")
	f.expect(all, upgraded, "/api/v1/query?query=count(count(rare_name)by(__tenant_id__)==50)", "", http.StatusOK, `"16"`)
	frames := f.expect(all+"|batched", upgraded, "/api/v1/read", readRequest(t, "i", ".+", prompb.ReadRequest_STREAMED_XOR_CHUNKS), http.StatusOK)
	require.Equal(t, 50*len(names), strings.Count(frames, "rare_name"))
	for _, name := range names {
		f.expect(name, upgraded, "/api/v1/status/tsdb", "", http.StatusOK, `"numSeries":50`)
	}

	for _, n := range f.Without(upgraded) {
		upgrade(n.Process)
	}
	f.converge()
	succeed(t, f.operator("upgrade", "finish"))
	require.Contains(t, succeed(t, f.operator("tenants", "usage")), "capped")
	for _, n := range f.Nodes {
		f.expect("capped", n, path, numbered("more", 6), http.StatusBadRequest, "saved 0 rows")
		f.expect("capped", n, path, numbered("steady", 6)+numbered("flood", 4), http.StatusNoContent)
	}
}
