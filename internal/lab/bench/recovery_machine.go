package bench

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// machineDisks is how many nodes each machine has, in the case that loses one.
const machineDisks = 4

// loseMachine destroys every node of the victim's machine, and times the way back to three copies with no operator.
func (r *recoveryRun) loseMachine(ctx context.Context) error {
	const minShareOfRoofline = 0.75
	before, err := r.status(ctx)
	if err = errors.Join(err, r.chill()); err != nil {
		return err
	}
	dead, lost := r.c.OnMachine(r.victim.Machine()), r.victim.In(before)
	lost.Bytes = 0
	for _, n := range dead {
		lost.Bytes += n.In(before).Bytes
	}
	trace := newRebuildTrace(lost, before)
	trace.neighbours = slices.DeleteFunc(trace.neighbours, func(id quorum.NodeID) bool {
		return slices.ContainsFunc(dead, func(n *harness.Node) bool { return n.ID == string(id) })
	})
	r.env.say("destroying machine %s: %d nodes, %.1f MB", r.victim.Machine(), len(dead), float64(lost.Bytes)/megabyte)
	killed := time.Now()
	if err := harness.Each(dead, func(n *harness.Node) error { return errors.Join(n.Kill(ctx), n.Wipe(ctx)) }); err != nil {
		return err
	}
	if r.begun, err = r.awaitReplacement(ctx, trace); err != nil {
		return err
	}
	waiting, early := window{killed, r.begun.from}, trace.totals[0].bytes
	r.phases = append(r.phases, phase{"waiting", waiting})
	traced := threeCopies.seenBy(func(s adminapi.Status) { trace.note(s, time.Now()) })
	seconds, _, err := r.timeUntil(ctx, "healing", traced, func() error { return nil })
	if err != nil {
		return err
	}
	r.env.say("%s", trace.course(waiting.to))
	r.report.add("waited_seconds", waiting.seconds())
	r.report.add("death_to_three_copies_seconds", waiting.seconds()+seconds)
	r.report.addRebuild(trace, waiting.to, seconds)
	r.report.addDiskSpeeds(max(0, trace.lostBytes()-early), r.DiskRate, float64(len(trace.neighbours)), seconds)
	if share, _ := r.report.Get("share_of_roofline"); share < minShareOfRoofline {
		r.report.Misses = append(r.report.Misses, "the rebuild ran at under three quarters of its roofline")
	}
	r.report.Headline = []string{"waited_seconds", "heal_seconds", "lost_mb", "disk_speeds", "share_of_roofline", "busiest_receiver_over_mean"}
	return errors.Join(harness.Each(dead, (*harness.Node).Start), r.applyCaps())
}
