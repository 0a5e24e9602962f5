package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// copyDisk kills a node, and returns a copy of its directory.
func (f *fixture) copyDisk(n *harness.Node) string {
	f.t.Helper()
	dir := filepath.Join(f.t.TempDir(), "disk")
	f.must(n.Kill(f.ctx))
	f.must(n.Backup(dir))
	return dir
}

// rollBackPeers saves rows that the victim misses, and puts its peers back on disks from before that, with no
// seals. It leaves every node down, and returns copies of the first peer's disk, from before and from after.
func (f *fixture) rollBackPeers() (old, last string) {
	f.t.Helper()
	f.write(10)
	var before []string
	for _, n := range f.peers {
		before = append(before, f.copyDisk(n))
		f.must(n.Run(f.ctx))
	}
	f.converge()
	f.must(f.victim.Kill(f.ctx))
	f.write(10)
	f.settle(f.peers...)
	f.write(10)
	// A clean stop gives control the final count of commits, which the test would otherwise have to wait for.
	f.must(harness.Each(f.peers, func(n *harness.Node) error { return n.Stop(f.ctx) }))
	last = filepath.Join(f.t.TempDir(), "disk")
	f.must(f.peers[0].Backup(last))
	for i, n := range f.peers {
		f.must(n.RollBack(before[i]))
		f.must(n.DropSeal())
	}
	return before[0], last
}

// awaitDoubt starts every node, and requires that queries are refused once all are proven.
func (f *fixture) awaitDoubt() {
	f.t.Helper()
	f.must(harness.Each(f.Nodes, func(n *harness.Node) error { return n.Start() }))
	f.awaitStatus("a doubt", func(s adminapi.Status) bool {
		return s.Doubts > 0 && s.Nodes[0].Proven && s.Nodes[1].Proven && s.Nodes[2].Proven
	})
	_, err := f.d.Verify(f.ctx)
	require.ErrorContains(f.t, err, "503")
}

func TestTwoOldDisksUnderAWipedControlAreADoubt(t *testing.T) {
	f := start(t, harness.Config{}, uneven)
	f.rollBackPeers()
	for _, c := range f.Control {
		f.must(c.Kill(f.ctx))
		f.must(os.RemoveAll(c.Dir))
	}
	for _, c := range f.Control {
		f.must(c.Start())
	}
	f.awaitDoubt()
}

func TestSalvage(t *testing.T) {
	f := start(t, harness.Config{}, uneven)
	old, last := f.rollBackPeers()
	f.awaitDoubt()

	require.Contains(t, succeed(t, f.operator("salvage", old)), "stays open: the disk is an older copy")
	refuse(t, f.operator("salvage", f.victim.Dir), "is already in use")
	refuse(t, f.operator("salvage", t.TempDir(), "--bucket", t.TempDir()), "neither a node's index nor any parts")

	before := contents(t, last)
	report := ask[adminapi.Salvaged](f, "salvage", last)
	require.Positive(t, report.Bytes)
	require.Positive(t, report.Settled)
	require.Equal(t, before, contents(t, last))
	f.must(f.Check(f.ctx, f.d))
}

func TestSalvageRefusesAnotherClustersDisk(t *testing.T) {
	f := start(t, harness.Config{}, uneven)
	f.write(10)
	other, err := harness.Start(f.ctx, harness.Config{Binary: binary, Dir: t.TempDir(), Nodes: 3})
	f.must(err)
	t.Cleanup(func() { f.must(other.Close()) })
	dir := f.copyDisk(f.victim)
	salvage := func(args ...string) []string {
		return append([]string{"salvage", dir, "--addr", other.Nodes[0].URL}, args...)
	}
	refuse(t, stemma(f.ctx, salvage("--force")...), "it belongs to the cluster with the identity")

	// Its parts alone say nothing of their cluster.
	parts := filepath.Join(dir, "bucket")
	f.settle(f.peers[0])
	f.must(os.RemoveAll(dir))
	f.must(os.CopyFS(parts, os.DirFS(f.peers[0].Bucket)))
	f.must(os.Remove(filepath.Join(parts, "bucket.owner")))
	refuse(t, stemma(f.ctx, salvage()...), "shares no write with this cluster")
	require.Contains(t, succeed(t, f.operator("salvage", dir)), "no rows that the cluster lacks")
	require.Contains(t, succeed(t, stemma(f.ctx, salvage("--force")...)), "Gave the cluster")
}
