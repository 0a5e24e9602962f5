//go:build integration

package test

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/history"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/launch"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket/s3test"
)

func TestKeepersOnS3KeepEveryPromise(t *testing.T) {
	dir := t.TempDir()
	t.Cleanup(func() { inspectLogs(t, dir) })
	cluster := harness.Config{Binary: binary, Dir: dir, Nodes: 7, Keepers: 3, Bucket: s3test.Start(t)}
	load := history.Load{
		Seed: 1, Duration: 40 * time.Second, Rows: 1000, Queries: 10,
		Record: filepath.Join(dir, "history.jsonl.zst"), Progress: t.Output(),
	}
	require.NoError(t, history.Inflict(t.Context(), history.Local{Cluster: cluster, Tenants: 4, Timeout: 10 * time.Second}, load))
	report, err := history.Check(history.Events(load.Record), 0.6)
	require.NoError(t, err)
	report.Print(t.Output())
	require.NoError(t, report.Err())
}

// It follows the manual: add the keepers, and then restart the old nodes as members, one by one.
func TestARunningClusterMovesItsHistoryToS3(t *testing.T) {
	url := s3test.Start(t)
	t.Run("under load", func(t *testing.T) {
		f := start(t, harness.Config{Room: 3, Edit: func(plan *launch.Cluster) {
			for i := 3; i < len(plan.Nodes); i++ {
				harness.MakeKeeper(&plan.Nodes[i], url)
			}
		}}, uneven)
		f.write(20)
		f.settle(f.Nodes...)
		members := slices.Clone(f.Nodes)
		keepers, err := f.Grow(f.ctx, 3)
		f.must(err)

		f.d.Client.Use(harness.URLs(keepers...)...)
		f.d.Strict = true
		ctx, stop := context.WithCancel(f.ctx)
		ended := make(chan error, 2)
		go func() { ended <- f.d.Send(ctx, loadgen.Plan{From: 20, To: loadgen.Forever, Rate: 2000, Senders: 4}) }()
		go func() { ended <- f.d.Ask(ctx, 10) }()
		for _, n := range members {
			f.awaitRows(500)
			succeed(t, f.operator("ok-to-stop", "--wait=2m", n.ID))
			f.must(n.Stop(f.ctx))
			n.Command = launch.Amend(n.Command, "--role=member")
			f.must(n.Run(f.ctx))
		}
		f.awaitRows(500)
		stop()
		f.must(errors.Join(<-ended, <-ended))
		require.Empty(t, f.d.Writes.Summarize(nil).FirstError)
		require.Empty(t, f.d.Queries.Summarize(nil).FirstError)

		f.settle(members...)
		f.awaitStatus("the members to have no past day", func(s adminapi.Status) bool {
			return s.Converged && !slices.ContainsFunc(members, func(n *harness.Node) bool {
				held, err := n.Admin.Parts(f.ctx) // of which those with the cluster's records stay
				dated := slices.ContainsFunc(held.Parts, func(p adminapi.Part) bool { return p.State == adminapi.Live && p.Day != extent.LastingDay })
				return err != nil || dated || n.In(s).Shelves+n.In(s).FormerShelves > 0
			})
		})
		status := f.converge()
		for _, n := range keepers {
			require.Zero(t, n.In(status).Shards)
			require.Positive(t, n.In(status).Parts)
			require.NoDirExists(t, filepath.Join(n.Dir, "bucket"))
		}
		f.must(f.Check(f.ctx, f.d))
	})
}
