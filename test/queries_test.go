package test

import (
	"context"
	"encoding/json"
	"errors"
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

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
)

// longSeries returns import lines for series that have a row each second of the last hours.
func longSeries(count, hours int) string {
	var times, values []string
	for i, first := 0, time.Now().Add(-time.Duration(hours)*time.Hour).UnixMilli(); i < hours*3600; i++ {
		times, values = append(times, fmt.Sprint(first+int64(i)*1000)), append(values, fmt.Sprint(i*7919%1000))
	}
	var lines strings.Builder
	for i := range count {
		fmt.Fprintf(&lines, `{"metric":{"__name__":"long","i":"%d"},"values":[%s],"timestamps":[%s]}`+"\n", i, strings.Join(values, ","), strings.Join(times, ","))
	}
	return lines.String()
}

// awaitRunning returns the id of acme's one running query, as another node lists it.
func (f *fixture) awaitRunning(via *harness.Node, phrase string) (id string) {
	f.must(harness.Await(f.ctx, "the query to be listed", 20*time.Millisecond, func(context.Context) error {
		var list struct{ Data []struct{ ID string } }
		text := f.expect("acme", via, "/api/v1/status/active_queries", "", http.StatusOK)
		if f.must(json.Unmarshal([]byte(text), &list)); len(list.Data) != 1 || !strings.Contains(text, phrase) {
			return errors.New(text)
		}
		id = list.Data[0].ID
		return nil
	}))
	return id
}

// awaitNoQuery waits until no node holds a query's memory.
func (f *fixture) awaitNoQuery() {
	f.must(harness.Await(f.ctx, "the nodes to drop the query", 20*time.Millisecond, func(ctx context.Context) error {
		for _, n := range f.Nodes {
			if held, err := n.Counter(ctx, "stemma_query_memory_bytes"); err != nil || held > 0 {
				return errors.Join(err, fmt.Errorf("%s holds %v bytes", n.ID, held))
			}
		}
		return nil
	}))
}

func TestAnOperatorSeesKillsAndBlocksAQuery(t *testing.T) {
	f := start(t, harness.Config{Nodes: 4}, loadgen.Config{Series: 60})
	f.expect("acme", f.Nodes[0], "/api/v1/import", longSeries(100, 3), http.StatusNoContent)
	send := func(n *harness.Node, path string) (*http.Response, error) {
		req, err := http.NewRequestWithContext(f.ctx, http.MethodGet, n.URL+path, nil)
		f.must(err)
		req.Header = http.Header{"X-Scope-Orgid": {"acme"}, "X-Dashboard-Uid": {"board\t7"}, "Accept-Encoding": {"identity"}}
		return http.DefaultClient.Do(req)
	}

	// It would take many minutes, and one of the nodes has it evaluated elsewhere.
	const heavy = "sum(quantile_over_time(0.9, long[3h]))"
	for _, n := range f.Nodes {
		answered := make(chan string, 1)
		go func() {
			reply, err := send(n, fmt.Sprintf("/api/v1/query_range?query=%s&start=%d&end=%d&step=1", url.QueryEscape(heavy), time.Now().Unix()-10_000, time.Now().Unix()))
			if err != nil {
				answered <- err.Error()
				return
			}
			defer reply.Body.Close()
			text, _ := io.ReadAll(reply.Body)
			answered <- fmt.Sprint(reply.StatusCode, string(text))
		}()
		id := f.awaitRunning(f.Nodes[0], `"dashboard_uid":"board\t7"`)
		f.expect("other", f.Nodes[1], "/api/v1/status/active_queries", "", http.StatusOK, `"data":[]`)
		require.Regexp(t, id+` +acme .*"board\\t7" +query_range +sum\(quantile`, succeed(t, f.operator("queries", "list")))
		succeed(t, f.operator("queries", "kill", id))
		require.Regexp(t, "^422.*an operator has killed", <-answered)
		refuse(t, f.operator("queries", "kill", id), "no query")
	}
	f.awaitNoQuery()
	for seconds, busy := 0, true; busy; seconds++ { // a replica that went on would keep a core busy until the query's timeout
		require.Less(t, seconds, 30, "the nodes are still computing")
		before := harness.UsageOf(f.Pids()...)
		time.Sleep(time.Second)
		busy = harness.UsageOf(f.Pids()...).Since(before).CPUSeconds > 0.7
		t.Logf("second %d after the last kill: busy is %v", seconds+1, busy)
	}

	stalled, err := send(f.Nodes[2], "/api/v1/export?match[]=long") // which is not read
	f.must(err)
	defer stalled.Body.Close()
	succeed(t, f.operator("queries", "kill", f.awaitRunning(f.Nodes[0], `"call":"export"`)))
	f.awaitNoQuery()
	_, err = io.Copy(io.Discard, stalled.Body)
	require.Error(t, err, "a killed export must not pass for whole")

	f.expect("acme", f.Nodes[3], "/api/v1/status/top_queries?topN=1", "", http.StatusOK, `"topByCount":[{"tenant":"acme","call":"query_range","query":"`+heavy, `"timeRangeSeconds":10000,"count":4`)
	f.expect("other", f.Nodes[3], "/api/v1/status/top_queries", "", http.StatusOK, `"topByCount":[]`)

	blocked := filepath.Join(t.TempDir(), "blocked.yml")
	f.must(os.WriteFile(blocked, []byte("- {pattern: '"+heavy+"', reason: ticket 7}\n- {pattern: '.*stddev.*', regex: true}\n"), 0o600))
	succeed(t, f.operator("tenants", "limits", "acme", "--blocked-queries", blocked))
	for _, n := range f.Nodes {
		f.expect("acme", n, "/api/v1/query?query="+url.QueryEscape("sum (quantile_over_time(0.9,\nlong[3h])) # again"), "", http.StatusBadRequest, "ticket 7")
		f.expect("acme|other", n, "/api/v1/query?query=stddev(long)", "", http.StatusBadRequest, "blocked_queries")
		f.expect("other", n, "/api/v1/query?query=stddev(long)", "", http.StatusOK)
		f.expect("acme", n, "/api/v1/query?query=count(long)", "", http.StatusOK)
	}

	f.expect("gone", f.Nodes[0], "/api/v1/import", numbered("m", 1), http.StatusNoContent)
	succeed(t, f.operator("tenants", "delete", "gone", "--reason", "test"))
	f.expect("acme|gone", f.Nodes[0], "/api/v1/query?query=max(max_over_time(long[3h]))", "", http.StatusOK)
	require.Contains(t, succeed(t, f.operator("queries", "top")), "acme|gone", "it has read the live tenant's rows")

	succeed(t, f.operator("tenants", "delete", "acme", "--reason", "test"))
	require.NotContains(t, succeed(t, f.operator("queries", "top")), "acme")
	f.must(f.Nodes[3].Kill(f.ctx))
	f.expect("other", f.Nodes[0], "/api/v1/status/active_queries", "", http.StatusOK, `"isPartial":true`, f.Nodes[3].ID)
}
