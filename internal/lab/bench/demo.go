package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// The demo sends demoRounds times demoSteps of each series: once to all nodes, then with one away.
const (
	demoSteps  = 120
	demoRounds = 3
)

// Demo tells the story of one heal, step by step, on a cluster that it starts and removes.
func Demo(ctx context.Context, env Env, series int, showLineage bool) error {
	// Parts are kept small enough that all the rows do not fit in one.
	const bytesPerSeries = 200
	env.Cluster.NodeFlags = []string{fmt.Sprint("--max-part-bytes=", series*bytesPerSeries)}
	w := env.workload(loadgen.Config{Series: series, Start: time.Now().Add(-24 * time.Hour).Truncate(24 * time.Hour)}, 0)
	return env.onCluster(ctx, 3, w, func(c *harness.Cluster, d *loadgen.Driver) error {
		run := demoRun{env: env, showLineage: showLineage, c: c, d: d, victim: c.Nodes[2], peers: c.Without(c.Nodes[2])}
		d.Client.Use(harness.URLs(run.peers...)...)
		return inOrder(ctx, run.fill, run.damage, run.diverge, run.heal, run.prove)
	})
}

type demoRun struct {
	env    Env
	c      *harness.Cluster
	d      *loadgen.Driver
	victim *harness.Node
	peers  []*harness.Node
	parts  []adminapi.Part // the victim's, when it died

	showLineage bool
	healed      time.Duration
}

func (dm *demoRun) send(ctx context.Context, flushing []*harness.Node) error {
	if err := dm.d.Advance(ctx, demoSteps, loadgen.Plan{Span: 10}); err != nil {
		return err
	}
	dm.env.say("  %s rows saved", humanize.Comma(dm.d.Ledger.Rows()))
	return harness.Each(flushing, func(n *harness.Node) error { return n.Admin.Flush(ctx) })
}

func (dm *demoRun) fill(ctx context.Context) error {
	dm.env.say("writing %s series; each row is saved once two of the three nodes have it on disk", humanize.Comma(int64(dm.d.Workload.Config().Series)))
	if err := inOrder(ctx, func(ctx context.Context) error { return dm.send(ctx, nil) }, dm.c.AwaitCalm, dm.c.Settle); err != nil {
		return err
	}
	parts, err := dm.victim.Admin.Parts(ctx)
	dm.parts = parts.Parts
	return err
}

func (dm *demoRun) damage(ctx context.Context) error {
	lost := dm.parts[0]
	dm.env.say("killing %s, and deleting its part %s (%s rows)", dm.victim.ID, lost.ID, humanize.Comma(lost.Rows))
	if err := dm.victim.Kill(ctx); err != nil {
		return err
	}
	return os.Remove(filepath.Join(dm.victim.Bucket, lost.File))
}

func (dm *demoRun) diverge(ctx context.Context) error {
	dm.env.say("writing on, while the other two merge and split their parts")
	for range demoRounds - 1 {
		if err := dm.send(ctx, dm.peers); err != nil {
			return err
		}
		if err := harness.Each(dm.peers, func(n *harness.Node) error { return n.ForceCompact(ctx) }); err != nil {
			return err
		}
	}
	// Different blocks go bad on the two, so that neither has a whole copy.
	for i, n := range dm.peers {
		parts, err := n.Admin.Parts(ctx)
		if err != nil {
			return err
		}
		p := parts.Parts[i*(len(parts.Parts)-1)]
		dm.env.say("flipping 16 bytes of part %s, one of %s's %d", p.ID, n.ID, len(parts.Parts))
		if err := harness.Flip(filepath.Join(n.Bucket, p.File), p.Bytes/2, 16); err != nil {
			return err
		}
	}
	return nil
}

func (dm *demoRun) heal(ctx context.Context) error {
	const rate, queries = 20_000, 50
	dm.env.say("starting %s again, with %d rows and %d queries a second arriving", dm.victim.ID, rate, queries)
	stop := dm.d.Start(ctx, loadgen.Plan{Rate: rate}, queries)
	defer stop() //nolint:errcheck // checked below, unless something else failed first
	began := time.Now()
	if err := dm.victim.Start(); err != nil {
		return err
	}
	status, err := dm.c.Converge(ctx, dm.peers[0])
	if err != nil {
		return err
	}
	dm.healed = time.Since(began)
	dm.env.say("healed in %.2f s, by fetching %s", dm.healed.Seconds(), humanize.Bytes(uint64(dm.victim.In(status).RepairBytesIn)))

	tree, err := dm.victim.Admin.Lineage(ctx, dm.parts[0].ID)
	if err != nil {
		return err
	}
	tree.Replicas = slices.DeleteFunc(tree.Replicas, func(f adminapi.Family) bool { return string(f.Node) != dm.victim.ID })
	for _, family := range tree.Replicas {
		dm.env.say("no node had a copy of the lost part; %d claims lead from it to the parts that now hold its rows (--lineage lists them)", len(family.Claims))
	}
	if dm.showLineage {
		tree.Print(dm.env.Progress)
	}

	dm.env.say("scrubbing, to find any flipped bytes that no read has come across")
	if err := harness.Each(dm.peers, func(n *harness.Node) error { return n.Admin.Scrub(ctx) }); err != nil {
		return err
	}
	return errors.Join(dm.c.AwaitCalm(ctx), stop())
}

func (dm *demoRun) prove(ctx context.Context) error {
	dm.env.say("killing all three and wiping the other two, so that every row must come from %s", dm.victim.ID)
	if err := dm.c.Prove(ctx, dm.d, dm.victim); err != nil {
		return err
	}
	fmt.Fprintf(dm.env.Progress, "\nResult: %s lost a part and missed two thirds of the writes, and both its peers had damaged files.\n"+
		"It healed in %.2f s, and all %s saved rows came back exactly once, bit for bit.\n", dm.victim.ID, dm.healed.Seconds(), humanize.Comma(dm.d.Ledger.Rows()))
	return nil
}
