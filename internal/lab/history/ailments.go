package history

import (
	"errors"
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
	"github.com/corvane-telemetry/stemma/internal/lab/proxy"
)

// An ailment leaves a node running and in touch with control, but unable to do its work.

const (
	// ailmentLead is added to an ailment's length. Control takes about that long to find one, so some end in an eviction.
	ailmentLead = 4 * time.Second
	volumeBytes = 1 << 30
)

// volumeFaults need root, since they give the node a file system of its own.
var volumeFaults = []fault{
	{name: "hang disk", inflict: (*blow).hangDisk, unseals: true, tolerated: true},
	{name: "fill disk", inflict: (*blow).fillDisk, unseals: true, tolerated: true},
	{name: "slow disk", inflict: (*blow).slowDisk, unseals: true, tolerated: true},
}

var lossFaults = []fault{
	{name: "lossy link", inflict: (*blow).lossyLink, tolerated: true},
	{name: "lossy network", inflict: (*blow).lossyNetwork, alone: true},
}

// ail holds an ailment that has just been given, and mends it.
func (b *blow) ail(mend func() error, err error) error {
	if err != nil {
		return err
	}
	b.length += ailmentLead
	b.hold()
	return mend()
}

func (b *blow) refuseWrites() error { return b.ail(b.node.RefuseWrites()) }

func (b *blow) unreachable() error {
	b.length += ailmentLead
	return b.cut(func(l proxy.Leg) bool { return l.Callee == b.node.ID })
}

func (b *blow) slowLink() error {
	defer b.network.Delay(b.node.ID, 120*time.Millisecond)()
	return b.ail(nothing, nil)
}

func (b *blow) lossyLink() error {
	share := []float64{0.1, 0.3}[b.random.IntN(2)]
	b.log("  %s loses %g%%", b.node.ID, 100*share)
	defer b.network.Lose(b.node.ID, share)()
	return b.ail(nothing, nil)
}

func (b *blow) lossyNetwork() error {
	for _, p := range b.processes() {
		defer b.network.Lose(p.ID, 0.05)()
	}
	return b.ail(nothing, nil)
}

func (b *blow) flap() error {
	const flaps = 4
	b.length /= flaps
	for range flaps {
		if err := b.isolate(); err != nil {
			return err
		}
		sleep(b.ctx, b.length)
	}
	return nil
}

func (b *blow) hangDisk() error {
	return b.onVolume(func(v *harness.Volume) error { return b.ail(v.Freeze(b.ctx)) })
}

func (b *blow) fillDisk() error {
	return b.onVolume(func(v *harness.Volume) error { return b.ail(v.Fill()) })
}

func (b *blow) slowDisk() error {
	return b.onVolume(func(v *harness.Volume) error { return b.ail(v.Throttle(20)) })
}

// onVolume restarts the node on a volume for hurt, and then off it again.
func (b *blow) onVolume(hurt func(*harness.Volume) error) error {
	if err := b.node.Kill(b.ctx); err != nil {
		return err
	}
	v, err := b.node.Mount(b.ctx, volumeBytes)
	if err != nil {
		return err
	}
	if err = b.node.Start(); err == nil {
		sleep(b.ctx, time.Second)
		err = hurt(v)
	}
	return errors.Join(err, v.Unmount(b.ctx), b.node.Start())
}
