package test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// threeDays is a workload whose steps of 5 minutes begin three days ago. Its 864th is in the last hour.
func threeDays() loadgen.Config {
	return loadgen.Config{
		Series: 900, Tenants: 4, RequestRows: 300, Interval: 5 * time.Minute, Start: time.Now().Add(-73 * time.Hour).Truncate(time.Hour),
	}
}

// another starts an empty cluster, and returns a fixture of it that has f's ledger.
func (f *fixture) another(nodes int) *fixture { return f.anotherOf(binary, nodes) }

func (f *fixture) anotherOf(build string, nodes int) *fixture {
	c, err := harness.Start(f.ctx, harness.Config{Binary: build, OtherBuild: build != binary, Dir: f.t.TempDir(), Nodes: nodes})
	f.must(err)
	f.t.Cleanup(func() { f.must(c.Close()) })
	d, err := c.Driver(f.d.Workload)
	f.must(err)
	d.Ledger = f.d.Ledger
	return &fixture{Cluster: c, t: f.t, ctx: f.ctx, d: d, victim: c.Nodes[2], peers: c.Without(c.Nodes[2])}
}

func (f *fixture) verifyRows() {
	f.t.Helper()
	rows, err := f.d.Verify(f.ctx)
	f.must(err)
	require.Equal(f.t, f.d.Ledger.Rows(), rows)
}

// interruptRestore ends a restore once it has given a quarter of the backup.
func (f *fixture) interruptRestore(at string) {
	b, err := bucket.Open(at, "", f.t.TempDir())
	f.must(err)
	from := place.Place{Runtime: sched.Real, Bucket: b}
	newest, _, err := from.Choose(f.ctx, "")
	f.must(err)
	ctx, interrupt := context.WithCancel(f.ctx)
	defer interrupt()
	everything := backup.Request{MinTime: math.MinInt64, MaxTime: math.MaxInt64}
	_, err = backup.Restore(ctx, from, f.peers[0].Admin.Backups(), everything, func(bytes int64) {
		if bytes > newest.Bytes/4 {
			interrupt()
		}
	})
	require.ErrorContains(f.t, err, "resumes if it is run again")
}

func TestBackupAndRestoreIntoAnotherCluster(t *testing.T) {
	backUpAndRestore(t, filepath.Join(t.TempDir(), "backups"))
}

func backUpAndRestore(t *testing.T, at string) {
	f := start(t, harness.Config{}, threeDays())
	f.write(400)
	f.must(f.victim.Kill(f.ctx))
	ctx, stop := context.WithCancel(f.ctx)
	defer stop()
	sent := make(chan error, 1)
	load := loadgen.Plan{From: 400, To: 863, Rate: 20_000, Senders: 2} // it ends before the present
	go func() { sent <- f.d.Send(ctx, load) }()
	first := ask[place.Summary](f, "backup", "create", at)
	stop()
	f.must(<-sent)
	require.Equal(t, place.Whole, first.State)

	f.write(max(864-f.d.Ledger.End(), 1))
	f.saveUsage()
	f.settle(f.peers...)
	second := ask[place.Summary](f, "backup", "create", at)
	require.Less(t, second.Copied, second.Bytes)
	require.Zero(t, ask[place.Summary](f, "backup", "create", at).Copied)
	require.Len(t, ask[place.Expired](f, "backup", "expire", at, "--keep=1").Backups, 2)
	require.Contains(t, succeed(t, f.operator("backup", "verify", at)), "whole")
	require.Zero(t, ask[backup.Restored](f, "restore", at).Bytes, "the cluster lacks nothing")

	other := f.another(5)
	refuse(t, other.operator("backup", "create", at), "the place has the backups of the cluster with the identity")
	refuse(t, other.operator("restore", at, "--tenant=nobody"), "no rows of the tenant")
	f.must(other.victim.Kill(f.ctx))
	other.d.Client.Use(harness.URLs(other.peers...)...)
	refuse(t, other.operator("restore", "--abandon"), "no such restore")
	other.interruptRestore(at)
	require.Contains(t, succeed(t, other.operator("holes")), "has not ended")
	succeed(t, other.operator("restore", "--abandon"))
	require.NotContains(t, succeed(t, other.operator("holes")), "has not ended")
	resumed := ask[backup.Restored](other, "restore", at)
	require.Positive(t, resumed.Bytes)
	require.Less(t, resumed.Bytes, second.Bytes*9/10)
	require.True(t, slices.IsSortedFunc(resumed.Days, func(a, b extent.Day) int { return int(b - a) }), "newest first")
	other.verifyRows()
	require.Zero(t, ask[backup.Restored](other, "restore", at).Bytes)
}

