package history

import (
	"errors"
	"syscall"

	"github.com/corvane-telemetry/stemma/internal/lab/harness"
)

// powerFaults need root. A kill leaves the page cache, but these drop all that nodes have not synced.
// Only the second can show a missing fsync, since two other copies cover for the first.
var powerFaults = []fault{
	{name: "cut power", inflict: func(b *blow) error { return b.cutPower(b.node) }, unseals: true, tolerated: true},
	{name: "cut all power", inflict: func(b *blow) error { return b.cutPower(b.cluster.Nodes...) }, alone: true},
}

// cutPower restarts nodes on volumes, lets them work, and cuts them all off at one moment.
func (b *blow) cutPower(nodes ...*harness.Node) (err error) {
	var volumes []*harness.Volume
	defer func() {
		for _, v := range volumes {
			err = errors.Join(err, v.Unmount(b.ctx))
		}
		if err == nil {
			b.hold(nodes...)
			err = harness.Each(nodes, (*harness.Node).Start)
		}
	}()
	for _, n := range nodes {
		if err := n.Kill(b.ctx); err != nil {
			return err
		}
		v, err := n.Mount(b.ctx, volumeBytes)
		if err != nil {
			return err
		}
		volumes = append(volumes, v)
		if err := n.Start(); err != nil {
			return err
		}
	}
	if len(nodes) > 1 { // no other fault is under way, and the cut must find them all at work
		err = b.recover(b.ctx)
	}
	sleep(b.ctx, ailmentLead+b.length)
	b.log("  the power is cut")
	for _, n := range nodes {
		err = errors.Join(err, n.Signal(syscall.SIGKILL))
	}
	for _, v := range volumes {
		err = errors.Join(err, v.CutPower())
	}
	for i, n := range nodes {
		err = errors.Join(err, n.Kill(b.ctx), n.DropSeal(), volumes[i].RestorePower(b.ctx))
	}
	b.length /= 4
	return err
}
