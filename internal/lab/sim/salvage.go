package sim

import (
	"context"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/node"
	"github.com/corvane-telemetry/stemma/internal/node/salvage"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
)

// Salvage gives the cluster what is on an image of a host's disk, through a node.
func (c *Cluster) Salvage(via *Host, image *simdisk.Disk) (salvage.Report, error) {
	return c.SalvageWith(via, image, simdisk.New(c.rand.Uint64()))
}

// SalvageWith is Salvage with a given disk for its scratch space.
func (c *Cluster) SalvageWith(via *Host, image, scratch *simdisk.Disk) (report salvage.Report, err error) {
	c.note("salvage", via)
	p := via.Process
	err = via.Do(func(ctx context.Context, n *node.Node) error {
		places := salvage.Places{Dir: image.Dir(p, DataDir), Bucket: bucket.InDir(image.Dir(p, BucketDir)), Scratch: scratch.Dir(p, DataDir)}
		source, err := salvage.Open(ctx, p, places)
		if err != nil {
			return err
		}
		defer source.Close(ctx)
		report, err = salvage.Run(ctx, source, n.Admin.Salvager, salvage.Options{})
		return err
	})
	c.World.Tracef("salvaged: %+v, %v", report, err)
	c.CheckVouchers()
	return report, err
}

// keepDisk sets aside what is durable on a disk that is about to be lost, so that it can turn up later.
func (h *Host) keepDisk() {
	h.cluster.harm.lostDisks = append(h.cluster.harm.lostDisks, h.Disk.Durable())
}

// salvageOne has one of the lost disks turn up, if any is left. It reports whether one did.
func (c *Cluster) salvageOne(via *Host) bool {
	disks := c.harm.lostDisks
	if len(disks) == 0 {
		return false
	}
	c.rand.Shuffle(len(disks), func(i, j int) { disks[i], disks[j] = disks[j], disks[i] })
	c.harm.lostDisks = disks[1:]
	if report, _ := c.Salvage(via, disks[0]); report.Settled > 0 { // the disk may be empty, or a member down
		c.note("doubt settled by salvage", report.Settled)
	}
	return true
}