func TestRestoreOfOneTenantOrSomeHours(t *testing.T) {
	const deleted, neighbour, third = "svc-5121", "svc-20830", "third" // the first two share their keys
	f := start(t, harness.Config{}, uneven)
	at, day := t.TempDir(), time.Now().Add(-72*time.Hour).Truncate(24*time.Hour)
	hour := func(h int) time.Time { return day.Add(time.Duration(h) * time.Hour) }
	for _, name := range []string{deleted, neighbour, third} {
		for h := 0; h < 48; h += 8 {
			line := fmt.Sprintf(`{"metric":{"__name__":"m"},"values":[%d],"timestamps":[%d]}`, h, hour(h).UnixMilli())
			req, err := http.NewRequestWithContext(f.ctx, http.MethodPost, f.peers[0].URL+"/api/v1/import", strings.NewReader(line))
			f.must(err)
			req.Header.Set(tenant.Header, name)
			resp, err := http.DefaultClient.Do(req)
			f.must(err)
			f.must(resp.Body.Close())
			require.Less(t, resp.StatusCode, 300)
		}
	}
	before := string(ask[place.Summary](f, "backup", "create", at).ID)
	succeed(t, f.operator("tenants", "delete", deleted, "--reason=asked to"))
	succeed(t, f.operator("backup", "create", at))
	refuse(t, f.operator("restore", at, "--tenant", deleted), "this cluster has deleted")
	refuse(t, f.operator("restore", at, "--tenant="), "is not a tenant name")

	other := f.another(3)
	requireRows := func(want ...int) {
		t.Helper()
		got := make([]int, len(want))
		for i, name := range []string{deleted, neighbour, third} {
			f.must(other.d.Client.Export(f.ctx, other.victim.URL, name, "m", day.UnixMilli(), hour(48).UnixMilli(), func(s *loadgen.Series) error {
				got[i] += len(s.Times)
				return nil
			}))
		}
		require.Equal(t, want, got)
	}
	succeed(t, other.operator("restore", at, "--tenant", neighbour, "--from", hour(8).Format(time.RFC3339), "--to", hour(24).Format(time.RFC3339)))
	requireRows(0, 3, 0)
	require.Contains(t, succeed(t, other.operator("restore", at, "--backup", before)), "Left out the rows that were deleted")
	requireRows(0, 6, 6)
	refuse(t, other.operator("restore", at, "--tenant", deleted), "--include-deleted")
	succeed(t, other.operator("restore", at, "--tenant", deleted, "--include-deleted"))
	requireRows(6, 6, 6)

	succeed(t, other.operator("tenants", "delete", third, "--reason=asked to"))
	require.Contains(t, succeed(t, other.operator("restore", at)), "Left out the tenants that this cluster has deleted (1: third)")
}

func TestABackupOutlivesItsNode(t *testing.T) {
	f := start(t, harness.Config{}, threeDays())
	f.write(400)
	b, err := bucket.Open(t.TempDir(), "", "")
	f.must(err)
	freeze := sync.OnceFunc(func() { assert.NoError(t, f.victim.Pause()) })
	made, err := backup.Create(f.ctx, f.victim.Admin.Backups(), place.Place{Runtime: sched.Real, Bucket: b}, func(int64) { freeze() })
	f.must(errors.Join(err, f.victim.Resume()))
	require.Equal(t, place.Whole, made.State)
}

// everyProcess does something to all of control and every node.
func (f *fixture) everyProcess(do func(harness.Process) error) {
	for _, p := range f.Control {
		f.must(do(p))
	}
	f.must(harness.Each(f.Nodes, func(n *harness.Node) error { return do(n.Process) }))
}

// copySite restarts the site, and takes a cold copy of it meanwhile. The result puts that back.
func (f *fixture) copySite() (putBack func()) {
	copies := f.t.TempDir()
	whileDown := func(do func(dir, cold string) error) {
		f.everyProcess(func(p harness.Process) error { return p.Kill(f.ctx) })
		f.must(harness.Each(f.Nodes, (*harness.Node).DropSeal))
		f.everyProcess(func(p harness.Process) error { return do(p.Dir, filepath.Join(copies, p.ID)) })
		f.everyProcess(func(p harness.Process) error { return p.Start() })
		f.converge()
	}
	whileDown(func(dir, cold string) error { return os.CopyFS(cold, os.DirFS(dir)) })
	return func() {
		whileDown(func(dir, cold string) error { return errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(cold))) })
	}
}

