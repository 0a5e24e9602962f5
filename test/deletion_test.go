package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// filesWith lists a node's logs, parts and label files that have a text. The index keeps the names of deleted tenants.
func filesWith(n *harness.Node, text string) (found []string, err error) {
	err = filepath.WalkDir(n.Dir, func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && !entry.IsDir() && !strings.Contains(entry.Name(), "index") {
			content, err = os.ReadFile(path)
		}
		if bytes.Contains(content, []byte(text)) {
			found = append(found, path)
		}
		if errors.Is(err, fs.ErrNotExist) { // it has just been deleted
			return nil
		}
		return err
	})
	return found, err
}

// filesOf lists those that have a tenant's label or its name. Only the cluster's own records, such as who deleted it, may have the name.
func filesOf(n *harness.Node, name string) ([]string, error) {
	labelled, errLabel := filesWith(n, "rows of "+name)
	named, errName := filesWith(n, name)
	records, errRecords := filesWith(n, rows.AnnexOf(rows.ClusterTenant))
	return append(labelled, slices.DeleteFunc(named, func(path string) bool { return slices.Contains(records, path) })...), errors.Join(errLabel, errName, errRecords)
}

// This follows the runbook, under load and with a node asleep. The two tenants have the same keys.
func TestATenantIsHiddenBroughtBackAndPurged(t *testing.T) {
	const doomed, namesake = "svc-5121", "svc-20830"
	f := start(t, harness.Config{}, loadgen.Config{Series: 300, Tenants: 3})
	stopLoad := f.d.Start(f.ctx, loadgen.Plan{Rate: 3000, Senders: 2}, 0)
	save := func(name string, age time.Duration) int {
		row := fmt.Sprintf(`{"metric":{"__name__":"m","of":"rows of %s"},"values":[1],"timestamps":[%d]}`, name, time.Now().Add(-age).UnixMilli())
		status, _ := f.as(name, f.peers[0], "/api/v1/import", row)
		return status
	}
	requireRows := func(name string, want int, via ...*harness.Node) {
		t.Helper()
		for _, n := range via {
			status, text := f.as(name, n, "/api/v1/query?query=count_over_time(m[30d])", "")
			require.Equal(t, http.StatusOK, status, text)
			require.Contains(t, text, map[bool]string{true: `"result":[]`, false: fmt.Sprintf(`,"%d"]`, want)}[want == 0])
		}
	}
	for _, age := range []time.Duration{10 * 24 * time.Hour, time.Hour, time.Second} {
		f.settle(f.Nodes...)
		require.Equal(t, http.StatusNoContent, save(doomed, age))
		require.Equal(t, http.StatusNoContent, save(namesake, age))
	}

	used := ask[adminapi.Tenants](f, "tenants", "show", doomed).Tenants[0]
	require.EqualValues(t, 1, used.ActiveSeries)
	require.Positive(t, used.StoredBytes)
	require.Contains(t, succeed(t, f.operator("tenants")), namesake)
	_, traffic := f.call(http.MethodGet, adminapi.Prefix+"traffic", "")
	require.Regexp(t, `"name":"`+namesake+`","rows_per_second":`, traffic)
	require.NotContains(t, traffic, "stored_bytes")

	refuse(t, f.operator("tenants", "show", "Nobody"), `no node that answered knows "Nobody"`)
	refuse(t, f.operator("tenants", "retention", doomed, "3m"), "months as days")
	refuse(t, f.operator("tenants", "retention", doomed, "1y"), "cluster's --retention of 90d")
	succeed(t, f.operator("tenants", "retention", doomed, "7d"))
	requireRows(doomed, 2, f.Nodes...)
	require.Equal(t, http.StatusBadRequest, save(doomed, 9*24*time.Hour))
	succeed(t, f.operator("tenants", "retention", doomed, "default"))
	requireRows(doomed, 3, f.Nodes...)

	refuse(t, f.operator("tenants", "delete", doomed), "give a reason")
	refuse(t, f.operator("tenants", "delete", "SVC-5121", "--reason=left"), "no node has rows")
	refuse(t, f.operator("tenants", "delete", doomed, "--dry-run"), "give a reason")
	require.Regexp(t, `never takes rows from before 20\d\d-`, succeed(t, f.operator("tenants", "delete", doomed, "--reason=left", "--now", "--dry-run")))
	requireRows(doomed, 3, f.Nodes...)
	succeed(t, f.operator("tenants", "delete", doomed, "--reason=left"))
	requireRows(doomed, 0, f.Nodes...)
	require.Equal(t, http.StatusForbidden, save(doomed, 0))
	succeed(t, f.operator("tenants", "delete", doomed, "--undo"))
	requireRows(doomed, 3, f.Nodes...)

	for _, text := range []string{doomed, "rows of " + doomed} {
		before, err := filesWith(f.victim, text)
		f.must(err)
		require.NotEmpty(t, before, text)
	}
	f.must(f.victim.Pause())
	succeed(t, f.operator("tenants", "delete", doomed, "--reason=left", "--now"))
	f.must(f.victim.Resume())
	requireRows(doomed, 0, f.victim)
	refuse(t, f.operator("tenants", "delete", doomed, "--undo"), "are purged")
	began := time.Now()
	for _, n := range f.Nodes {
		f.must(harness.Await(f.ctx, "files without the tenant", 250*time.Millisecond, func(context.Context) error {
			if found, err := filesOf(n, doomed); err != nil || len(found) > 0 {
				return errors.Join(err, fmt.Errorf("it is in %v", found))
			}
			return nil
		}))
	}
	t.Logf("no file had the tenant after %v", time.Since(began))

	f.must(stopLoad())
	gone := ask[adminapi.Tenants](f, "tenants", "show", doomed).Tenants[0]
	require.Equal(t, "deleted", gone.State)
	require.Zero(t, gone.StoredBytes)
	succeed(t, f.operator("tenants", "reopen", doomed))
	require.Equal(t, http.StatusBadRequest, save(doomed, 0))
	f.expect(doomed, f.peers[0], "/api/v1/import", line(`"__name__":"m"`, 1), http.StatusBadRequest, "deleted and reopened")
	require.Contains(t, succeed(t, f.operator("tenants", "show", doomed)), "active, reopened: takes no rows from before")
	requireRows(doomed, 0, f.Nodes...)
	requireRows(namesake, 3, f.Nodes...)
	f.must(f.Check(f.ctx, f.d))
}

