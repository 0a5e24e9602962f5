package test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

func TestBenchRecovers(t *testing.T) {
	t.Parallel()
	tiny := []string{"--size=0.01", "--days=3", "--tenants=10", "--live=1000", "--queries=20", "--calm=500ms", "--hold=1s"}
	for _, c := range []struct{ name, figure string }{
		{"cells", "fetched_over_missing"}, {"parts", "plain_copy_seconds"}, {"rot", "written_over_stored"}, {"frozen-zone", "calm_cores"},
	} {
		t.Run(c.name, func(t *testing.T) {
			timeline := filepath.Join(t.TempDir(), "timeline.csv")
			args := []string{"recover", c.name, "--nodes=3", "--dir", t.TempDir(), "--timeline", timeline}
			report := figures(parallel(t), t, append(args, tiny...)...)
			for _, figure := range []string{c.figure, "heal_seconds", "proven_rows"} {
				require.Positive(t, report[figure], figure)
			}
			seconds, err := os.ReadFile(timeline)
			require.NoError(t, err)
			require.Contains(t, string(seconds), ",healing,largest_write,")
		})
	}
}

// Each step is a process of its own, as on a fleet of many machines.
func TestBenchTimesALostDiskOfARunningCluster(t *testing.T) {
	f := start(t, harness.Config{}, uneven)
	past := func(action string, flags ...string) map[string]any {
		return figures(f.ctx, t, append([]string{
			"past", action, "--url", strings.Join(harness.URLs(f.peers...), ","), "--until", f.d.Workload.Config().Start.Format(time.RFC3339),
			"--days=4", "--day-steps=12", "--series=600", "--tenants=10",
		}, flags...)...)
	}
	filled := past("fill", "--shares=2", "--share=0")["rows"].(float64) + past("fill", "--shares=2", "--share=1")["rows"].(float64)
	require.InDelta(t, 600*(4*12-3), filled, 0)
	require.Positive(t, past("query")["small_old_hour_ms"])
	f.settle(f.Nodes...)

	watch := stemma(f.ctx, "bench", "watch", "--addr", f.peers[0].URL, "--lost", f.victim.ID, "--disk-rate=1MB", "--duration=4m", "--json")
	var output strings.Builder
	watch.Stdout = &output
	progress, err := watch.StderrPipe()
	f.must(err)
	f.must(watch.Start())
	lines := bufio.NewScanner(progress)
	awaitLine := func(text string) {
		for !strings.Contains(lines.Text(), text) {
			require.True(t, lines.Scan(), "the watch ended before it said %q", text)
		}
	}
	awaitLine("now wipe")
	f.must(f.victim.Kill(f.ctx))
	f.must(f.victim.Wipe(f.ctx))
	awaitLine("away")
	f.must(f.victim.Start())
	_, err = io.Copy(io.Discard, progress)
	f.must(err)
	f.must(watch.Wait())
	var report map[string]any
	f.must(json.Unmarshal([]byte(output.String()), &report))
	require.Positive(t, report["disk_speeds"])
	require.EqualValues(t, 1, report["receivers"])

	f.must(f.WipeOtherZones(f.ctx, f.victim.Zone))
	f.must(f.AwaitCalm(f.ctx))
	require.InDelta(t, filled, past("check")["verified_rows"], 0)
	require.Positive(t, past("late", "--late=50", "--duration=1s")["write_count"])
}

func TestBenchCapsADiskAndLiftsTheCap(t *testing.T) {
	if unix.Access("/sys/fs/cgroup/blkio/cgroup.procs", unix.W_OK) != nil {
		t.Skip("needs root, and the blkio controller of cgroup v1")
	}
	f := start(t, harness.Config{}, uneven)
	cgroups := func() string {
		text, err := os.ReadFile(fmt.Sprintf("/proc/%d/cgroup", f.victim.Pid()))
		f.must(err)
		return string(text)
	}
	succeed(t, stemma(f.ctx, "bench", "cap", f.victim.Dir, "--disk-rate=50MB", "--cold"))
	assert.Contains(t, cgroups(), "blkio:/stemma-")
	succeed(t, stemma(f.ctx, "bench", "cap", f.victim.Dir, "--lift"))
	require.NotContains(t, cgroups(), "blkio:/stemma-")
}
