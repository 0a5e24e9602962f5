package bench

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// lossStatusEvery is the pause between two statuses of a fleet that has lost a disk.
const lossStatusEvery = 500 * time.Millisecond

// lossReasonsEvery is how often the watch says what it is waiting for.
const lossReasonsEvery = 4 * time.Second

// WatchLoss times the way back to three copies, while something else loads a running cluster and wipes or forgets
// one of its nodes. diskRate is the cap on each disk, or 0 if there is none.
func WatchLoss(
	ctx context.Context, env Env, client *adminapi.Client, lost quorum.NodeID, diskRate int64, patience time.Duration,
) (*Report, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	clock, explained := lossClock{lost: lost}, time.Now()
	for ; ctx.Err() == nil; loadgen.Sleep(ctx, lossStatusEvery) {
		asked := time.Now()
		status, err := client.AnyStatus(ctx)
		switch {
		case err != nil && clock.stage == unseen:
			return nil, err
		case err != nil:
			env.say("no status: %v", err)
			continue
		case clock.stage == unseen && !slices.ContainsFunc(status.Nodes, clock.isLost):
			return nil, fmt.Errorf("the cluster has no node %q", lost)
		}
		before := clock.stage
		clock.note(status, window{asked, time.Now()})
		if clock.stage != before {
			env.say("%s", clock.stage)
		}
		if clock.stage != whole && time.Since(explained) >= lossReasonsEvery {
			explained = time.Now()
			env.say("%d bytes are on two copies; %s", status.BytesOnTwoCopies, strings.Join(status.Reasons[:min(len(status.Reasons), 3)], "; "))
		}
		if clock.stage == rebuilt {
			env.say("%s", clock.trace.course(clock.rebuild.from))
			return clock.report(diskRate), nil
		}
	}
	return nil, fmt.Errorf("%w: %s", ctx.Err(), clock.stage)
}

// lossStage is how far a lost disk has come.
type lossStage string

const (
	unseen     lossStage = ""
	unsettled  lossStage = "waiting for three copies, before the fault"
	whole      lossStage = "there are three copies: now wipe or forget the node"
	away       lossStage = "the node is away"
	rebuilding lossStage = "the clock runs: there are not three copies"
	rebuilt    lossStage = "there are three copies again"
)

// lossClock follows a lost disk through statuses. Where it cannot know a time, it errs toward the slower result.
type lossClock struct {
	lost  quorum.NodeID
	stage lossStage
	// before is the last status with three copies, and trace follows those after it.
	before adminapi.Status
	trace  *rebuildTrace
	// onset is when before was asked for. The rebuild runs from the last time that the node was not yet back, or forgotten.
	onset   time.Time
	rebuild window
}

func (c *lossClock) isLost(n adminapi.NodeStatus) bool { return n.ID == c.lost }

// note takes in a status, with the time from its call to its answer.
func (c *lossClock) note(status adminapi.AnyStatus, call window) {
	struck := c.stage == away || c.stage == rebuilding
	i := slices.IndexFunc(status.Nodes, c.isLost)
	down := i >= 0 && !status.Nodes[i].Up
	if struck {
		c.trace.note(status.Status, call.to)
	}
	switch copies := threeCopies.reached(status); {
	case copies && struck:
		if c.stage == away { // it was replaced without coming back
			c.rebuild.from = c.onset
		}
		c.stage, c.rebuild.to = rebuilt, call.to
	case copies:
		c.stage, c.before, c.onset, c.rebuild.from = whole, status.Status, call.from, call.from
		if i >= 0 {
			c.trace = newRebuildTrace(status.Nodes[i], status.Status)
		}
	case c.stage == unseen || c.stage == unsettled:
		c.stage = unsettled
	case c.stage == whole && i >= 0 && !down && status.Nodes[i].Bytes > c.trace.lost.Bytes/2:
		// A write was late, and the fault is yet to come.
	case down && c.stage != rebuilding && !c.trace.hasBegun(status.Status):
		c.stage, c.rebuild.from = away, call.from
	default:
		c.stage = rebuilding
	}
}

func (c *lossClock) report(diskRate int64) *Report {
	node := c.trace.lost
	zone := slices.DeleteFunc(slices.Clone(c.before.Nodes), func(n adminapi.NodeStatus) bool { return n.Zone != node.Zone })
	r := &Report{Name: "watch: lost disk"}
	r.add("seconds_from_onset", c.rebuild.to.Sub(c.onset).Seconds())
	r.addRebuild(c.trace, c.rebuild.from, c.rebuild.seconds())
	if diskRate > 0 {
		r.addDiskSpeeds(c.trace.lostBytes(), diskRate, float64(len(zone)-1), c.rebuild.seconds())
	}
	return r
}
