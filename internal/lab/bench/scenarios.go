package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// drainTime is how long clients get to finish with a node that they were told to avoid.
const drainTime = 200 * time.Millisecond

// steady measures what the load costs when nothing fails.
func (f *fleetRun) steady(ctx context.Context) error {
	pids, nodesBefore := f.c.Pids(), harness.UsageOf(pidsOf(f.c.Nodes)...)
	used, w := usageDuring(ctx, f.Hold, pids...)
	cpu, nodesCPU := used.CPUSeconds, harness.UsageOf(pidsOf(f.c.Nodes)...).Since(nodesBefore).CPUSeconds
	rows := float64(f.d.Writes.Summarize(w.sawEnd).Rows)
	f.report.add("cores", cpu/w.seconds())
	f.report.add("rows_per_cpu_second", rows/cpu)
	f.report.add("rows_per_node_cpu_second", rows/nodesCPU) // without control's
	f.report.add("memory_per_node_mib", float64(harness.MemoryOf(pids...))/mebibyte/float64(f.Nodes))
	f.report.Headline = []string{
		"rows_per_node_cpu_second", "rows_per_cpu_second", "event_largest_write_p99_ms", "event_other_write_p99_ms", "query_p99_ms",
		"write_served_share", "query_served_share",
	}
	return nil
}

// makeSmall sizes each node as a small machine of its own, unless the user's flags say otherwise.
func makeSmall(cfg *harness.Config, _ Fleet) {
	cfg.NodeFlags = slices.Concat([]string{"--cores=2", "--memory-bytes=1GiB"}, cfg.NodeFlags)
}

// secondFailure kills a node, and later another that shared shards with it.
func (f *fleetRun) secondFailure(ctx context.Context) error {
	first := f.c.Nodes[1]
	second, err := f.partnerOf(ctx, first)
	if err != nil {
		return err
	}
	f.avoid(first, second)
	wait(ctx, drainTime)
	for _, n := range []*harness.Node{first, second} {
		f.env.say("killing %s in zone %s", n.ID, n.Zone)
		if err := n.Kill(ctx); err != nil {
			return err
		}
		wait(ctx, f.Hold)
	}
	f.env.say("starting both")
	if err := errors.Join(first.Start(), second.Start()); err != nil {
		return err
	}
	return f.converge(ctx)
}

// partnerOf returns the node, other than the first, whose parts overlap the most of n's.
func (f *fleetRun) partnerOf(ctx context.Context, n *harness.Node) (partner *harness.Node, err error) {
	own, err := n.Admin.Parts(ctx)
	if err != nil {
		return nil, err
	}
	most := 0
	for _, other := range f.c.Without(n, f.c.Nodes[0]) {
		theirs, err := other.Admin.Parts(ctx)
		if err != nil {
			return nil, err
		}
		shared := slices.DeleteFunc(theirs.Parts, func(p adminapi.Part) bool {
			return !slices.ContainsFunc(own.Parts, func(q adminapi.Part) bool { return p.Keys.Overlaps(q.Keys) })
		})
		if len(shared) > most {
			partner, most = other, len(shared)
		}
	}
	if partner == nil {
		return nil, fmt.Errorf("no node shares rows with %s", n.ID)
	}
	return partner, nil
}

func replaceSoon(cfg *harness.Config, f Fleet) {
	cfg.ControlFlags = append(cfg.ControlFlags, fmt.Sprint("--replace-after=", f.Hold), fmt.Sprint("--stand-in-after=", min(15*time.Second, f.Hold/2)))
}

