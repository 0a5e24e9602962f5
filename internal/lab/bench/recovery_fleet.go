package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/loadgen"
	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
)

// This file has the recoveries of a fleet.

const extraCPUFigure = "extra_cpu_seconds"

// loseDisk has the victim come back with an empty disk, and times the way back to three copies.
func (r *recoveryRun) loseDisk(ctx context.Context) error {
	calmRate, err := r.measureCalmWrites(ctx)
	if err != nil {
		return err
	}
	before, err := r.status(ctx)
	if err != nil {
		return err
	}
	lost, err := r.wipe(ctx)
	if err != nil {
		return err
	}
	trace := newRebuildTrace(r.victim.In(before), before)
	var waiting window
	var early int64 // bytes that stand-ins fetched in the wait
	if r.Silent {
		if r.begun, err = r.awaitReplacement(ctx, trace); err != nil {
			return err
		}
		defer r.begun.sheet.stop()
		waiting, early = window{r.killed, r.begun.from}, trace.totals[0].bytes
		r.phases = append(r.phases, phase{"waiting", waiting})
	}
	writtenBefore, err := r.c.CappedWrites()
	if err != nil {
		return err
	}
	began := time.Now()
	traced := threeCopies.seenBy(func(s adminapi.Status) { trace.note(s, time.Now()) })
	var started time.Time
	seconds, _, err := r.timeUntil(ctx, "healing", traced, func() error {
		// A disk that was slow before the rebuild would be evicted, and be no receiver.
		r.slowed = r.SlowReceiver > 0
		err := r.applyCaps()
		if started = time.Now(); r.Silent {
			return err
		}
		return errors.Join(err, r.victim.Start())
	})
	if err != nil {
		return err
	}
	written, err := r.c.CappedWrites()
	if r.Silent {
		started = waiting.to
		r.report.add("fetched_in_the_wait_mb", float64(early)/megabyte)
		r.report.add("waited_seconds", waiting.seconds())
		r.report.add("death_to_three_copies_seconds", waiting.seconds()+seconds)
		r.report.Headline = []string{
			"death_to_three_copies_seconds", "waited_seconds", "heal_seconds", "lost_mb", "disk_speeds", "roofline_disk_speeds",
			"busiest_receiver_over_mean", "share_of_receivers_under_half_the_mean", "fit_disk_speeds", "fit_minutes_for_5_tb",
		}
	} else {
		// A cap counts whole blocks, and the file system's own. With small parts that is much of it.
		beyondCalm := float64(written-writtenBefore) - calmRate*time.Since(began).Seconds()
		r.report.add("disk_written_over_lost", beyondCalm/float64(lost))
	}
	r.env.say("%s", trace.course(started))
	r.report.addRebuild(trace, started, seconds)
	var otherDisks float64
	for _, n := range r.receivers() {
		otherDisks += r.diskShare(n)
	}
	r.report.addDiskSpeeds(max(0, trace.lostBytes()-early), r.DiskRate, otherDisks, seconds)
	if r.SlowReceiver > 0 {
		r.report.add("slow_receiver_mb", float64(trace.fetched[quorum.NodeID(r.receivers()[0].ID)])/megabyte)
	}
	if r.slowed = false; r.Silent {
		err = errors.Join(err, r.victim.Start())
	}
	return errors.Join(err, r.applyCaps())
}

// awaitReplacement waits until control has given some of the dead victim's shelves to other nodes. The status that shows
// that can take seconds, so the rebuild counts as begun at the call before it. The trace gets both statuses.
func (r *recoveryRun) awaitReplacement(ctx context.Context, trace *rebuildTrace) (*begunHeal, error) {
	const look, oldestSheet, longestDefault = 250 * time.Millisecond, 2 * time.Second, 20 * time.Minute
	r.env.say("waiting for control to give up on %s", r.victim.ID)
	heal := &begunHeal{time.Now(), startTimeSheet(ctx, r.c, r.victim.Zone)}
	var last adminapi.Status
	for end := time.Now().Add(r.Hold + longestDefault); time.Now().Before(end) && loadgen.Sleep(ctx, look); {
		next := &begunHeal{sheet: heal.sheet}
		if time.Since(heal.sheet.open.from) > oldestSheet { // or it would be mostly of the wait
			next.sheet = startTimeSheet(ctx, r.c, r.victim.Zone)
		}
		next.from = time.Now()
		status, err := r.status(ctx)
		begun := err == nil && (r.victim.In(status).Shelves < r.victim.In(last).Shelves || status.ThreeCopies)
		if err == nil && !begun {
			heal, next, last = next, heal, status
		}
		if next.sheet != heal.sheet {
			next.sheet.stop()
		}
		heal.sheet.note(status)
		if begun {
			trace.note(last, heal.from)
			trace.note(status, time.Now())
			return heal, nil
		}
	}
	heal.sheet.stop()
	return nil, errors.Join(fmt.Errorf("%s kept its shelves", r.victim.ID), ctx.Err())
}

