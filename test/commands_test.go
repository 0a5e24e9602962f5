package test

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/lab/patience"
	"github.com/corvane-telemetry/stemma/internal/launch"
	"github.com/corvane-telemetry/stemma/internal/sys/dirlock"
)

// stemma prepares a command that is asked to stop, and so to clean up, when ctx ends.
func stemma(ctx context.Context, args ...string) *exec.Cmd {
	patience.Step(ctx)
	cmd := exec.CommandContext(ctx, binary, args...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return cmd
}

// succeed runs a command that must succeed, and returns its standard output.
func succeed(t testing.TB, cmd *exec.Cmd) string {
	t.Helper()
	var stderr strings.Builder
	cmd.Stderr = &stderr
	output, err := cmd.Output()
	require.NoError(t, err, "%s%s", output, &stderr)
	return string(output)
}

// refuse runs a command that must fail and name the cause.
func refuse(t *testing.T, cmd *exec.Cmd, cause string) {
	t.Helper()
	output, err := cmd.CombinedOutput()
	require.Error(t, err, "%s", output)
	require.Contains(t, string(output), cause)
	require.NotContains(t, string(output), "goroutine ")
}

func TestBadFlagsAreNamed(t *testing.T) {
	ctx := parallel(t)
	node := []string{"node", "--id=n0", "--zone=a", "--cluster=test", "--dir=" + t.TempDir(), "--control=127.0.0.1:1"}
	for cause, args := range map[string][]string{
		"--no-such-flag":   append(slices.Clip(node), "--no-such-flag"),
		"given twice":      append(slices.Clip(node), "--dir="+t.TempDir()),
		"--max-part-bytes": append(slices.Clip(node), "--max-part-bytes=plenty"),
		"--flush-interval": append(slices.Clip(node), "--flush-interval=soon"),
		"--retention":      {"up", "--dir", t.TempDir(), "--retention=long"},
		"--fault":          {"bench", "--fault=flood"},
		"--url":            {"bench", "load"},
		"frobnicate":       {"frobnicate"},
	} {
		refuse(t, stemma(ctx, args...), cause)
	}
}

func TestADirectoryInUseIsRefusedAndUnharmed(t *testing.T) {
	f := start(t, harness.Config{}, uneven)
	f.write(5)
	for _, p := range []harness.Process{f.victim.Process, f.Control[0]} {
		pid := p.Pid()
		refuse(t, stemma(f.ctx, p.Command[1:]...), "in use by process "+strconv.Itoa(pid))
		require.Equal(t, pid, p.Pid())
	}
	f.write(5)
	f.must(f.Prove(f.ctx, f.d, f.victim))
}

func TestUpStopsEveryProcessAndResumes(t *testing.T) {
	ctx, dir := parallel(t), t.TempDir()
	t.Cleanup(func() { inspectLogs(t, dir) })
	const nodes = 4
	port, release, err := harness.ReservePorts(launch.Ports(nodes))
	require.NoError(t, err)
	defer release()
	up := func() (stop func()) {
		cmd := stemma(ctx, "up", "--nodes", strconv.Itoa(nodes), "--dir", dir, "--port", strconv.Itoa(port))
		cmd.Stderr = t.Output()
		stdout, err := cmd.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, cmd.Start())
		t.Cleanup(func() { _ = cmd.Wait() }) // if the test fails first, ctx ends it
		for lines := bufio.NewScanner(stdout); !strings.HasPrefix(lines.Text(), "ready"); {
			require.True(t, lines.Scan(), "up ended before it was ready")
		}
		return func() {
			require.NoError(t, cmd.Process.Signal(os.Interrupt))
			require.NoError(t, cmd.Wait())
		}
	}

	stop := up()
	workload := uneven
	workload.Start = time.Now().Add(-time.Hour)
	d := loadgen.NewDriver(loadgen.New(workload), loadgen.NewClient(nil, "http://127.0.0.1:"+strconv.Itoa(port)))
	require.NoError(t, d.Advance(ctx, 5, loadgen.Plan{}))
	require.Zero(t, d.Writes.Summarize(nil).Failed, "writes work once it says ready")
	refuse(t, stemma(ctx, "up", "--dir", dir), "in use")

	plan, err := launch.Load(dir)
	require.NoError(t, err)
	restarted := harness.Process{Process: plan.Nodes[1]}
	require.NoError(t, restarted.Kill(ctx))
	require.NoError(t, restarted.Start())
	require.NoError(t, harness.Await(ctx, "the node's pid file", time.Millisecond, func(context.Context) error {
		if dirlock.Holder(restarted.Dir) == 0 {
			return errors.New("there is none")
		}
		return nil
	}))
	stop()
	for _, p := range slices.Concat(plan.Nodes, plan.Control) {
		require.Zero(t, p.Pid(), p.ID)
	}
	require.NoDirExists(t, plan.Nodes[0].Seal)

	stop = up()
	d.Client.Close()
	_, err = d.Verify(ctx)
	require.NoError(t, err)
	stop()

	// An empty cluster in its place would answer without the rows.
	for _, p := range slices.Concat(plan.Nodes, plan.Control) {
		require.NoError(t, os.RemoveAll(p.Dir))
	}
	refuse(t, stemma(ctx, "up", "--dir", dir), "no running node remembers")
}

