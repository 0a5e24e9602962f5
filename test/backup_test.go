package test

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/admin/backup"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// threeDays is a workload whose steps of 5 minutes begin three days ago. Its 864th is in the last hour.
func threeDays() loadgen.Config {
	return loadgen.Config{
		Series: 900, Tenants: 4, RequestRows: 300, Interval: 5 * time.Minute, Start: time.Now().Add(-73 * time.Hour).Truncate(time.Hour),
	}
}

// another starts an empty cluster, and returns a fixture of it that has f's ledger.
func (f *fixture) another(nodes int) *fixture {
	c, err := harness.Start(f.ctx, harness.Config{Binary: binary, Dir: f.t.TempDir(), Nodes: nodes})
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

func TestBackupAndRestoreIntoAnotherCluster(t *testing.T) {
	backUpAndRestore(t, filepath.Join(t.TempDir(), "backups"))
}

func backUpAndRestore(t *testing.T, at string) {
	f := start(t, harness.Config{}, threeDays())
	f.write(400)
	f.must(f.victim.Kill(f.ctx))
	stop := f.d.Start(f.ctx, loadgen.Plan{Rate: 20_000, Senders: 2}, 0)
	first := ask[place.Summary](f, "backup", "create", at)
	f.must(stop())
	require.Equal(t, place.Whole, first.State)

	f.write(max(864-f.d.Ledger.End(), 1))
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
	midway := time.Now().Add(-36 * time.Hour).Unix()
	succeed(t, other.operator("restore", at, "--to", strconv.FormatInt(midway, 10)))
	require.Positive(t, ask[backup.Restored](other, "restore", at).Bytes)
	other.verifyRows()
	require.Zero(t, ask[backup.Restored](other, "restore", at).Bytes)
}

func TestABackupFillsAHole(t *testing.T) {
	f := start(t, harness.Config{NodeFlags: []string{forgetLog}}, uneven)
	at := t.TempDir()
	refuse(t, f.operator("restore", at), "the place has no backups")
	f.write(10)
	whole := ask[place.Summary](f, "backup", "create", at)
	f.loseEverything()

	files, err := filepath.Glob(filepath.Join(at, "*.rows"))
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
