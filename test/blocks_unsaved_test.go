package test

import (
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/launch"
)

// importBy returns an import through a proxy that sends reads to one tenant and writes to another. Unless it confirms, each write arrives and gets a 503.
func (f *fixture) importBy(block, reads, writes string, confirms bool) *exec.Cmd {
	node, err := url.Parse(f.peers[0].URL)
	f.must(err)
	proxy := httputil.NewSingleHostReverseProxy(node)
	proxy.ModifyResponse = func(resp *http.Response) error {
		if resp.Request.Method == http.MethodPost && !confirms {
			resp.StatusCode = http.StatusServiceUnavailable
		}
		return nil
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/api/v1/export":
			r.Header.Set("X-Scope-OrgID", reads)
		case "/api/v1/write":
			r.Header.Set("X-Scope-OrgID", writes)
		}
		proxy.ServeHTTP(w, r)
	}))
	f.t.Cleanup(server.Close)
	cmd := f.importCommand(block)
	cmd.Args = launch.Amend(cmd.Args, "--addr="+server.URL)
	if !confirms {
		cmd.Args = append(cmd.Args, "--patience=0s")
	}
	return cmd
}

func (f *fixture) failToImportTwice(block, tenant string) {
	for range 2 {
		refuse(f.t, f.importBy(block, tenant, tenant, false), "the cluster has failed a request")
	}
}

func TestAnImportTakesNoRowForSavedBecauseAnExportShowsIt(t *testing.T) {
	f, at := start(t, harness.Config{}, oneTenant), time.Now().Add(-time.Hour).UnixMilli()
	// These come live, each in another form than the block's.
	for _, line := range []string{
		`{"metric":{"__name__":"h"},"values":[null,null],"timestamps":[%d,%d],"histograms":{"0":{"schema":0,"zero_threshold":0,"sum":1,` +
			`"positive_spans":[{"offset":0,"length":3}],"integer":{"count":3,"zero_count":0,"positive":[1,-1,2]}}}}`,
		`{"metric":{"__name__":"started"},"values":[1,2],"timestamps":[%d,%d],"start_timestamps":{"0":5}}`,
	} {
		status, body := f.call(http.MethodPost, "/api/v1/import", fmt.Sprintf(line, at+1, at+2))
		require.Equal(t, http.StatusNoContent, status, body)
	}
	block := writeBlock(t, t.TempDir(), func(a storage.Appender) {
		must := func(_ storage.SeriesRef, err error) { f.must(err) }
		gappy := &histogram.Histogram{Count: 3, Sum: 1, PositiveSpans: []histogram.Span{{Length: 3}}, PositiveBuckets: []int64{1, -1, 2}}
		for i, h := range []*histogram.Histogram{gappy, gappy, {Sum: math.Float64frombits(value.StaleNaN)}, gappy} {
			must(a.AppendHistogram(0, labels.FromStrings("__name__", "h"), at+int64(i), h.Copy(), nil))
			must(a.Append(0, labels.FromStrings("__name__", "started"), at+int64(i), float64(i)))
			must(a.Append(0, labels.FromStrings("__name__", "plain"), at+int64(i), float64(i)))
		}
	})
	f.failToImportTwice(block, "default")
	require.Equal(t, map[string]int{`{__name__="h"}`: 4, `{__name__="started"}`: 4, `{__name__="plain"}`: 4}, f.countsOf("default"))
	require.Contains(t, succeed(t, f.importBy(block, "default", "confirmed", true)), "Saved 12 rows")
	require.Equal(t, f.rowsOf("default"), f.rowsOf("confirmed"), "each row is sent again, as the cluster has it")
}

func TestFailedWritesDoNotReviveAnImportsRecord(t *testing.T) {
	f := start(t, harness.Config{}, oneTenant)
	block := writeBlock(t, t.TempDir(), hourly(t, "m", time.Now().Add(-10*time.Hour), 2))
	require.Equal(t, 1, f.importBlocks(block).Imported)

	// An empty tenant stands for a cluster that was rolled back.
	f.failToImportTwice(block, "rolled-back")
	require.Equal(t, f.rowsOf("default"), f.rowsOf("rolled-back"))
	for _, want := range []string{"1 of 1 blocks are imported", "imported by an earlier run: 1"} {
		require.Contains(t, succeed(t, f.importBy(block, "rolled-back", "rolled-back", true)), want)
	}
}

func TestFailedWritesOfAnotherRunDoNotReviveAnImportsRecord(t *testing.T) {
	for name, prepare := range map[string]func(*fixture) (lose func()){
		"rollback": (*fixture).copySite,
		"accepted loss": func(f *fixture) func() {
			return func() {
				f.loseEverything()
				succeed(f.t, f.operator("holes", "accept", "--all", "--reason=disk fire"))
				f.converge()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, harness.Config{NodeFlags: []string{forgetLog}}, oneTenant)
			block := writeBlock(t, t.TempDir(), hourly(t, "m", time.Now().Add(-72*time.Hour).Truncate(24*time.Hour), 2))
			lose := prepare(f)
			require.Equal(t, 1, f.importBlocks(block).Imported)
			lose()

			other := f.importBy(block, "default", "default", false)
			other.Args = launch.Amend(other.Args, "--record="+filepath.Join(t.TempDir(), "other"))
			refuse(t, other, "the cluster has failed a request")
			_, shown := f.call(http.MethodGet, "/api/v1/export?match[]=m", "")
			require.Contains(t, shown, `"values":[0,1]`)
			require.Equal(t, 1, f.importBlocks(block).Imported, "the record was believed")
		})
	}
}
