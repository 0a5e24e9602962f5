package test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// as makes a request for a tenant, and returns the status and text of the reply.
// It posts if there is a body.
func (f *fixture) as(name string, n *harness.Node, path, body string) (int, string) {
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(f.ctx, method, n.URL+path, strings.NewReader(body))
	f.must(err)
	request.Header.Set(tenant.Header, name)
	response, err := http.DefaultClient.Do(request)
	f.must(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	f.must(err)
	return response.StatusCode, string(text)
}

// line is an import line with one row, a minute old.
func line(labels string, value int) string {
	return fmt.Sprintf(`{"metric":{%s},"values":[%d],"timestamps":[%d]}`+"\n", labels, value, time.Now().Add(-time.Minute).UnixMilli())
}

// collidingTenants finds two names with the same range of keys.
func collidingTenants() (string, string) {
	names := map[extent.Range]string{}
	for i := 0; ; i++ {
		name := fmt.Sprint("tenant-", i)
		if other, ok := names[rows.TenantRange(name)]; ok {
			return other, name
		}
		names[rows.TenantRange(name)] = name
	}
}

// Two tenants whose hashes collide share shards, heads, blocks and even keys.
func TestNoReadShowsAnotherTenantsRows(t *testing.T) {
	f := start(t, harness.Config{}, loadgen.Config{Series: 60})
	spy, victim := collidingTenants()
	for name, lines := range map[string]string{
		spy:    line(`"__name__":"shared"`, 1) + line(`"__name__":"own","own":"own"`, 1),
		victim: line(`"__name__":"shared"`, 777_777_777) + line(`"__name__":"secret","secret":"secret"`, 1) + line(`"__name__":"own","own":"secret"`, 1),
	} {
		status, text := f.as(name, f.Nodes[0], "/api/v1/import", lines)
		require.Equal(t, http.StatusNoContent, status, text)
	}

	all, now := url.QueryEscape(`{__name__=~".+"}`), time.Now().Unix()
	for range 2 { // from memory, then from parts
		for _, call := range []string{
			"query?query=" + all, "query?query=shared[1h]", "query?query=sum(shared)",
			fmt.Sprintf("query_range?query=%s&start=%d&end=%d&step=1", all, now-5, now),
			"export?match[]=" + all, "export?match[]=shared", "series?match[]=" + all,
			"labels", "labels?match[]=" + all, "label/__name__/values", "label/own/values", "label/own/values?match[]=own", "label/secret/values",
		} {
			for _, n := range f.Nodes {
				for name, seesSecrets := range map[string]bool{spy: false, victim: true} {
					status, text := f.as(name, n, "/api/v1/"+call, "")
					require.Equal(t, http.StatusOK, status, text)
					require.Equal(t, seesSecrets, strings.Contains(text, "secret") || strings.Contains(text, "77777777"), "%s of %s: %s", call, name, text)
				}
			}
		}
		f.settle(f.Nodes...)
	}
}

func TestARunningNodeFollowsItsLimitsFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "limits.yml")
	require.NoError(t, os.WriteFile(path, []byte("tenants: {small: {active_series: 2, query_series: 1}}"), 0o600))
	f := start(t, harness.Config{NodeFlags: []string{"--limits=" + path}}, loadgen.Config{Series: 60})
	lines := line(`"__name__":"up","i":"1"`, 1) + line(`"__name__":"up","i":"2"`, 1) + line(`"__name__":"up","i":"3"`, 1)
	expect := func(name, call, body string, status int, phrase string) error {
		if got, text := f.as(name, f.Nodes[0], "/api/v1/"+call, body); got != status || !strings.Contains(text, phrase) {
			return fmt.Errorf("%s for %s: %d %s", call, name, got, text)
		}
		return nil
	}
	f.must(expect("small", "import", lines, http.StatusBadRequest, "active_series=2"))
	f.must(expect("small", "query?query=up", "", http.StatusUnprocessableEntity, "limit of 1 series"))
	f.must(expect("other", "import", lines, http.StatusNoContent, ""))
	f.must(expect("other", "query?query=count(up)", "", http.StatusOK, `"3"`))

	f.must(os.WriteFile(path, []byte("default: {actve_series: 5}"), 0o600))
	f.awaitStatus("a warning", func(s adminapi.Status) bool {
		return strings.Contains(fmt.Sprint(s.Warnings), "field actve_series not found")
	})

	f.must(os.WriteFile(path, []byte("default: {}"), 0o600))
	f.awaitStatus("its end", func(s adminapi.Status) bool { return !strings.Contains(fmt.Sprint(s.Warnings), "--limits") })
	f.must(harness.Await(f.ctx, "the new limits", 100*time.Millisecond, func(context.Context) error {
		return expect("small", "import", lines, http.StatusNoContent, "")
	}))
	f.must(expect("small", "query?query=count(up)", "", http.StatusOK, `"3"`))
}
