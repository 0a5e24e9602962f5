package bench

import (
	"context"
	"errors"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

// This file has the recoveries of one replica of three.

func (r *recoveryRun) peers() []*harness.Node { return r.c.Without(r.victim) }

func (r *recoveryRun) peerPids() []int { return []int{r.peers()[0].Pid(), r.peers()[1].Pid()} }

// flushedBytes has a node flush, and returns the size of its parts.
func (r *recoveryRun) flushedBytes(ctx context.Context, n *harness.Node) (int64, error) {
	if err := n.Admin.Flush(ctx); err != nil {
		return 0, err
	}
	status, err := r.status(ctx)
	return n.In(status).Bytes, err
}

// wipe kills the victim and empties its disk, and returns the bytes that were in its parts.
func (r *recoveryRun) wipe(ctx context.Context) (int64, error) {
	status, err := r.status(ctx)
	if err != nil {
		return 0, err
	}
	lost := r.victim.In(status)
	r.env.say("wiping %s: %d parts, %.1f MB", r.victim.ID, lost.Parts, float64(lost.Bytes)/megabyte)
	if r.DiskRate > 0 {
		err = r.chill()
	}
	r.killed = time.Now()
	return lost.Bytes, errors.Join(err, r.victim.Kill(ctx), r.victim.Wipe(ctx))
}

// timeRefill wipes the victim, and returns the bytes lost and the seconds from its start to convergence.
func (r *recoveryRun) timeRefill(
	ctx context.Context, name string, start func() error,
) (lost int64, seconds float64, err error) {
	if lost, err = r.wipe(ctx); err == nil {
		seconds, _, err = r.timeUntil(ctx, name, converged, start)
	}
	return lost, seconds, err
}

func (r *recoveryRun) refill(ctx context.Context) error {
	lost, seconds, err := r.timeRefill(ctx, "healing", r.victim.Start)
	r.addHeal(lost, seconds)
	return err
}

// refillFromSlowSource caps only the sources' reads. The faster one alone could do no better than its cap.
func (r *recoveryRun) refillFromSlowSource(ctx context.Context) error {
	const slower, maxRatio = 20, 1.3
	fast, slow := r.peers()[0], r.peers()[1]
	err := errors.Join(
		r.victim.CapDisk(harness.DiskCap{}),
		fast.CapDisk(harness.DiskCap{Read: r.DiskRate}),
		slow.CapDisk(harness.DiskCap{Read: r.DiskRate / slower}),
	)
	if err != nil {
		return err
	}
	lost, seconds, err := r.timeRefill(ctx, "healing", r.victim.Start)
	if err != nil {
		return err
	}
	alone := float64(lost) / float64(r.DiskRate)
	r.report.add("heal_seconds", seconds)
	r.report.add("faster_alone_seconds", alone)
	r.report.atMost("heal_over_faster_alone", seconds/alone, maxRatio)
	return nil
}

// missCells has the victim miss a backlog, and late rows for every tenant and day, while its peers compact.
// For the rest of the hold it misses the live rows, and the peers merge as they see fit.
func (r *recoveryRun) missCells(ctx context.Context) error {
	return r.miss(ctx, func(ctx context.Context) error {
		began := time.Now()
		sending, sent := context.WithCancel(ctx)
		compacted := make(chan error, 1)
		go func() {
			var err error
			for err == nil && sending.Err() == nil {
				err = r.compactPeers(ctx)
			}
			compacted <- err
		}()
		err := errors.Join(r.history.SendLate(ctx, 0), r.history.SendBacklog(ctx))
		sent()
		if err == nil {
			wait(ctx, r.Hold-time.Since(began))
		}
		return errors.Join(err, <-compacted)
	}, r.compactPeers)
}

func (r *recoveryRun) compactPeers(ctx context.Context) error {
	return harness.Each(r.peers(), func(n *harness.Node) error { return n.Compact(ctx) })
}

// missUntilCompacted has the victim miss a few live rows of a large day, which an operator then compacts.
func (r *recoveryRun) missUntilCompacted(ctx context.Context) error {
	hold := func(ctx context.Context) error {
		wait(ctx, r.Hold)
		return nil
	}
	return r.miss(ctx, hold, func(ctx context.Context) error { return errors.Join(r.compactPeers(ctx), r.chill()) })
}

// missPastBarrier stands for an outage of many hours: the log is gone, and what was missed is merged with all else.
func (r *recoveryRun) missPastBarrier(ctx context.Context) error {
	return r.miss(ctx, r.history.SendBacklog, func(ctx context.Context) error {
		err := harness.Each(r.peers(), func(n *harness.Node) error { return inOrder(ctx, n.Admin.Flush, n.ForceCompact) })
		wait(ctx, r.Hold)
		return errors.Join(err, r.chill())
	})
}

// miss kills the victim, sends rows, merges them, and times the victim's return. A missed row is priced at what
// those that were sent added to a peer's parts, before merge.
func (r *recoveryRun) miss(ctx context.Context, send, merge func(context.Context) error) error {
	const maxFetchedRatio = 2
	peer, flushedRows := r.peers()[0], r.rows()
	if err := r.c.Settle(ctx); err != nil { // or the merging of earlier rows would lower the price
		return err
	}
	status, err := r.status(ctx)
	if err != nil {
		return err
	}
	r.env.say("killing %s", r.victim.ID)
	heldRows, away := r.rows(), window{from: time.Now()}
	if err := inOrder(ctx, r.victim.Kill, send); err != nil {
		return err
	}
	sentRows := r.rows() - flushedRows
	grown, err := r.flushedBytes(ctx, peer)
	if err != nil {
		return err
	}
	price := float64(grown-peer.In(status).Bytes) / float64(sentRows)
	if err := merge(ctx); err != nil {
		return err
	}
	away.to = time.Now()
	r.phases = append(r.phases, phase{"away", away})
	wait(ctx, time.Second) // for the requests that the merges held up

	missed, sources := r.rows()-heldRows, harness.UsageOf(r.peerPids()...)
	r.env.say("%s returns, %d rows behind", r.victim.ID, missed)
	seconds, healed, err := r.timeUntil(ctx, "healing", converged, r.victim.Start)
	if err != nil {
		return err
	}
	missing, fetched := price*float64(missed), float64(r.victim.In(healed).RepairBytesIn)
	r.addHeal(int64(missing), seconds)
	r.report.add("missed_rows", float64(missed))
	r.report.add("missing_mb", missing/megabyte)
	r.report.add("fetched_mb", fetched/megabyte)
	r.report.atMost("fetched_over_missing", fetched/missing, maxFetchedRatio)
	r.report.add("sources_disk_read_mb", float64(harness.UsageOf(r.peerPids()...).Since(sources).DiskRead)/megabyte)
	return nil
}