// replace kills a node for good, and measures the copying that replaces it.
func (f *fleetRun) replace(ctx context.Context) error {
	const minSuppliers = 10
	dead := f.c.Nodes[1]
	status, _, err := f.awaitStill(ctx) // or moves for balance would count as copying
	if err != nil {
		return err
	}
	f.report.add("dead_node_mb", float64(dead.In(status).Bytes)/megabyte)
	f.avoid(dead)
	wait(ctx, drainTime)
	f.env.say("killing %s, which is replaced after %v", dead.ID, f.Hold)
	if err := dead.Kill(ctx); err != nil {
		return err
	}
	before, err := f.supplied(ctx, f.c.Without(dead))
	if err != nil {
		return err
	}

	// The rate is taken from the first to the last sight of bulk copying.
	var copying window
	bulk, fetched := dead.In(status).Bytes/100, fetchedBytes(status)-dead.In(status).RepairBytesIn
	start := fetched
	err = harness.Await(ctx, "the node to be replaced", 20*time.Millisecond, func(ctx context.Context) error {
		asked := time.Now()
		status, err := f.status(ctx)
		if err != nil {
			return err
		}
		if now := fetchedBytes(status); now-start < bulk {
			copying.from = asked
		} else if now > fetched {
			fetched, copying.to = now, time.Now()
		}
		return settled(status)
	})
	if err != nil {
		return err
	}
	if fetched == start {
		return errors.New("the cluster converged without copying the dead node's rows")
	}
	after, err := f.supplied(ctx, f.c.Without(dead))
	suppliers := 0
	for i := range after {
		if after[i]-before[i] >= float64(bulk) {
			suppliers++
		}
	}
	rate := float64(fetched-start) / copying.seconds()
	f.report.add("copied_mb", float64(fetched-start)/megabyte)
	f.report.add("copy_seconds", copying.seconds())
	f.report.atLeast("suppliers", float64(suppliers), minSuppliers)
	f.report.add("copy_mb_per_second", rate/megabyte)
	f.report.add("implied_hours_for_5_tb", fullDiskBytes/rate/time.Hour.Seconds())
	return err
}

// supplied returns the bytes that each node has served to others' repairs.
func (f *fleetRun) supplied(ctx context.Context, nodes []*harness.Node) (bytes []float64, err error) {
	bytes = make([]float64, len(nodes))
	for i, n := range nodes {
		if bytes[i], err = n.Counter(ctx, "stemma_repair_served_bytes_total"); err != nil {
			return nil, err
		}
	}
	return bytes, nil
}

func fetchedBytes(status adminapi.Status) (bytes int64) {
	for _, n := range status.Nodes {
		bytes += n.RepairBytesIn
	}
	return bytes
}

// settled returns nil if the cluster has converged, and no shard is on the move.
func settled(status adminapi.Status) error {
	if !status.Converged || status.Moves > 0 {
		return fmt.Errorf("%d moves; %s", status.Moves, strings.Join(status.Reasons, "; "))
	}
	return nil
}

func sameSeats(a, b adminapi.NodeStatus) bool { return a.Shards == b.Shards && a.Former == b.Former }

func leaveRoom(cfg *harness.Config, f Fleet) { cfg.Room = f.Nodes / 4 }

// awaitStill waits until no shard has moved or split for the hold, although control was free to. It returns
// the status then, and when the last one did.
func (f *fleetRun) awaitStill(ctx context.Context) (adminapi.Status, time.Time, error) {
	return f.awaitStillFor(ctx, f.Hold)
}

// awaitStillFor is awaitStill for another time.
func (f *fleetRun) awaitStillFor(ctx context.Context, still time.Duration) (last adminapi.Status, lastMove time.Time, err error) {
	f.env.say("waiting until no shard has moved for %v", still)
	err = harness.Await(ctx, "shards to stop moving", time.Second, func(ctx context.Context) error {
		status, err := f.status(ctx)
		if err != nil {
			return err
		}
		mayBalance := status.Control.Unsteady && len(status.Nodes) > quorum.Replicas // with no more, each has every shard
		if settled(status) != nil || mayBalance || !slices.EqualFunc(status.Nodes, last.Nodes, sameSeats) {
			lastMove = time.Now()
		}
		if last = status; time.Since(lastMove) < still {
			return cmp.Or(settled(status), fmt.Errorf("the last moved %v ago", time.Since(lastMove).Round(time.Second)))
		}
		return nil
	})
	return last, lastMove, err
}

