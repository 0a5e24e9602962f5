package bench

import (
	"bytes"
	"context"
	"errors"
	"os"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/proxy"
)

// This file has the cases in which a node runs on, and cannot do its work.

const (
	slowOperations = 20
	slowRoundTrip  = 120 * time.Millisecond
	volumeBytes    = 4 << 30
	// onsetSpan is judged apart from the rest of an ailment, since nodes take a few seconds to find it.
	onsetSpan = 5 * time.Second
)

// ailment gives the victim a fault, and returns what mends it.
type ailment func(*recoveryRun, context.Context) (mend func() error, err error)

// ailing returns a case in which the victim has an ailment, and a second node dies once that has lasted for the hold.
func ailing(afflict ailment, onVolume bool) recoveryCase {
	return recoveryCase{
		Recovery: Recovery{Nodes: 12, Tenants: 40, Series: 4000, Days: 2, Hold: time.Minute, DaySteps: 48},
		proxied:  true, onVolume: onVolume, sparesSecond: true,
		event: func(r *recoveryRun, ctx context.Context) error { return r.ail(ctx, afflict) },
	}
}

func (r *recoveryRun) refuseWrites(context.Context) (func() error, error) {
	return r.victim.RefuseWrites()
}

func (r *recoveryRun) fillDisk(context.Context) (func() error, error) { return r.volume.Fill() }

func (r *recoveryRun) hangDisk(ctx context.Context) (func() error, error) {
	return r.volume.Freeze(ctx)
}

func (r *recoveryRun) slowDisk(context.Context) (func() error, error) {
	return r.volume.Throttle(slowOperations)
}

func (r *recoveryRun) hideAddress(context.Context) (func() error, error) {
	return surely(r.network.Partition(func(l proxy.Leg) bool { return l.Callee == r.victim.ID }, true))
}

func (r *recoveryRun) slowLink(context.Context) (func() error, error) {
	return surely(r.network.Delay(r.victim.ID, slowRoundTrip))
}

// slowTwoLinks has the second node limp too. If there is room for only one eviction, it may get either.
func (r *recoveryRun) slowTwoLinks(ctx context.Context) error {
	defer r.network.Delay(r.victim.ID, slowRoundTrip)()
	defer r.network.Delay(r.second().ID, slowRoundTrip)()
	r.phases = append(r.phases, phase{"onset", wait(ctx, onsetSpan)}, phase{"ailing", wait(ctx, r.Hold)})
	return nil
}

func surely(mend func()) (func() error, error) {
	return func() error {
		mend()
		return nil
	}, nil
}

// second returns a node of neither the victim's zone nor that of the node which gives the status.
func (r *recoveryRun) second() *harness.Node { return r.c.Nodes[1] }

// mountVolume restarts the victim on a disk of its own.
func (r *recoveryRun) mountVolume(ctx context.Context) (err error) {
	if err := r.victim.Stop(ctx); err != nil {
		return err
	}
	if r.volume, err = r.victim.Mount(ctx, volumeBytes); err != nil {
		return err
	}
	return inOrder(ctx, r.victim.Run, r.awaitRest)
}

func (r *recoveryRun) ail(ctx context.Context, afflict ailment) (err error) {
	const maxSeconds = 30
	began := time.Now()
	mend, err := afflict(r, ctx)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, mend(), r.second().Start()) }()
	holding, cancel := context.WithTimeout(ctx, max(r.Hold, maxSeconds*time.Second))
	defer cancel()
	// A status would have every node survey its partners, and clients would feel that.
	if harness.Await(holding, "others to hold its seats", time.Second/2, r.victimHasNoSeats) == nil {
		r.report.atMost("seconds_until_others_hold_its_seats", time.Since(began).Seconds(), maxSeconds)
	} else {
		r.report.Misses = append(r.report.Misses, "the victim kept its seats")
	}
	<-holding.Done()
	found := began.Add(onsetSpan)
	r.phases = append(r.phases, phase{"onset", window{began, found}}, phase{"ailing", window{found, time.Now()}})

	r.env.say("killing %s", r.second().ID)
	if err := r.second().Kill(ctx); err != nil {
		return err
	}
	r.phases = append(r.phases, phase{"second_dead", wait(ctx, r.Hold/2)})
	return nil
}

func (r *recoveryRun) victimHasNoSeats(ctx context.Context) error {
	metrics, err := r.victim.Admin.Metrics(ctx)
	if err == nil && metrics["stemma_node_shards"] > 0 {
		err = errors.New("it has seats")
	}
	return err
}

// flap cuts the victim off for three seconds in every six, and compares what its partners write with the calm.
func (r *recoveryRun) flap(ctx context.Context) error {
	const half, maxRatio = 3 * time.Second, 2
	var failure error
	// The kernel's count is of whole pages, written again at every sync, which would drown the parts.
	// The log's size is all that was written to it for as long as --keep-log lasts.
	written := func() (bytes float64) {
		for _, n := range r.c.Without(r.victim) {
			metrics, err := n.Admin.Metrics(ctx)
			bytes += metrics["stemma_store_log_bytes"] + metrics["stemma_store_written_bytes_total"]
			failure = errors.Join(failure, err)
		}
		return bytes
	}
	writeRate := func(during func()) float64 {
		before, began := written(), time.Now()
		during()
		return (written() - before) / time.Since(began).Seconds()
	}
	calm := writeRate(func() { wait(ctx, r.Calm) })
	flapping := writeRate(func() {
		for end := time.Now().Add(r.Hold); time.Now().Before(end) && ctx.Err() == nil; {
			heal := r.network.Partition(func(l proxy.Leg) bool { return l.Caller == r.victim.ID || l.Callee == r.victim.ID }, true)
			wait(ctx, half)
			heal()
			wait(ctx, half)
		}
	})
	r.report.add("calm_partners_mb_per_second", calm/megabyte)
	r.report.atMost("partners_written_over_calm", flapping/calm, maxRatio)
	return failure
}

// strain merges on one node after another and keeps wiping the victim, under whatever load was asked for. Nobody is to be evicted.
func (r *recoveryRun) strain(ctx context.Context) error {
	const pause = 10 * time.Second
	others := r.c.Without(r.victim)
	for i, end := 0, time.Now().Add(r.Hold); time.Now().Before(end); i++ {
		if err := others[i%len(others)].Settle(ctx); err != nil {
			return err
		}
		if i%len(others) == 0 {
			if err := inOrder(ctx, r.victim.Kill, r.victim.Wipe, r.victim.Run); err != nil {
				return err
			}
		}
		wait(ctx, pause)
	}
	var evictions int
	for _, p := range r.c.Control {
		text, err := os.ReadFile(p.Log)
		if err != nil {
			return err
		}
		evictions += bytes.Count(text, []byte("evicting a node"))
	}
	r.report.atMost("healthy_nodes_evicted", float64(evictions), 0)
	return nil
}