func TestOnlyInitFormsACluster(t *testing.T) {
	ctx, dir := parallel(t), t.TempDir()
	port, release, err := harness.ReservePorts(launch.Ports(3))
	require.NoError(t, err)
	t.Cleanup(release)
	plan, err := launch.Plan(launch.Config{Binary: binary, Dir: dir, Nodes: 3, Port: port, DieWithParent: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, plan.Stop()) })
	for _, p := range slices.Concat(plan.Control, plan.Nodes) {
		require.NoError(t, p.Start())
	}
	require.NoError(t, harness.Await(ctx, "a status that asks for init", 50*time.Millisecond, func(context.Context) error {
		output, _ := stemma(ctx, "status", "--addr", plan.Nodes[0].URL).CombinedOutput()
		if !strings.Contains(string(output), "stemma init") {
			return errors.New(string(output))
		}
		return nil
	}))

	form := []string{"init", "--cluster", plan.ID, "--control", plan.Control[0].Peer}
	refuse(t, stemma(ctx, append(form, "--nodes=4", "--wait=1s")...), "gave up")
	require.Contains(t, succeed(t, stemma(ctx, append(form, "--nodes=3")...)), "has formed")
	succeed(t, stemma(ctx, "status", "--addr", plan.Nodes[0].URL, "--wait=1m"))
	require.Contains(t, succeed(t, stemma(ctx, append(form, "--nodes=3")...)), "already formed")
}

func TestDemoChecksEveryRowAndCleansUp(t *testing.T) {
	ctx, dir := parallel(t), t.TempDir()
	output := succeed(t, stemma(ctx, "demo", "--series=1500", "--dir", dir))
	require.Contains(t, output, "healed in")
	require.Contains(t, output, "exactly once")
	left, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Empty(t, left)
}

// figures runs a benchmark, and returns its figures.
func figures(ctx context.Context, t testing.TB, args ...string) (report map[string]any) {
	t.Helper()
	output := succeed(t, stemma(ctx, slices.Concat([]string{"bench"}, args, []string{"--json"})...))
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	return report
}

var smallHeal = []string{"--series=2000", "--before=4", "--backlog=20", "--live=8000", "--queries=20", "--window=500ms"}

func TestBenchHeals(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"kill", "flip"} {
		t.Run(fault, func(t *testing.T) {
			report := figures(parallel(t), t, append([]string{"heal", "--fault", fault, "--dir", t.TempDir()}, smallHeal...)...)
			require.Positive(t, report["heal_seconds"])
			require.Positive(t, report["fetched_mb"])
			require.Greater(t, report["proven_rows"], 24*2000.0)
		})
	}
}

func TestBenchIngestChecksItsQueries(t *testing.T) {
	report := figures(parallel(t), t, "ingest", "--scale=0.004", "--dir", t.TempDir())
	require.EqualValues(t, 264*1200, report["rows"])
	require.Positive(t, report["bytes_per_row"])
	require.Positive(t, report["wide_rate_ms"])
}

func TestBenchFleetRestartsEveryNode(t *testing.T) {
	report := figures(parallel(t), t, "fleet", "restart", "--dir", t.TempDir(),
		"--nodes=5", "--series=3000", "--tenants=30", "--before=5", "--live=3000", "--queries=20", "--calm=1s")
	require.EqualValues(t, 1, report["write_served_share"])
	require.EqualValues(t, 1, report["query_served_share"])
	require.Positive(t, report["verified_rows"])
}

func TestBenchLoadDrivesARunningCluster(t *testing.T) {
	f := start(t, harness.Config{}, uneven)
	report := figures(f.ctx, t, "load", "--url", strings.Join(harness.URLs(f.Nodes...), ","),
		"--series=3000", "--tenants=10", "--lifetime=5", "--late=0.1", "--steps=10", "--queries=20")
	require.EqualValues(t, 30_000, report["rows"])
	require.EqualValues(t, 30_000, report["verified_rows"])
}

func TestCommandsTakeInputAsPeopleTypeIt(t *testing.T) {
	f := start(t, harness.Config{}, oneTenant)
	port := f.victim.URL[strings.LastIndexByte(f.victim.URL, ':')+1:]
	for line, reply := range map[string]string{
		"":                                "Usage: stemma <command>",
		"help node":                       "--max-part-bytes=256MiB",
		"--version":                       "cluster versions",
		"status --wait 1d --addr " + port: "converged: 3 nodes",
	} {
		require.Contains(t, succeed(t, stemma(f.ctx, strings.Fields(line)...)), reply)
	}
	refuse(t, f.operator("ok-to-stop", "n1,n0"), "n0 and n1 hold two of the same three copies (24 shards)")
	refuse(t, f.operator("status", "--wait=10"), "such as 250ms")
	refuse(t, stemma(f.ctx, "dump", f.Control[0].Dir), "stop a control process first")
}