// grow adds a quarter more nodes, once the others have balanced the load among themselves.
func (f *fleetRun) grow(ctx context.Context) error {
	before, _, err := f.awaitStill(ctx)
	if err != nil {
		return err
	}
	f.env.say("adding %d nodes", f.env.Cluster.Room)
	began := time.Now()
	added, err := f.c.Grow(ctx, f.env.Cluster.Room)
	if err != nil {
		return err
	}
	f.avoid()
	// A fleet that never comes to rest fails the run, but its figures are still worth having.
	after, lastMove, restless := f.awaitStill(ctx)

	var stored, fullest float64
	for _, n := range after.Nodes {
		stored, fullest = stored+float64(n.Bytes), max(fullest, float64(n.Bytes))
	}
	mean := stored / float64(len(after.Nodes))
	moved := float64(fetchedBytes(after) - fetchedBytes(before))
	f.report.add("rebalance_seconds", lastMove.Sub(began).Seconds())
	f.report.add("moved_mb", moved/megabyte)
	f.report.atMost("moved_over_ideal", moved/(mean*float64(len(added))), 1.3)
	f.report.atMost("fullest_node_over_mean", fullest/mean, 1.2)
	return errors.Join(restless, f.measureBusiest(ctx))
}

// measureBusiest compares the rows that the busiest node commits with the mean, over whole steps.
func (f *fleetRun) measureBusiest(ctx context.Context) error {
	const steps = 5
	committed := make([]float64, len(f.c.Nodes))
	read := func(sign float64) error {
		return harness.Each(f.c.Nodes, func(n *harness.Node) error {
			rows, err := n.Counter(ctx, "stemma_store_rows_total")
			committed[slices.Index(f.c.Nodes, n)] += sign * rows
			return err
		})
	}
	if err := read(-1); err != nil {
		return err
	}
	wait(ctx, time.Duration(steps*float64(f.Series)/f.Live*float64(time.Second)))
	if err := read(1); err != nil {
		return err
	}
	var total float64
	for _, rows := range committed {
		total += rows
	}
	f.report.atMost("busiest_node_over_mean", slices.Max(committed)/total*float64(len(committed)), 1.2)
	return nil
}

// restart stops and starts every node in turn, each once ok-to-stop allows it.
func (f *fleetRun) restart(ctx context.Context) error {
	for i, n := range f.c.Nodes {
		if i%10 == 0 {
			f.env.say("restarting node %d of %d", i+1, len(f.c.Nodes))
		}
		if err := stopByRunbook(ctx, f.c, f.d.Client, n); err != nil {
			return err
		}
		if err := n.Run(ctx); err != nil {
			return err
		}
		f.avoid()
	}
	return f.converge(ctx)
}

// stopByRunbook waits until ok-to-stop allows it, takes a node's clients away, and stops it.
func stopByRunbook(ctx context.Context, c *harness.Cluster, client *loadgen.Client, n *harness.Node) error {
	err := harness.Await(ctx, "leave to stop "+n.ID, 50*time.Millisecond, func(ctx context.Context) error {
		check, err := n.Admin.OkToStop(ctx, quorum.NodeID(n.ID))
		if err == nil && !check.OK {
			err = errors.New(strings.Join(check.Reasons, "; "))
		}
		return err
	})
	if err != nil {
		return err
	}
	client.Use(harness.URLs(c.Without(n)...)...)
	wait(ctx, drainTime)
	return n.Stop(ctx)
}

// controlDown kills all of control. Midway a node is frozen, misses rows and must be repaired.
func (f *fleetRun) controlDown(ctx context.Context) error {
	frozen := f.c.Nodes[1]
	f.avoid(frozen)
	f.env.say("killing every control process, for %v", f.Hold)
	for _, p := range f.c.Control {
		if err := p.Kill(ctx); err != nil {
			return err
		}
	}
	wait(ctx, f.Hold/3)
	f.env.say("freezing %s", frozen.ID)
	if err := frozen.Pause(); err != nil {
		return err
	}
	wait(ctx, f.Hold/3)
	if err := frozen.Resume(); err != nil {
		return err
	}
	woke := time.Now()
	status, err := f.c.Converge(ctx, f.c.Nodes[0])
	if err != nil {
		return err
	}
	f.report.add("heal_without_control_seconds", time.Since(woke).Seconds())
	f.report.add("fetched_without_control_mb", float64(frozen.In(status).RepairBytesIn)/megabyte)
	wait(ctx, f.Hold/3-time.Since(woke))

	f.env.say("starting control")
	for _, p := range f.c.Control {
		if err := p.Start(); err != nil {
			return err
		}
	}
	return harness.Await(ctx, "control", 100*time.Millisecond, func(ctx context.Context) error {
		status, err := f.status(ctx)
		if err == nil && !status.Control.Up {
			return errors.New(status.Control.Error)
		}
		return cmp.Or(err, settled(status))
	})
}
