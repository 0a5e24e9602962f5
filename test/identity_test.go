package test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/launch"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
)

// amended is a process's command with some flags changed.
func amended(ctx context.Context, p launch.Process, flags ...string) *exec.Cmd {
	return stemma(ctx, launch.Amend(p.Command[1:], flags...)...)
}

// inDir gives a node another data directory, with the bucket inside it, and no seal.
func inDir(dir string) []string {
	return []string{"--dir=" + dir, "--bucket=" + filepath.Join(dir, "bucket"), "--seal=none"}
}

// contents returns the bytes of every file under dir, but for those of the lock that any start takes.
func contents(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	for path := range harness.FileSizes(dir) {
		if filepath.Base(path) != "pid" {
			b, err := os.ReadFile(path)
			require.NoError(t, err)
			files[path] = string(b)
		}
	}
	return files
}

// releasedNode returns the directory that 0.2.0, which labelled nothing, wrote for a node of a cluster of its own.
func releasedNode(t *testing.T, id string) string {
	root := t.TempDir()
	require.NoError(t, unpack(releases(t)["0.2.0"], root))
	return filepath.Join(root, "stopped", id)
}

func TestAnotherClustersFilesAreRefusedAndUntouched(t *testing.T) {
	f := start(t, harness.Config{}, uneven)
	other, err := harness.Start(f.ctx, harness.Config{Binary: binary, Dir: t.TempDir(), Nodes: 3})
	f.must(err)
	defer other.Close()
	foreign := other.Nodes[2]
	f.must(foreign.Stop(f.ctx))
	f.must(os.WriteFile(filepath.Join(foreign.Bucket, "under-way.upload"), nil, 0o600))
	released := releasedNode(t, f.victim.ID)
	f.write(5)
	f.must(f.victim.Stop(f.ctx))

	status, err := other.Nodes[0].Admin.Status(f.ctx)
	f.must(err)
	require.Len(t, status.Identity, 16)
	stranger := " belongs to node n2 of the cluster with the identity " + status.Identity
	before := []map[string]string{contents(t, foreign.Dir), contents(t, foreign.Seal), contents(t, released)}
	for cause, flags := range map[string][]string{
		"the data directory" + stranger:           inDir(foreign.Dir),
		"the bucket " + foreign.Bucket + stranger: launch.Amend(inDir(t.TempDir()), "--bucket="+foreign.Bucket),
		"the seal" + stranger:                     launch.Amend(inDir(t.TempDir()), "--seal="+foreign.Seal),
		"but the data directory to node n2":       {"--bucket=" + foreign.Bucket},
		"and this is node n9":                     {"--id=n9"},
		"was written by an earlier release":       inDir(released),
	} {
		refuse(t, amended(f.ctx, f.victim.Process.Process, flags...), cause)
	}
	require.Equal(t, before, []map[string]string{contents(t, foreign.Dir), contents(t, foreign.Seal), contents(t, released)})

	// A control process's disk is refused too, and still has its own cluster's records.
	f.must(other.Control[0].Stop(f.ctx))
	f.must(f.Control[0].Stop(f.ctx))
	f.must(f.victim.Run(f.ctx)) // so the other two are active
	records := succeed(t, stemma(f.ctx, "dump", other.Control[0].Dir))
	refuse(t, amended(f.ctx, f.Control[0].Process, "--dir="+other.Control[0].Dir), "--dir has the records of the cluster")
	require.Equal(t, records, succeed(t, stemma(f.ctx, "dump", other.Control[0].Dir)))
	f.must(f.Prove(f.ctx, f.d, f.victim))
}

