//go:build integration

package test

import (
	"context"
	"errors"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/launch"
)

// previousRelease returns the path of a real build of the last release.
func previousRelease(t *testing.T) string {
	t.Helper()
	path, err := exec.LookPath("stemma-" + compat.Previous().Release)
	require.NoError(t, err, ".ci/install builds it from the repository's history, and .ci/run puts it on the PATH")
	return path
}

func TestAnEmptyControlProcessOfThePreviousReleaseDoesNotJoinAfterTheFinish(t *testing.T) {
	f := start(t, harness.Config{}, uneven)
	f.write(1)
	p := f.Control[2]
	f.must(p.Kill(f.ctx))
	f.must(os.RemoveAll(p.Dir))
	ctx, cancel := context.WithTimeout(f.ctx, 7*time.Second)
	defer cancel()
	out, _ := exec.CommandContext(ctx, previousRelease(t), p.Command[1:]...).CombinedOutput() // it may wait or exit
	require.Contains(t, string(out), "the cluster has been upgraded")
	require.NotContains(t, string(out), "voting member")
}

// runningAtVersion7 returns a cluster of the last release whose upgrade was never finished.
func runningAtVersion7(t *testing.T) *upgraded {
	u := unpackReleased(t, releases(t)["0.7.1"], "stopped")
	u.restartAs(previousRelease(t), slices.Concat(u.plan.Control, u.plan.Nodes)...)
	u.requireVersion7()
	return u
}

func (u *upgraded) requireVersion7() {
	u.t.Helper()
	u.checkReplicas()
	u.await("every process to be ready for the finish", func(context.Context) error {
		if status := u.operate("upgrade", "status"); !strings.Contains(status, "raises it from 7") {
			return errors.New(status)
		}
		return nil
	})
}

func (u *upgraded) stop(processes ...launch.Process) {
	for _, p := range processes {
		if p.Pid() != 0 {
			require.NoError(u.t, harness.Process{Process: p}.Stop(u.ctx))
		}
	}
	u.client.CloseIdleConnections()
}

func (u *upgraded) restartAs(build string, processes ...launch.Process) {
	u.stop(processes...)
	for _, p := range processes {
		p.Command[0] = build
	}
	u.start(processes...)
}

// requireRefused requires that this build exits in the place of a stopped process, says what to do, and changes no file.
func (u *upgraded) requireRefused(p launch.Process) {
	u.t.Helper()
	contents := func() map[string]string {
		files := map[string]string{}
		for _, dir := range []string{p.Dir, strings.TrimPrefix(p.Command[len(p.Command)-1], "--seal=")} {
			for path := range harness.FileSizes(dir) {
				text, err := os.ReadFile(path)
				require.NoError(u.t, err)
				files[path] = string(text)
			}
		}
		delete(files, filepath.Join(p.Dir, "pid"))
		return files
	}
	before := contents()
	refuse(u.t, stemma(u.ctx, p.Command[1:]...), "upgrade every process to 0.8.0, and run `stemma upgrade finish`")
	require.True(u.t, maps.Equal(before, contents()), "the files of %s have changed", p.ID)
}

func TestARollingUpgradeFromVersion7IsRefusedUntilThatIsFinished(t *testing.T) {
	u := runningAtVersion7(t)
	node, control := u.plan.Nodes[1], u.plan.Control[1]
	for _, wipe := range []bool{false, true} {
		for _, p := range []launch.Process{node, control} {
			if u.stop(p); wipe {
				require.NoError(t, os.RemoveAll(p.Dir))
			}
			u.await("control to answer", func(ctx context.Context) error {
				_, err := u.plan.Overview(ctx)
				return err
			})
			u.requireRefused(p)
			u.start(p)
			u.requireVersion7()
		}
	}

	u.stop(u.plan.Control...) // only the nodes are left to tell
	u.requireRefused(u.plan.Control[0])
	u.start(u.plan.Control...)
	u.requireVersion7()

	require.Contains(t, u.operate("upgrade", "finish", "--wait=1m"), "at version 8")
	u.restartAs(binary, control, node)
	u.checkReplicas()
}

func TestAnEmptyControlIsNotRebuiltFromNodesThatRunAtVersion7(t *testing.T) {
	u := runningAtVersion7(t)
	u.stop(u.plan.Control...)
	for _, p := range u.plan.Control {
		require.NoError(t, os.RemoveAll(p.Dir))
	}
	u.restartAs(binary, u.plan.Control...)
	u.awaitLogged(u.plan.Control, "not rebuilding control from nodes of an earlier release")
	u.restartAs(previousRelease(t), u.plan.Control...)
	u.requireVersion7()
}

// The nodes start after the control processes with disks have looked for them, and the empty one knows of none.
func TestControlDoesNotTakeOverFromNodesThatRunAtVersion7(t *testing.T) {
	u := runningAtVersion7(t)
	for _, p := range slices.Concat(u.plan.Nodes, u.plan.Control) {
		u.stop(p)
		require.NoError(t, os.Truncate(p.Log, 0))
	}
	for _, p := range u.plan.Control[1:] {
		u.restartAs(binary, p)
		u.awaitLogged([]launch.Process{p}, "waiting for a quorum")
	}
	u.restartAs(previousRelease(t), u.plan.Nodes...)
	u.awaitLogged(u.plan.Nodes[:1], "still trying to register")
	require.NoError(t, os.RemoveAll(u.plan.Control[0].Dir))
	u.restartAs(binary, u.plan.Control[0])
	u.awaitLogged(u.plan.Control, "an earlier release runs on")
	u.restartAs(previousRelease(t), u.plan.Control...)
	u.requireVersion7()
}

// awaitLogged waits until one of the processes has logged a text.
func (u *upgraded) awaitLogged(processes []launch.Process, text string) {
	u.t.Helper()
	u.await(text, func(context.Context) error {
		for _, p := range processes {
			log, _ := os.ReadFile(p.Log) // the wait says so
			if strings.Contains(string(log), text) {
				return nil
			}
		}
		return os.ErrNotExist
	})
}