// A node is down while a tenant is reset. One of its rows is a histogram from a sender whose clock is ahead, which a later query could take as its lead-in.
func TestANameIsReopenedOnlyOnceNoNodeHasItsRows(t *testing.T) {
	const name, secret = "acme", "card_number"
	f := start(t, harness.Config{}, loadgen.Config{Series: 60})
	saveHistogram := func(at time.Time) int {
		const one = `{"schema":0,"zero_threshold":0,"sum":1,"positive_spans":[{"offset":0,"length":1}],"integer":{"count":1,"zero_count":0,"positive":[1]}}`
		status, _ := f.as(name, f.peers[0], "/api/v1/import",
			fmt.Sprintf(`{"metric":{"__name__":"h","of":%q},"timestamps":[%d],"values":[null],"histograms":{"0":%s}}`, secret, at.UnixMilli(), one))
		return status
	}
	status, text := f.as(name, f.victim, "/api/v1/import", line(`"__name__":"`+secret+`"`, 1))
	require.Equal(t, http.StatusNoContent, status, text)
	require.Equal(t, http.StatusNoContent, saveHistogram(time.Now().Add(9*time.Minute)))
	f.converge()

	f.must(f.victim.Stop(f.ctx))
	succeed(t, f.operator("tenants", "delete", name, "--reason=sent secrets", "--now"))
	kept, err := filesWith(f.victim, secret)
	f.must(err)
	require.NotEmpty(t, kept)
	refuse(t, f.operator("tenants", "reopen", name), "until every node has shown that its rows are gone")
	require.Equal(t, http.StatusForbidden, saveHistogram(time.Now()))

	f.must(f.victim.Run(f.ctx))
	soon, cancel := context.WithTimeout(f.ctx, 70*time.Second) // the manual promises clear disks within a minute
	defer cancel()
	f.must(harness.Await(soon, "the reopening", time.Second, func(context.Context) error { return f.operator("tenants", "reopen", name).Run() }))
	require.NoError(t, soon.Err())
	for _, n := range f.Nodes {
		left, err := filesWith(n, secret)
		f.must(err)
		require.Empty(t, left)
		status, text := f.as(name, n, fmt.Sprintf("/api/v1/query?query=h[1h]&time=%d", time.Now().Add(20*time.Minute).Unix()), "")
		require.Equal(t, http.StatusOK, status, text)
		require.Contains(t, text, `"result":[]`)
	}
}

