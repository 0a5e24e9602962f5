package test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

func TestControlIsRebuiltFromTheNodes(t *testing.T) {
	f := start(t, harness.Config{Nodes: 4}, uneven)
	stop := f.d.Start(f.ctx, loadgen.Plan{Rate: 5000}, 20)
	for _, c := range f.Control {
		f.must(c.Kill(f.ctx))
		f.must(os.RemoveAll(c.Dir))
	}
	f.awaitRows(5000)
	for _, c := range f.Control {
		f.must(c.Start())
	}
	f.awaitStatus("the rebuild", func(s adminapi.Status) bool { return s.Control.Up && s.Converged && !s.Control.Rebuilding })
	f.must(stop())
	require.Empty(t, f.d.Writes.Summarize(nil).FirstError)

	f.must(f.victim.Kill(f.ctx))
	f.must(f.victim.Wipe(f.ctx))
	f.must(f.victim.Run(f.ctx))
	f.must(f.Check(f.ctx, f.d))
}

func TestSecondFailureStopsNothingOnceStandInsSit(t *testing.T) {
	f := start(t, harness.Config{Nodes: 6, ControlFlags: []string{"--stand-in-after=3s"}}, uneven)
	second := f.Nodes[4]
	f.d.Client.Use(harness.URLs(f.Without(f.victim, second)...)...)
	f.write(20)
	f.settle(f.Nodes...)

	f.must(f.victim.Kill(f.ctx))
	f.awaitStatus("stand-ins", func(s adminapi.Status) bool { return s.StandIns >= 24 && s.Moves == 0 })
	f.write(5)
	f.must(second.Kill(f.ctx))
	f.write(5)
	_, err := f.d.Verify(f.ctx)
	require.NoError(t, err)

	f.must(f.victim.Start())
	f.must(second.Start())
	f.must(f.Check(f.ctx, f.d))
}

// Some of the rows are saved only on the stand-ins and on the member that then fails.
func TestASecondMemberFailsWhileStandInsOnlyLog(t *testing.T) {
	f := start(t, harness.Config{Nodes: 6, ControlFlags: []string{"--stand-in-after=3s"}}, uneven)
	zone := f.InZone(f.victim.Zone)
	survivors := f.Without(zone...)
	second := survivors[0]
	lagging := survivors[slices.IndexFunc(survivors, func(n *harness.Node) bool { return n.Zone != second.Zone })]
	f.d.Client.Use(harness.URLs(f.Without(append(zone, second, lagging)...)...)...)
	f.write(20)

	f.must(harness.Each(zone, func(n *harness.Node) error { return n.Kill(f.ctx) }))
	f.awaitStatus("stand-ins", func(s adminapi.Status) bool { return s.StandIns == s.Shards && s.Moves == 0 })
	f.write(5)
	var parked float64
	for _, n := range survivors {
		rows, err := n.Counter(f.ctx, "stemma_store_parked_rows")
		f.must(err)
		parked += rows
	}
	require.Positive(t, parked)

	f.must(lagging.Kill(f.ctx))
	f.write(1)
	f.must(second.Kill(f.ctx))
	f.must(lagging.Start())
	f.must(lagging.AwaitProbe(f.ctx, "serving"))
	_, err := f.d.Verify(f.ctx)
	require.NoError(t, err)

	f.must(harness.Each(append(zone, second), (*harness.Node).Start))
	f.converge()
	f.must(f.WipeOtherZones(f.ctx, f.victim.Zone))
	f.must(f.Check(f.ctx, f.d))
}
