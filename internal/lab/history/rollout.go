package history

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

const (
	// votingLine is what a control process logs when the next one may be stopped.
	votingLine = "this process is a voting member of etcd"
	// mixedFor is how long each mix of the two releases takes load.
	mixedFor = 500 * time.Millisecond
	// exitPatience is how long the previous release has to see that it must not run.
	exitPatience = 30 * time.Second
)

// Rollout describes a rolling upgrade to the binary of Local.Cluster.
type Rollout struct {
	// Previous is the binary of the release before it.
	Previous string
	// Rough kills processes in place of stopping them, kills one more in each stage, and wipes control while the builds are mixed.
	Rough bool
}

// rollout is a trial that changes its cluster's binary.
type rollout struct {
	*trial
	Rollout
	next  string
	zones []string
}

// Roll starts a cluster of the previous release, and records it under load while it goes forward, back, forward again and
// through the finish, as the runbook says. Only the requests to a node that is being restarted are excused.
// What the cluster got wrong is in the record, not in the error.
func Roll(ctx context.Context, local Local, load Load, plan Rollout) error {
	r := &rollout{Rollout: plan, next: local.Cluster.Binary}
	local.Cluster.Binary, local.Cluster.OtherBuild = plan.Previous, true
	return withTrial(ctx, local, load, func(t *trial) error {
		r.trial = t
		for _, n := range t.cluster.Nodes {
			r.zones = append(r.zones, n.Zone)
		}
		r.zones = slices.Compact(slices.Sorted(slices.Values(r.zones)))
		_ = t.record.step("get through the upgrade", Converges, func() error { return r.run(ctx) })
		_ = t.record.step("read the logs", StaysUp, t.inspectLogs)
		return ctx.Err()
	})
}

func (r *rollout) run(ctx context.Context) error {
	stop := r.start(ctx)
	defer stop()
	ruled, err := r.grantRules(ctx)
	if err != nil {
		return err
	}
	stopRuling := r.rule(ctx, ruled)
	defer stopRuling()
	// Control is wiped once in each direction: beside mixed nodes as either release, and then while it is mixed itself.
	firstZone := len(r.cluster.Control)
	stages := []func() error{
		func() error { return r.roll(ctx, r.next, firstZone, r.zones) },
		func() error { return r.roll(ctx, r.Previous, firstZone, r.zones) },
		func() error { return r.roll(ctx, r.next, 0, r.zones[1:]) },
		func() error { return r.finishAfter(ctx, r.zones[0]) },
		func() error { return r.shutOutPrevious(ctx) },
		func() error {
			stopRuling()
			r.auditRules(ctx, ruled)
			return nil
		},
	}
	for _, stage := range stages {
		sleep(ctx, calm)
		if err := stage(); err != nil {
			return err
		}
		if err := r.recover(ctx); err != nil {
			return err
		}
	}
	stop()
	r.audit(ctx, "at the end")
	return nil
}