// saveRow writes one row of a tenant, of an age in hours.
func (f *fixture) saveRow(name string, hours int) {
	at := time.Now().Add(-time.Duration(hours) * time.Hour).UnixMilli()
	status, text := f.as(name, f.peers[0], "/api/v1/import", fmt.Sprintf(`{"metric":{"__name__":"m"},"values":[1],"timestamps":[%d]}`, at))
	require.Equal(f.t, http.StatusNoContent, status, text)
}

// requireRows checks how many rows of saveRow each tenant has.
func (f *fixture) requireRows(want map[string]int) {
	f.t.Helper()
	for name, count := range want {
		status, text := f.as(name, f.peers[0], "/api/v1/export?match[]=m", "")
		require.Equal(f.t, http.StatusOK, status, text)
		require.Len(f.t, rowsOf(f.t, text), count, name)
	}
}

func TestNightlyBackupsGoOnAfterASiteIsPutBack(t *testing.T) {
	backUpASiteThatIsPutBack(t, t.TempDir())
}

func backUpASiteThatIsPutBack(t *testing.T, at string) {
	f := start(t, harness.Config{}, loadgen.Config{})
	f.saveRow("purged", 30)
	f.saveRow("other", 30)
	putBack := f.copySite()
	f.saveRow("purged", 29)
	before := ask[place.Summary](f, "backup", "create", at)
	succeed(t, f.operator("tenants", "delete", "purged", "--reason=a mistake", "--now"))
	f.saveRow("other", 28)
	after := ask[place.Summary](f, "backup", "create", at)

	putBack()
	f.requireRows(map[string]int{"purged": 1, "other": 1})
	f.saveUsage()
	require.Contains(t, succeed(t, f.operator("backup", "create", at)), "It begins a new history")
	newest := ask[place.Summary](f, "backup", "create", at)
	require.Zero(t, newest.Copied)
	require.Equal(t, 2, ask[place.Expired](f, "backup", "expire", at, "--keep=1").Superseded)
	refuse(t, f.operator("backup", "expire", at, "--keep=1", "--superseded"), "may have the only copy")
	require.Len(t, ask[place.Backups](f, "backup", "verify", at).Backups, 3)

	other := f.another(3)
	succeed(t, other.operator("restore", at, "--backup", string(newest.ID)))
	other.requireRows(map[string]int{"purged": 1, "other": 1})
	for _, into := range []*fixture{f, other} {
		require.Equal(t, []place.ID{after.ID}, ask[backup.Restored](into, "restore", at).Also)
		into.requireRows(map[string]int{"other": 2})
		succeed(t, into.operator("restore", at, "--backup", string(before.ID)))
		into.requireRows(map[string]int{"purged": 2, "other": 2})
	}
	succeed(t, f.operator("backup", "create", at))
	require.Equal(t, []place.ID{before.ID, after.ID, newest.ID}, ask[place.Expired](f, "backup", "expire", at, "--keep=1", "--superseded").Backups)
	require.Len(t, ask[place.Backups](f, "backup", "verify", at).Backups, 1)
}

func TestABackupFillsAHole(t *testing.T) {
	f := start(t, harness.Config{NodeFlags: []string{forgetLog}}, uneven)
	at := t.TempDir()
	refuse(t, f.operator("restore", at), "the place has no backups")
	f.write(10)
	f.saveUsage() // or it could be saved after the backup, and be lost for good
	whole := ask[place.Summary](f, "backup", "create", at)
	f.loseEverything()

	files, err := filepath.Glob(filepath.Join(at, "*_2???-*.rows")) // those of real days
	f.must(err)
	intact, err := os.ReadFile(files[0])
	f.must(err)
	f.must(harness.Flip(files[0], 10, 1))
	refuse(t, f.operator("backup", "verify", at), filepath.Base(files[0])+" is damaged")
	refuse(t, f.operator("restore", at), "is damaged; name it or another")
	refuse(t, f.operator("restore", at, "--backup", string(whole.ID)), "only its intact rows were restored")
	_, err = f.d.Verify(f.ctx)
	require.ErrorContains(t, err, "503")

	f.must(os.WriteFile(files[0], intact, 0o600))
	succeed(t, f.operator("backup", "verify", at))
	succeed(t, f.operator("restore", at))
	f.must(f.Check(f.ctx, f.d))
	require.Contains(t, succeed(t, stemma(f.ctx, "dump", filepath.Join(at, string(whole.ID)+".backup"))), filepath.Base(files[0]))
}
