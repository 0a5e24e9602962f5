package test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/lab/patience"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// binary is the stemma under test. It has the race detector if the tests do.
var (
	binary string
	race   bool
)

// These flags apply to every cluster that start runs. runOnS3WithTLS sets them.
var (
	everywhereTLS    = flag.Bool("tls", false, "run clusters with TLS and tokens")
	everywhereBucket = flag.String("bucket", "", "keep clusters' parts under this s3:// URL")
)

// builtBinary is the variable by which a run passes its binary on to the runs that it starts.
// Were it to begin with STEMMA_, each process would first search every command's flags for it.
const builtBinary = "TESTED_STEMMA"

// quickTests are the ones that -short runs.
var quickTests = []func(*testing.T){
	TestDemoChecksEveryRowAndCleansUp,
	TestUpStopsEveryProcessAndResumes,
	TestBadFlagsAreNamed,
	TestNodeHealsWithTLSAndTokens,
	TestDamagedBlocksOnEveryReplicaHealEachOther,
	TestControlIsRebuiltFromTheNodes,
	TestBackupAndRestoreIntoAnotherCluster,
	TestNoReadShowsAnotherTenantsRows,
	TestANodeIsDrainedStoppedAndForgotten,
	TestAReleasedClusterOpensWhole,
}

// pattern matches the names of exactly these tests.
func pattern(tests []func(*testing.T)) string {
	var names []string
	for _, test := range tests {
		names = append(names, filepath.Ext(runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name())[1:])
	}
	return "^(" + strings.Join(names, "|") + ")$"
}

func mustSet(name, value string) {
	if err := flag.Set(name, value); err != nil {
		panic(err)
	}
}

func TestMain(m *testing.M) {
	flag.Parse()
	// Go's cache of results cannot see the binary's sources, and so would pass a broken server.
	// It keeps no result of a run that has not logged which files it read.
	mustSet("test.testlogfile", "")
	if testing.Short() && flag.Lookup("test.run").Value.String() == "" {
		mustSet("test.run", pattern(quickTests))
	}
	info, _ := debug.ReadBuildInfo()
	race = slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	// The race detector would have each command sleep for a second after its main has returned.
	if err := os.Setenv("GORACE", "atexit_sleep_ms=20 "+os.Getenv("GORACE")); err != nil {
		panic(err)
	}
	var err error
	if hostClock, err = patience.StartClock(); err != nil {
		panic(err)
	}
	if binary = os.Getenv(builtBinary); binary != "" {
		m.Run()
		return
	}
	dir, err := os.MkdirTemp("", "stemma-test")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	binary = filepath.Join(dir, "stemma")
	build := exec.Command("go", "build", fmt.Sprint("-race=", race), "-buildvcs=false", "-o", binary, "../cmd/stemma")
	if output, err := build.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v\n%s", err, output))
	}
	if err := os.Setenv(builtBinary, binary); err != nil {
		panic(err)
	}
	m.Run()
}

// fixture is a cluster, and a driver whose ledger has all that was written to it.
type fixture struct {
	*harness.Cluster
	t   *testing.T
	ctx context.Context
	d   *loadgen.Driver
	// victim is the node that suffers the faults. Clients use only the others.
	victim *harness.Node
	peers  []*harness.Node
}

// start runs a cluster for a parallel test. Unless the workload says otherwise,
// all its rows fall on the day before yesterday, which is closed at any hour.
func start(t *testing.T, cfg harness.Config, workload loadgen.Config) *fixture {
	ctx := parallel(t)
	cfg.Binary, cfg.Dir, cfg.Nodes = cmp.Or(cfg.Binary, binary), t.TempDir(), max(cfg.Nodes, 3)
	cfg.TLS, cfg.Bucket = cfg.TLS || *everywhereTLS, cmp.Or(cfg.Bucket, *everywhereBucket)
	t.Cleanup(func() { inspectLogs(t, cfg.Dir) })
	c, err := harness.Start(ctx, cfg)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, c.Close()) })
	t.Cleanup(func() { dumpIfOutOfPatience(ctx, t, c) })

	if workload.Start.IsZero() {
		workload.Start = time.Now().Add(-48 * time.Hour).Truncate(24 * time.Hour)
	}
	d, err := c.Driver(loadgen.New(workload))
	require.NoError(t, err)
	f := &fixture{Cluster: c, t: t, ctx: ctx, d: d, victim: c.Nodes[2], peers: c.Without(c.Nodes[2])}
	d.Client.Use(harness.URLs(f.peers...)...)
	patience.Follow(ctx, savedAndRepaired(d.Ledger, c.Nodes))
	return f
}

// inspectLogs fails a test in which a process panicked or raced. For a test that
// has failed, it shows the end of each log.
func inspectLogs(t *testing.T, dir string) {
	const tailLines = 25
	for path := range harness.FileSizes(dir) {
		if filepath.Base(filepath.Dir(path)) != "logs" {
			continue
		}
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		assert.NoError(t, harness.CheckLog(path))
		if lines := strings.Split(string(text), "\n"); t.Failed() {
			t.Logf("%s ends:\n%s", path, strings.Join(lines[max(0, len(lines)-tailLines):], "\n"))
		}
	}
}

// must ends a step of the test.
func (f *fixture) must(err error) {
	f.t.Helper()
	require.NoError(f.t, err)
	patience.Step(f.ctx)
}

// write saves the workload's next steps.
func (f *fixture) write(steps int) {
	f.t.Helper()
	f.must(f.d.Advance(f.ctx, steps, loadgen.Plan{Span: min(steps, 10), Senders: 4}))
}

// settle has nodes flush, and merge and split all that they can.
func (f *fixture) settle(nodes ...*harness.Node) {
	f.t.Helper()
	f.must(harness.Each(nodes, func(n *harness.Node) error { return n.Settle(f.ctx) }))
}

func (f *fixture) converge() adminapi.Status {
	f.t.Helper()
	status, err := f.Converge(f.ctx, f.peers[0])
	f.must(err)
	return status
}

// parts returns a node's live parts, but for those of the lasting day. The cluster saves its own records there whenever it likes.
func (f *fixture) parts(n *harness.Node) []adminapi.Part {
	f.t.Helper()
	all, err := n.Admin.Parts(f.ctx)
	f.must(err)
	return slices.DeleteFunc(all.Parts, func(p adminapi.Part) bool { return p.State != adminapi.Live || p.Day == extent.LastingDay })
}

// saveUsage has the cluster save its usage now. Unless a node stops, it then writes no row of its own for 50 s, nor later while nothing happens.
func (f *fixture) saveUsage() {
	f.t.Helper()
	succeed(f.t, f.operator("tenants", "usage"))
}

// awaitRows waits until live load has saved some more rows.
func (f *fixture) awaitRows(more int64) {
	f.t.Helper()
	want := f.d.Ledger.Rows() + more
	f.must(harness.Await(f.ctx, "writes", 5*time.Millisecond, func(context.Context) error {
		if f.d.Ledger.Rows() < want {
			return fmt.Errorf("first failure: %q", f.d.Writes.Summarize(nil).FirstError)
		}
		return nil
	}))
}

// forgetLog makes nodes drop their log once it is flushed, so that repair has only parts to go on.
const forgetLog = "--keep-log=1ns"
