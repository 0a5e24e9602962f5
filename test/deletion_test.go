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
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/admin"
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

// This follows the runbook, under load and with a node asleep. The two tenants have the same keys.
func TestATenantIsHiddenBroughtBackAndPurged(t *testing.T) {
	const doomed, namesake = "svc-5121", "svc-20830"
	f := start(t, harness.Config{}, loadgen.Config{Series: 300, Tenants: 3})
	stopLoad := f.d.Start(f.ctx, loadgen.Plan{Rate: 3000, Senders: 2}, 0)
	save := func(name string, age time.Duration) int {
		row := fmt.Sprintf(`{"metric":{"__name__":"m"},"values":[1],"timestamps":[%d]}`, time.Now().Add(-age).UnixMilli())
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

	used := ask[admin.Tenants](f, "tenants", "show", doomed).Tenants[0]
	require.EqualValues(t, 1, used.ActiveSeries)
	require.Positive(t, used.StoredBytes)
	require.Contains(t, succeed(t, f.operator("tenants")), namesake)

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
	succeed(t, f.operator("tenants", "delete", doomed, "--now", "--dry-run"))
	requireRows(doomed, 3, f.Nodes...)
	succeed(t, f.operator("tenants", "delete", doomed, "--reason=left"))
	requireRows(doomed, 0, f.Nodes...)
	require.Equal(t, http.StatusForbidden, save(doomed, 0))
	succeed(t, f.operator("tenants", "delete", doomed, "--undo"))
	requireRows(doomed, 3, f.Nodes...)

	before, err := filesWith(f.victim, doomed)
	f.must(err)
	require.NotEmpty(t, before)
	f.must(f.victim.Pause())
	succeed(t, f.operator("tenants", "delete", doomed, "--reason=left", "--now"))
	f.must(f.victim.Resume())
	requireRows(doomed, 0, f.victim)
	refuse(t, f.operator("tenants", "delete", doomed, "--undo"), "are purged")
	began := time.Now()
	for _, n := range f.Nodes {
		f.must(harness.Await(f.ctx, "files without the tenant", 250*time.Millisecond, func(context.Context) error {
			if found, err := filesWith(n, doomed); err != nil || len(found) > 0 {
				return errors.Join(err, fmt.Errorf("it is in %v", found))
			}
			return nil
		}))
	}
	t.Logf("no file had the tenant after %v", time.Since(began))

	f.must(stopLoad())
	gone := ask[admin.Tenants](f, "tenants", "show", doomed).Tenants[0]
	require.Equal(t, "deleted", gone.State)
	require.Zero(t, gone.StoredBytes)
	succeed(t, f.operator("tenants", "reopen", doomed))
	require.Equal(t, http.StatusBadRequest, save(doomed, 0))
	requireRows(doomed, 0, f.Nodes...)
	requireRows(namesake, 3, f.Nodes...)
	f.must(f.Check(f.ctx, f.d))
}
