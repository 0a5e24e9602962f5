package test

import (
	"context"
	"errors"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/launch"
)

func TestAnOperatorNamesTheClusterThatOnlyOneDiskRemembers(t *testing.T) {
	ctx := parallel(t)
	port, release, err := harness.ReservePorts(launch.Ports(3))
	require.NoError(t, err)
	t.Cleanup(release)
	plan, err := launch.Plan(launch.Config{Binary: binary, Dir: t.TempDir(), Nodes: 3, Port: port, DieWithParent: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, plan.Stop()) })
	startAll := func() {
		for _, p := range slices.Concat(plan.Control, plan.Nodes) {
			require.NoError(t, p.Start())
		}
	}
	awaitStatus := func(pattern string) (match []string) {
		require.NoError(t, harness.Await(ctx, "a status with "+pattern, 100*time.Millisecond, func(context.Context) error {
			output, _ := stemma(ctx, "status", "--json", "--addr", plan.Nodes[1].URL).CombinedOutput()
			if match = regexp.MustCompile(pattern).FindStringSubmatch(string(output)); match == nil {
				return errors.New(string(output))
			}
			return nil
		}))
		return match
	}
	initWith := func(flags ...string) []string {
		return append([]string{"init", "--cluster", plan.ID, "--control", plan.Control[0].Peer}, flags...)
	}
	startAll()
	succeed(t, stemma(ctx, initWith("--nodes=3")...))
	succeed(t, stemma(ctx, "status", "--addr", plan.Nodes[0].URL, "--wait=1m"))
	identity := awaitStatus(`"identity": ?"([0-9a-f]{16})"`)[1]

	require.NoError(t, plan.Stop())
	for _, p := range slices.Concat(plan.Control, plan.Nodes[1:]) {
		require.NoError(t, os.RemoveAll(p.Dir))
	}
	startAll()
	awaitStatus("stemma init --identity " + identity)
	refuse(t, stemma(ctx, initWith("--identity=prod")...), "16 hexadecimal digits")
	refuse(t, stemma(ctx, initWith("--identity=1234", "--wait=1s")...), "no disk of cluster")
	succeed(t, stemma(ctx, initWith("--identity", identity)...))
	awaitStatus(`"identity": ?"` + identity)
	refuse(t, stemma(ctx, initWith("--identity=1234")...), "already has the identity "+identity)
}
