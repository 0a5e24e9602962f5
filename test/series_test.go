package test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/api/prom"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// tsdb makes a call of Prometheus's admin API for a tenant, which must end with a status. It returns the reply, and the id of any deletion.
func (f *fixture) tsdb(base, name, call string, form url.Values, status int) (text, id string) {
	f.t.Helper()
	request, err := http.NewRequestWithContext(f.ctx, http.MethodPost, base+"/api/v1/admin/tsdb/"+call+"?"+form.Encode(), nil)
	f.must(err)
	request.Header.Set(tenant.Header, name)
	response, err := http.DefaultClient.Do(request)
	f.must(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	f.must(err)
	require.Equal(f.t, status, response.StatusCode, "%s", body)
	return string(body), response.Header.Get(prom.DeletionHeader)
}

// decodedFilesWith lists the files under some directories that have a text, as they lie or as `stemma dump` prints them.
func (f *fixture) decodedFilesWith(text string, dirs ...string) (found []string) {
	for _, dir := range dirs {
		for path := range harness.FileSizes(dir) {
			content, _ := os.ReadFile(path) // it may have just been deleted
			if ext := filepath.Ext(path); slices.Contains([]string{".part", ".pack", ".labels", ".rows"}, ext) {
				dumped, _ := stemma(f.ctx, "dump", "--rows", path).Output()
				content = append(content, dumped...)
			}
			if bytes.Contains(content, []byte(text)) {
				found = append(found, path)
			}
		}
	}
	return found
}

// This follows the manual, under load. One node is away meanwhile, and comes back on a disk from before the deletion.
func TestALeakedLabelLeavesEveryAnswerDiskAndBackup(t *testing.T) {
	const name, marker = "acme", "leaked.person@example.org"
	f, backups := start(t, harness.Config{}, loadgen.Config{Series: 300, Tenants: 3}), t.TempDir()
	stopLoad, via := f.d.Start(f.ctx, loadgen.Plan{Rate: 3000, Senders: 2}, 0), f.peers[0]
	row := func(labels string, age time.Duration) string {
		return fmt.Sprintf(`{"metric":{"__name__":"logins",%s},"values":[1],"timestamps":[%d]}`+"\n", labels, time.Now().Add(-age).UnixMilli())
	}
	leak := `"email":"` + marker + `"`
	for _, age := range []time.Duration{72 * time.Hour, time.Minute, time.Second} {
		f.settle(f.Nodes...)
		var lines strings.Builder
		for i := range 8000 { // enough for label files
			lines.WriteString(row(fmt.Sprintf(`"user":"%x"`, uint64(i)*0x9e3779b97f4a7c15), age))
		}
		f.expect(name, via, "/api/v1/import", lines.String()+row(leak, age), http.StatusNoContent)
	}
	histogram := strings.Replace(fmt.Sprintf(otlpHistogram, time.Now().Unix()-1), `"count":"1"`,
		`"attributes":[{"key":"email","value":{"stringValue":"`+marker+`"}}],"count":"1"`, 1)
	request, err := http.NewRequestWithContext(f.ctx, http.MethodPost, via.URL+"/otlp/v1/metrics", strings.NewReader(histogram))
	f.must(err)
	request.Header = http.Header{"Content-Type": {"application/json"}, http.CanonicalHeaderKey(tenant.Header): {name}}
	reply, err := http.DefaultClient.Do(request)
	f.must(err)
	f.must(reply.Body.Close())
	shown := func(want bool, nodes ...*harness.Node) {
		t.Helper()
		for _, n := range nodes {
			for _, call := range []string{
				"query?query=" + url.QueryEscape(`sum by (email) (count_over_time(logins[5d]))`), "series?match[]=logins", "export?match[]=logins",
				"label/email/values", "cardinality/label_values?label_names[]=email",
			} {
				require.Equal(t, want, strings.Contains(f.expect(name, n, "/api/v1/"+call, "", http.StatusOK), marker), "%s via %s", call, n.ID)
			}
			require.Equal(t, want, strings.Contains(f.expect(name, n, "/api/v1/labels", "", http.StatusOK), "email"))
			require.Equal(t, want, strings.Contains(f.expect(name, n, "/api/v1/read", readRequest(t, "email", ".+"), http.StatusOK), "email"))
			f.expect(name, n, "/api/v1/query?query=count(count_over_time(logins{user!=%22%22}[5d]))", "", http.StatusOK, `"8000"`)
		}
	}
	const exemplars = "/api/v1/query_exemplars?query=wait_seconds_bucket"
	f.must(harness.Await(f.ctx, "the exemplar and a label file with the leak", 200*time.Millisecond, func(context.Context) error {
		_, text := f.as(name, via, exemplars, "")
		if files := f.decodedFilesWith(marker, f.victim.Dir); !strings.Contains(text, marker) || !strings.Contains(strings.Join(files, " "), ".labels") {
			return fmt.Errorf("got %s and %v", text, files)
		}
		return nil
	}))
	shown(true, f.Nodes...)
	succeed(t, f.operator("backup", "create", backups))
	oldDisk := filepath.Join(t.TempDir(), "old")
	f.must(f.victim.Kill(f.ctx))
	f.must(f.victim.Backup(oldDisk))
	f.must(f.victim.Run(f.ctx))
	f.converge()

	form := url.Values{"match[]": {`{email="` + marker + `"}`}, "block": {"true"}, "redact": {"true"}, "dry_run": {"true"}}
	text, _ := f.tsdb(via.URL, name, "delete_series", form, http.StatusOK)
	require.JSONEq(t, `{"status":"success","data":{"series":5,"rows":7}}`, text)
	form.Del("dry_run")
	_, id := f.tsdb(via.URL, name, "delete_series", form, http.StatusNoContent)
	shown(false, f.Nodes...)
	f.expect(name, via, exemplars, "", http.StatusOK, `"data":[]`)
	require.Contains(t, succeed(t, f.operator("series", "list")), id)
	succeed(t, f.operator("series", "undo", id))
	require.Contains(t, succeed(t, f.operator("audit", "--tenant", name)), "series/undo")
	shown(true, f.Nodes...)
	refuse(t, f.operator("series", "undo", "00000000000000ff"), "no deletion of series has the id")

	require.Contains(t, succeed(t, f.operator("queries", "top", "--within", "1h")), "by (email)")
	f.must(f.victim.Kill(f.ctx))
	_, id = f.tsdb(via.URL, name, "delete_series", form, http.StatusNoContent)
	f.expect(name, via, "/api/v1/import", row(leak, time.Hour), http.StatusBadRequest, "blocked by the deletion "+id)
	text, _ = f.tsdb(via.URL, name, "clean_tombstones", nil, http.StatusServiceUnavailable)
	require.Contains(t, text, f.victim.ID)
	refuse(t, f.operator("series", "undo", id), "cannot be brought back")
	refuse(t, f.operator("series", "show", id), f.victim.ID)
	f.must(f.victim.RollBack(oldDisk))
	f.must(os.RemoveAll(oldDisk))
	f.must(f.victim.Run(f.ctx))
	require.NotContains(t, succeed(t, f.operator("queries", "top", "--within", "1h")), "by (email)", "they may name what was deleted")
	shown(false, f.victim)
	f.converge()
	succeed(t, f.operator("verify"))
	f.must(harness.Await(f.ctx, "the erasure", time.Second, func(context.Context) error { return f.operator("series", "show", id).Run() }))
	f.tsdb(via.URL, name, "clean_tombstones", nil, http.StatusNoContent)
	succeed(t, f.operator("verify"))

	require.NotEmpty(t, f.decodedFilesWith(marker, backups))
	succeed(t, f.operator("backup", "create", backups))
	require.Zero(t, ask[place.Summary](f, "backup", "create", backups).Unerased)
	succeed(t, f.operator("backup", "expire", backups, "--keep=1"))
	succeed(t, f.operator("backup", "verify", backups))
	all := filepath.Dir(backups) // the test's own directory
	require.True(t, strings.HasPrefix(f.victim.Dir, all) && strings.HasPrefix(f.Control[0].Dir, all))
	require.Empty(t, f.decodedFilesWith(marker, all), "that includes control's files, and every process's log")
	shown(false, f.Nodes...)
	f.must(stopLoad())
	f.must(f.Check(f.ctx, f.d))
}

func TestCorrectedValuesOutliveARestoreAndARollback(t *testing.T) {
	const name = "acme"
	f, backups, hour := start(t, harness.Config{}, loadgen.Config{}), t.TempDir(), time.Now().Add(-30*time.Hour).Truncate(time.Hour).UnixMilli()
	send := func(metric, values string, times ...int64) {
		row := fmt.Sprintf(`{"metric":{"__name__":%q},"values":[%s],"timestamps":%s}`, metric, values, strings.ReplaceAll(fmt.Sprint(times), " ", ","))
		f.expect(name, f.peers[0], "/api/v1/import", row, http.StatusNoContent)
	}
	requireValues := func(in *fixture, want string) {
		t.Helper()
		in.expect(name, in.peers[1], "/api/v1/export?match[]=m", "", http.StatusOK, `"values":[`+want+`]`)
		in.expect(name, in.peers[1], "/api/v1/export?match[]=other", "", http.StatusOK, `"values":[5]`)
	}
	send("m", "1,666,3,666,5", hour-1, hour, hour+1, hour+2, hour+3)
	send("other", "5", hour)
	before := ask[place.Summary](f, "backup", "create", backups)
	putBack := f.copySite()
	form := url.Values{"match[]": {"m"}, "start": {loadgen.Seconds(hour)}, "end": {loadgen.Seconds(hour + 2)}}
	_, id := f.tsdb(f.peers[0].URL, name, "delete_series", form, http.StatusNoContent)
	requireValues(f, "1,5")
	send("m", "2,3", hour, hour+1)
	requireValues(f, "1,2,3,5")

	succeed(t, f.operator("backup", "create", backups))
	other := f.another(3)
	require.Contains(t, succeed(t, other.operator("restore", backups, "--backup", string(before.ID))), "Left out the rows that were deleted")
	requireValues(other, "1,5")
	succeed(t, other.operator("restore", backups))
	requireValues(other, "1,2,3,5")
	succeed(t, other.operator("restore", backups, "--include-deleted"))
	requireValues(other, "1,2,666,3,666,5")

	// The other cluster has the wrong values now, as a second region would. A deletion of its own takes the right ones too.
	_, twin := f.tsdb(other.peers[0].URL, name, "delete_series", form, http.StatusNoContent)
	refuse(t, other.operator("restore", backups), "stemma series undo "+twin)
	require.Contains(t, succeed(t, other.operator("series", "repeat", backups, "--dry-run")), id)
	require.Contains(t, succeed(t, other.operator("series", "repeat", backups)), "Repeated 1 deletion")
	succeed(t, other.operator("series", "undo", twin))
	succeed(t, other.operator("restore", backups))
	requireValues(other, "1,2,3,5")

	f.tsdb(f.peers[0].URL, name, "clean_tombstones", nil, http.StatusNoContent)
	succeed(t, f.operator("backup", "create", backups))
	succeed(t, f.operator("restore", backups, "--backup", string(before.ID)))
	requireValues(f, "1,2,3,5")
	require.Equal(t, "purged", ask[adminapi.SeriesDeletions](other, "series", "repeat", backups).Deletions[0].State)
	requireValues(other, "1,2,3,5")

	putBack()
	requireValues(f, "1,666,3,666,5")
	require.Contains(t, succeed(t, f.operator("backup", "create", backups)), "It begins a new history")
	require.Contains(t, succeed(t, f.operator("tenants", "repeat-purge", name, backups)), "1 deletion of series")
	require.Equal(t, id, ask[adminapi.SeriesDeletions](f, "series").Deletions[0].ID.String())
	succeed(t, f.operator("restore", backups))
	requireValues(f, "1,2,3,5")
	f.tsdb(f.peers[0].URL, name, "clean_tombstones", nil, http.StatusNoContent)
	requireValues(f, "1,2,3,5")
}