// roll moves control and then some zones to a binary. If it is rough, disaster strikes after the given step.
func (r *rollout) roll(ctx context.Context, binary string, disasterAfter int, zones []string) error {
	r.log("rolling to %s", binary)
	var steps []func() error
	for _, p := range r.cluster.Control {
		steps = append(steps, func() error { return r.restartControl(ctx, run(binary), p) })
	}
	for _, zone := range zones {
		steps = append(steps, func() error { return r.restartNodes(ctx, run(binary), r.cluster.InZone(zone)...) })
	}
	for i, step := range steps {
		if err := step(); err != nil {
			return err
		}
		sleep(ctx, mixedFor)
		if r.Rough && i == disasterAfter {
			if err := r.strike(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// A change is made to a process while it is down.
type change func(harness.Process) error

func keep(harness.Process) error { return nil }

// run has a process run another binary. All copies of a Process share their command.
func run(binary string) change {
	return func(p harness.Process) error {
		p.Command[0] = binary
		return nil
	}
}

// strike kills a node, and then wipes all of control.
func (r *rollout) strike(ctx context.Context) error {
	if err := r.restartNodes(ctx, keep, r.cluster.Nodes[r.random.IntN(len(r.cluster.Nodes))]); err != nil {
		return err
	}
	if err := r.recover(ctx); err != nil {
		return err
	}
	r.log("  wiping control")
	if err := r.restartControl(ctx, func(p harness.Process) error { return os.RemoveAll(p.Dir) }, r.cluster.Control...); err != nil {
		return err
	}
	return r.recover(ctx)
}

func (r *rollout) end(ctx context.Context, p harness.Process) error {
	if r.Rough {
		return p.Kill(ctx)
	}
	return p.Stop(ctx)
}

// restartControl restarts control processes together, and waits until each has a vote.
func (r *rollout) restartControl(ctx context.Context, f change, processes ...harness.Process) error {
	defer r.excuse("restart control")()
	votes := func(p harness.Process) int {
		log, _ := os.ReadFile(p.Log) // if it cannot be read, the wait says so
		return bytes.Count(log, []byte(votingLine))
	}
	before := make([]int, len(processes))
	for i, p := range processes {
		r.log("  restarting %s", p.ID)
		if err := errors.Join(r.end(ctx, p), f(p)); err != nil {
			return err
		}
		before[i] = votes(p)
	}
	err := startAll(processes)
	for i, p := range processes {
		err = errors.Join(err, p.Watch(ctx, func(ctx context.Context) error {
			return harness.Await(ctx, p.ID+" to vote", retryEvery, func(context.Context) error {
				if votes(p) == before[i] {
					return fmt.Errorf("%s does not say so", p.Log)
				}
				return nil
			})
		}))
	}
	return err
}

// restartNodes restarts nodes together, as soon as ok-to-stop allows, and waits until they are ready.
func (r *rollout) restartNodes(ctx context.Context, f change, nodes ...*harness.Node) error {
	if len(nodes) == 0 {
		return nil
	}
	if err := r.awaitOkToStop(ctx, nodes); err != nil {
		return err
	}
	defer r.excuse("restart nodes", nodes...)()
	return harness.Each(nodes, func(n *harness.Node) error {
		r.log("  restarting %s", n.ID)
		if err := errors.Join(r.end(ctx, n.Process), f(n.Process)); err != nil {
			return err
		}
		return n.Run(ctx)
	})
}

func (r *rollout) awaitOkToStop(ctx context.Context, nodes []*harness.Node) error {
	var ids []quorum.NodeID
	for _, n := range nodes {
		ids = append(ids, quorum.NodeID(n.ID))
	}
	return harness.Await(ctx, fmt.Sprint(ids, " to be ok to stop"), retryEvery, func(ctx context.Context) error {
		check, err := r.cluster.Without(nodes...)[0].Admin.OkToStop(ctx, ids...)
		if err == nil && !check.OK {
			err = errors.New(strings.Join(check.Reasons, "; "))
		}
		return err
	})
}

// excuse begins an episode in which every request must be served, but for those to the given nodes.
func (r *rollout) excuse(name string, nodes ...*harness.Node) (end func()) {
	start := r.record.now()
	return func() {
		r.record.add(Event{Start: start, Fault: &Fault{Name: name}})
		r.record.add(Event{Start: start, Fault: &Fault{Episode: true, Tolerated: true, Victims: harness.URLs(nodes...)}})
	}
}

// finishAfter upgrades the last zone and finishes. Before that, the finish must be refused while one of its nodes is down.
func (r *rollout) finishAfter(ctx context.Context, zone string) error {
	nodes := r.cluster.InZone(zone)
	last, via := nodes[0], r.cluster.Without(nodes...)[0].Admin
	if err := r.restartNodes(ctx, run(r.next), nodes[1:]...); err != nil {
		return err
	}
	err := r.restartNodes(ctx, func(p harness.Process) error {
		_, err := via.FinishUpgrade(ctx)
		if refusal, ok := errors.AsType[*adminapi.Error](err); !ok || refusal.Code != http.StatusConflict || !strings.Contains(refusal.Message, p.ID) {
			return errors.Join(fmt.Errorf("the finish was not refused because of %s, which is down on the previous release", p.ID), err)
		}
		return run(r.next)(p)
	}, last)
	if err != nil {
		return err
	}

	r.log("finishing")
	finish := func() error {
		return harness.Await(ctx, "the finish", retryEvery, func(ctx context.Context) error {
			_, err := via.FinishUpgrade(ctx)
			return err
		})
	}
	if !r.Rough {
		return finish()
	}
	// A node sleeps through the finish, and all of control dies as soon as that has been confirmed.
	return r.restartNodes(ctx, func(harness.Process) error {
		return errors.Join(finish(), r.restartControl(ctx, keep, r.cluster.Control...))
	}, last)
}

// shutOutPrevious requires that the previous release exits on a node's directory and on control's, and changes neither.
func (r *rollout) shutOutPrevious(ctx context.Context) error {
	try := func(p harness.Process) error {
		before, err := checksums(p.Dir, p.Seal)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, exitPatience)
		defer cancel()
		output, err := exec.CommandContext(ctx, r.Previous, p.Command[1:]...).CombinedOutput()
		if err == nil || ctx.Err() != nil || !bytes.Contains(output, []byte("version 6")) {
			return fmt.Errorf("the previous release did not refuse the directory of %s: %s", p.ID, output)
		}
		after, err := checksums(p.Dir, p.Seal)
		if err == nil && !maps.Equal(before, after) {
			err = fmt.Errorf("the previous release changed the files of %s from %v to %v", p.ID, before, after)
		}
		return err
	}
	r.log("starting the previous release")
	return cmp.Or(r.restartNodes(ctx, try, r.cluster.Nodes[0]), r.restartControl(ctx, try, r.cluster.Control[0]))
}

// checksums returns that of each file under the directories, by its path. It leaves out the file that names the running process.
func checksums(dirs ...string) (map[string]uint64, error) {
	sums := map[string]uint64{}
	for _, dir := range dirs {
		for path := range harness.FileSizes(dir) {
			content, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			sums[path] = xxh3.Hash(content)
		}
		delete(sums, filepath.Join(dir, "pid"))
	}
	return sums, nil
}