// besideSmaller runs the case with a third of the series and then as it is, and fits a line through the two.
func (r *recoveryRun) besideSmaller(ctx context.Context) error {
	smaller := &recoveryRun{recoveryCase: r.recoveryCase, env: r.env, report: &Report{}}
	smaller.Series /= 3
	if err := inOrder(ctx, smaller.run, r.run); err != nil {
		return err
	}
	r.report.addFit(smaller.report, r.DiskRate)
	return nil
}

// measureCalmWrites returns the bytes a second that the load writes to all disks.
func (r *recoveryRun) measureCalmWrites(ctx context.Context) (float64, error) {
	before, errBefore := r.c.CappedWrites()
	w := wait(ctx, r.Calm/3)
	after, errAfter := r.c.CappedWrites()
	rate := float64(after-before) / w.seconds()
	r.report.add("calm_share_of_disk_rate", rate/float64(r.Nodes)/float64(r.DiskRate))
	return rate, errors.Join(errBefore, errAfter)
}

// freezeZone freezes the victim's zone for the hold. Its cost is the CPU used beyond the calm's rate, until
// half a hold after convergence, since stand-ins give up their copies after that.
func (r *recoveryRun) freezeZone(ctx context.Context) error {
	zone, pids := r.c.InZone(r.victim.Zone), r.c.Pids()
	whole, err := r.status(ctx)
	if err != nil {
		return err
	}
	r.env.say("freezing %d nodes for %v", len(zone), r.Hold)
	before, began := harness.UsageOf(pids...), time.Now()
	if err := harness.Each(zone, (*harness.Node).Pause); err != nil {
		return err
	}
	away := wait(ctx, r.Hold)
	r.phases = append(r.phases, phase{"away", away})
	wake := func() error { return harness.Each(zone, (*harness.Node).Resume) }
	seconds, healed, err := r.timeUntil(ctx, "healing", converged, wake)
	if err != nil {
		return err
	}
	r.phases = append(r.phases, phase{"after", wait(ctx, r.Hold/2)})
	used := harness.UsageOf(pids...).Since(before).CPUSeconds
	r.report.add("calm_cores", r.calmCores)
	r.report.add(extraCPUFigure, used-r.calmCores*time.Since(began).Seconds())
	fetched := fetchedBytes(healed) - fetchedBytes(whole)
	r.addHeal(fetched, seconds)
	r.report.add("fetched_mb", float64(fetched)/megabyte)
	return nil
}

// returnZone has the victim's zone miss a backlog, and return to it on capped disks.
func (r *recoveryRun) returnZone(ctx context.Context) error {
	const minShareOfDisks = 0.7
	zone := r.c.InZone(r.victim.Zone)
	rest := r.c.Without(zone...)
	r.env.say("killing %d nodes", len(zone))
	if err := harness.Each(zone, func(n *harness.Node) error { return n.Kill(ctx) }); err != nil {
		return err
	}
	// The backlog stands for hours of rows, so it is not held to the caps.
	err := inOrder(ctx,
		func(context.Context) error { return r.c.CapDisks(harness.DiskCap{}) },
		r.history.SendBacklog,
		func(ctx context.Context) error {
			return harness.Each(rest, func(n *harness.Node) error { return n.Compact(ctx) })
		},
		func(context.Context) error {
			return errors.Join(r.c.CapDisks(harness.DiskCap{Read: r.DiskRate, Write: r.DiskRate}), r.chill())
		},
	)
	if err != nil {
		return err
	}
	wait(ctx, r.Hold)
	r.env.say("the zone returns")
	start := func() error { return harness.Each(zone, (*harness.Node).Start) }
	seconds, healed, err := r.timeUntil(ctx, "healing", converged, start)
	if err != nil {
		return err
	}
	var fetched, most float64
	for _, n := range zone {
		bytes := float64(n.In(healed).RepairBytesIn)
		fetched, most = fetched+bytes, max(most, bytes)
	}
	r.report.add("fetched_mb", fetched/megabyte)
	if r.DiskRate == 0 {
		r.addHeal(int64(fetched)/int64(len(zone)), seconds) // a plain copy has one receiver
		return nil
	}
	r.report.add("heal_seconds", seconds)
	r.report.add("roofline_seconds", most/float64(r.DiskRate))
	r.report.add("share_of_all_disks_rate", fetched/seconds/float64(r.DiskRate)/float64(len(zone)))
	r.report.atLeast("share_of_busiest_disks_rate", most/seconds/float64(r.DiskRate), minShareOfDisks)
	return nil
}
