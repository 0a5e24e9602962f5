//go:build clients

package test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/peer/creds"
)

// Prometheus 3 scrapes itself, cuts blocks, and deletes some rows. Its snapshot must then give the same answers from Stemma.
func TestClientPrometheus3sOwnBlocksImportWithEqualAnswers(t *testing.T) {
	r := newClientRun(t)
	r.writeFile("prometheus.yml", "scrape_configs: [{job_name: self, scrape_interval: 200ms, scrape_native_histograms: true, static_configs: [{targets: [%q]}]}]", r.addr)
	r.launch("prometheus", "--config.file=prometheus.yml", "--web.listen-address="+r.addr, "--log.level=warn",
		"--web.enable-admin-api", "--storage.tsdb.min-block-duration=2s", "--storage.tsdb.max-block-duration=2s")
	admin := func(call string) []byte {
		reply, err := http.Post("http://"+r.addr+"/api/v1/admin/tsdb/"+call, "", nil)
		r.must(err)
		defer reply.Body.Close()
		body, err := io.ReadAll(reply.Body)
		r.must(err)
		require.Less(t, reply.StatusCode, http.StatusMultipleChoices, "%s", body)
		return body
	}
	r.await("three blocks", func(context.Context) error {
		if blocks, err := filepath.Glob(filepath.Join(r.dir, "data", "*", "meta.json")); len(blocks) < 3 {
			return errors.Join(err, errors.New("there are fewer"))
		}
		return nil
	})
	end := time.Now().Unix() - 1
	admin(fmt.Sprint("delete_series?match[]=go_threads&end=", end-2))
	var snapshot struct{ Data struct{ Name string } }
	r.must(json.Unmarshal(admin("snapshot"), &snapshot))

	r.must(r.victim.Kill(r.ctx))
	tokens, err := r.Authority().AddTokens([]creds.Grant{{Access: creds.ReadWrite, Tenant: tenant.Default}})
	r.must(err)
	r.writeFile("token", "%s", tokens[0])
	time.Sleep(creds.ReloadEvery)
	report := r.importBlocks(filepath.Join(r.dir, "data", "snapshots", snapshot.Data.Name), "--ca", r.caFile, "--token-file", filepath.Join(r.dir, "token"))
	require.Empty(t, report.Failures)
	require.GreaterOrEqual(t, report.Imported, 3)
	for query, phrase := range map[string]string{
		`{job="self"}[1h]`:                    "histograms",
		`count_over_time(go_threads[1h])`:     "value",
		`rate(process_cpu_seconds_total[1h])`: "value",
		`histogram_quantile(0.9, rate(prometheus_http_request_duration_seconds{handler="/metrics"}[1h]))`: "value",
	} {
		form := url.Values{"query": {query}, "time": {fmt.Sprint(end)}}
		want, err := r.d.Client.Get(r.ctx, "http://"+r.addr, tenant.Default, "query", form)
		r.must(err)
		got, err := r.d.Client.Get(r.ctx, r.peers[1].URL, tenant.Default, "query", form)
		r.must(err)
		require.Contains(t, string(got), phrase)
		require.JSONEq(t, string(want), string(got), query)
	}
}
