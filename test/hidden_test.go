package test

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api"
	"github.com/corvane-telemetry/stemma/internal/api/prom"
	"github.com/corvane-telemetry/stemma/internal/api/rulesapi"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// tellers returns the tenants' routes that show a secret of the default tenant, of all that the routers have.
func (f *fixture) tellers(n *harness.Node, filter string) (paths []string) {
	all := []string{rulesapi.Prefix, rulesapi.Prefix + "/app", rulesapi.Prefix + "/app/g"}
	for _, pattern := range api.Patterns() {
		path := strings.TrimPrefix(strings.TrimPrefix(pattern, "GET "), "POST ")
		if strings.HasSuffix(path, "/api/v1/") {
			for _, call := range prom.Paths() {
				all = append(all, path+strings.Replace(call, "{name}", "__name__", 1))
			}
		} else if !strings.HasPrefix(path, "/admin/") && !strings.HasPrefix(path, "/debug/") {
			all = append(all, strings.TrimSuffix(path, "{$}"))
		}
	}
	const everything = `{__name__=~".+"}`
	params := url.Values{"query": {everything}, "match[]": {everything}, "label_names[]": {"__name__"}, "step": {"10"}}
	params.Set("start", fmt.Sprint(time.Now().Unix()-600))
	params.Set("end", fmt.Sprint(time.Now().Unix()+60))
	for _, path := range all {
		query := params.Encode()
		if strings.HasSuffix(path, "/rules") { // where match[] selects by the rules' own labels
			query = ""
		}
		_, text := f.as("default", n, path+"?"+query+filter, "")
		if strings.HasSuffix(path, "/read") {
			for _, form := range []prompb.ReadRequest_ResponseType{prompb.ReadRequest_SAMPLES, prompb.ReadRequest_STREAMED_XOR_CHUNKS} {
				_, reply := f.as("default", n, path+"?"+filter, readRequest(f.t, "__name__", ".+", form))
				if plain, err := snappy.Decode(nil, []byte(reply)); err == nil {
					reply = string(plain)
				}
				if secret.MatchString(strings.ReplaceAll(reply, "wait_seconds", `"wait_seconds`)) {
					paths = append(paths, path+" "+form.String())
				}
			}
		}
		if secret.MatchString(text) {
			paths = append(paths, path)
		}
	}
	return paths
}

var secret = regexp.MustCompile(`"wait_seconds|SecretAlert`)

// keepSecrets gives the default tenant rows, metadata and an exemplar.
func (f *fixture) keepSecrets() {
	reply, err := http.Post(f.Nodes[0].URL+"/otlp/v1/metrics", "application/json", strings.NewReader(fmt.Sprintf(otlpHistogram, time.Now().Unix())))
	f.must(err)
	f.must(reply.Body.Close())
	require.Equal(f.t, http.StatusOK, reply.StatusCode)
	f.awaitPhrase("/api/v1/query_exemplars?query=wait_seconds_bucket", "trace_id")
}

func (f *fixture) awaitPhrase(path, phrase string) {
	f.must(harness.Await(f.ctx, phrase, 50*time.Millisecond, func(context.Context) error {
		if _, text := f.as("default", f.Nodes[0], path, ""); !strings.Contains(text, phrase) {
			return fmt.Errorf("got %s", text)
		}
		return nil
	}))
}

func TestNoRouteShowsWhatAFilterOrADeletionHides(t *testing.T) {
	f, file := start(t, harness.Config{}, loadgen.Config{Series: 60}), filepath.Join(t.TempDir(), "app.yml")
	f.must(os.WriteFile(file, []byte("groups: [{name: g, interval: 1s, rules: [{alert: SecretAlert, expr: vector(1)}]}]"), 0o600))
	succeed(t, f.operator("tenants", "limits", "--defaults", "--active-series", "1000"))
	succeed(t, f.operator("rules", "load", file))
	f.keepSecrets()
	f.awaitPhrase("/api/v1/alerts", "SecretAlert")
	f.awaitPhrase("/api/v1/status/limits", "wait_seconds_bucket")
	require.Subset(t, f.tellers(f.Nodes[0], ""), []string{
		rulesapi.Prefix, "/api/v1/status/limits", "/api/v1/query", "/api/v1/metadata", "/api/v1/query_exemplars", "/prometheus/api/v1/rules",
		"/api/v1/read SAMPLES", "/api/v1/read STREAMED_XOR_CHUNKS",
	})
	require.Empty(t, f.tellers(f.Nodes[0], "&extra_label=team=blue"))
	require.Empty(t, f.tellers(f.Nodes[0], "&extra_filters[]=up"))

	for _, command := range [][]string{{"delete", "default", "--reason", "gone"}, {"delete", "default", "--reason", "gone", "--now"}, {"reopen", "default"}} {
		succeed(t, f.operator(append([]string{"tenants"}, command...)...))
		for _, n := range f.Nodes {
			require.Empty(t, f.tellers(n, ""), "after %v", command)
		}
	}
}