func TestTheIDsOfRunningNodesAreRefused(t *testing.T) {
	f := start(t, harness.Config{}, uneven)
	f.write(5)
	port, release, err := harness.ReservePorts(2)
	f.must(err)
	defer release()
	elsewhere := []string{fmt.Sprint("--listen=127.0.0.1:", port), fmt.Sprint("--peer-listen=127.0.0.1:", port+1)}
	for _, n := range f.peers {
		pid := n.Pid()
		for _, copied := range [][]string{nil, {"--advertise=" + n.Peer}} {
			flags := slices.Concat(inDir(t.TempDir()), elsewhere, copied)
			refuse(t, amended(f.ctx, n.Process.Process, flags...), "node "+n.ID+" is running at "+n.Peer)
		}
		require.Equal(t, pid, n.Pid())
	}
	f.write(5)
	f.must(f.Prove(f.ctx, f.d, f.victim))
}

func TestABucketIsMovedOnlyWhole(t *testing.T) {
	f := start(t, harness.Config{}, uneven)
	if bucket.IsS3(f.victim.Bucket) {
		t.Skip("it copies a directory")
	}
	f.write(10)
	// A node saves its usage as it stops, unless it has just started. Any replica may have to fetch that.
	f.saveUsage()
	f.restart(f.victim)
	f.converge() // a write is saved on two nodes, and the third may have to fetch it
	f.settle(f.victim)
	before := f.converge()
	f.must(f.victim.Stop(f.ctx))
	moved := filepath.Join(t.TempDir(), "parts")
	cmd := func() *exec.Cmd { return amended(f.ctx, f.victim.Process.Process, "--bucket="+moved) }
	refuse(t, cmd(), "this disk keeps its parts in DIR/bucket, but the bucket is "+moved)

	f.must(os.RemoveAll(moved))
	f.must(os.CopyFS(moved, os.DirFS(f.victim.Bucket)))
	name, _, err := f.victim.LargestPart(f.ctx)
	f.must(err)
	f.must(os.Remove(filepath.Join(moved, name)))
	refuse(t, cmd(), "lacks 1 of the")

	f.must(os.Rename(filepath.Join(f.victim.Bucket, name), filepath.Join(moved, name)))
	f.must(os.RemoveAll(f.victim.Bucket))
	f.victim.Bucket, f.victim.Command = moved, launch.Amend(f.victim.Command, "--bucket="+moved)
	f.must(f.victim.Run(f.ctx))
	after := f.converge()
	require.Zero(t, f.victim.In(after).RepairBytesIn)
	for _, n := range f.peers {
		require.Equal(t, n.In(before).RepairBytesIn, n.In(after).RepairBytesIn, n.ID)
	}
	f.must(f.Prove(f.ctx, f.d, f.victim))
}

func TestAReleasedDiskIsRefusedAMistypedBucket(t *testing.T) {
	ctx, dir := parallel(t), releasedNode(t, "n0")
	port, release, err := harness.ReservePorts(3)
	require.NoError(t, err)
	defer release()
	refuse(t, stemma(ctx, "node", "--id=n0", "--zone=a", "--cluster=test", "--dir="+dir, "--bucket="+t.TempDir(), "--seal=none",
		fmt.Sprint("--listen=127.0.0.1:", port), fmt.Sprint("--peer-listen=127.0.0.1:", port+1), fmt.Sprint("--control=127.0.0.1:", port+2),
	), "has none of this disk's")
}

func TestAForgottenIDReturnsOnAnEmptyDisk(t *testing.T) {
	f := start(t, harness.Config{}, uneven)
	f.write(5)
	f.converge()
	f.must(f.victim.Stop(f.ctx))
	_, err := f.peers[0].Admin.Forget(f.ctx, quorum.NodeID(f.victim.ID), false)
	f.must(err)
	refuse(t, amended(f.ctx, f.victim.Process.Process), "only on an empty disk")

	f.write(5)
	f.must(f.victim.Wipe(f.ctx))
	f.must(f.victim.Run(f.ctx))
	f.d.Client.Use(f.victim.URL)
	f.write(5)
	f.must(f.Prove(f.ctx, f.d, f.victim))
}