// Control loses every disk twice. Running nodes bear the policies out. After a power cut that also costs a node its disk, nothing does.
func TestARebuildConfirmsThePoliciesOrLeavesThatToTheOperator(t *testing.T) {
	const gone, back = "gone", "back"
	f := start(t, harness.Config{}, loadgen.Config{Series: 300, Tenants: 3})
	stopLoad := f.d.Start(f.ctx, loadgen.Plan{Rate: 3000, Senders: 2}, 0)
	expect := func(name, call, body string, want int, phrase string) {
		t.Helper()
		for _, n := range f.Nodes {
			status, text := f.as(name, n, "/api/v1/"+call, body)
			require.Equal(t, want, status, text)
			require.Contains(t, text, phrase)
		}
	}
	loseControl := func(meanwhile func()) {
		for _, c := range f.Control {
			f.must(c.Kill(f.ctx))
			f.must(os.RemoveAll(c.Dir))
		}
		meanwhile()
		for _, c := range f.Control {
			f.must(c.Start())
		}
	}
	row := line(`"__name__":"m"`, 1)
	for _, name := range []string{gone, back} {
		expect(name, "import", row, http.StatusNoContent, "")
		succeed(t, f.operator("tenants", "delete", name, "--reason=left"))
	}

	loseControl(func() {
		expect(gone, "query?query=m", "", http.StatusOK, `"result":[]`)
		// Until then, status may go by control's word from before its loss.
		f.awaitStatus("the loss of control", func(s adminapi.Status) bool { return !s.Control.Up })
	})
	f.awaitStatus("the rebuild", func(s adminapi.Status) bool { return s.Control.Up && s.Converged && !s.Control.Rebuilding })
	require.Contains(t, succeed(t, f.operator("tenants", "confirm")), "Every policy is confirmed")
	expect(gone, "query?query=m", "", http.StatusOK, `"result":[]`)
	f.must(stopLoad())
	require.Empty(t, f.d.Writes.Summarize(nil).FirstError)
	f.must(f.Check(f.ctx, f.d))

	loseControl(func() {
		for _, n := range f.Nodes {
			f.must(n.Kill(f.ctx))
			f.must(n.DropSeal())
		}
		f.must(f.victim.Wipe(f.ctx))
		for _, n := range f.Nodes {
			f.must(n.Start())
		}
	})
	f.awaitStatus("the unconfirmed policies", func(s adminapi.Status) bool {
		return s.Doubts > 0 && strings.Contains(strings.Join(s.Warnings, ""), "2 tenants is unconfirmed")
	})
	f.must(harness.Await(f.ctx, "the end of the doubts", time.Second, func(ctx context.Context) error {
		dismissed := f.operator("holes", "dismiss", "--all").Run()
		status, err := f.peers[0].Admin.Status(ctx)
		if err == nil && !status.Converged {
			err = errors.Join(dismissed, fmt.Errorf("not converged: %q", status.Reasons))
		}
		return err
	}))
	expect(gone, "query?query=m", "", http.StatusServiceUnavailable, "unconfirmed")
	expect(gone, "export?match[]=m", "", http.StatusServiceUnavailable, "unconfirmed")
	expect(gone, "labels", "", http.StatusServiceUnavailable, "unconfirmed")
	expect(gone, "import", row, http.StatusServiceUnavailable, "unconfirmed")
	require.Equal(t, "unconfirmed", ask[adminapi.Tenants](f, "tenants", "show", gone).Tenants[0].State)
	unconfirmed, err := f.victim.Counter(f.ctx, "stemma_node_unconfirmed_rules")
	f.must(err)
	require.Equal(t, 2, int(unconfirmed))

	succeed(t, f.operator("tenants", "delete", back, "--undo"))
	expect(back, "query?query=m", "", http.StatusOK, `"1"]`)
	require.Contains(t, succeed(t, f.operator("tenants", "confirm", "--dry-run")), "gone: its deletion of")
	refuse(t, f.operator("tenants", "confirm", "Gone"), "names are case-sensitive")
	succeed(t, f.operator("tenants", "confirm"))
	expect(gone, "query?query=m", "", http.StatusOK, `"result":[]`)
	expect(gone, "import", row, http.StatusForbidden, "is deleted")
	f.must(f.Check(f.ctx, f.d))
}
