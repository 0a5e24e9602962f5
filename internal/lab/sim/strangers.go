package sim

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
)

// This file has the mistakes that put a machine, a disk or a bucket where it does not belong.

// foreignDisks has the disks of another cluster, whose name and node ids are those of every
// simulated one. It keeps rows for less long, and has some in parts and some in its logs.
var foreignDisks = sync.OnceValue(func() map[quorum.NodeID]*simdisk.Disk {
	settings, images := PlainSettings(), map[quorum.NodeID]*simdisk.Disk{}
	settings.Retention = day
	_, err := Play(math.MaxUint64, settings, Options{}, func(c *Cluster) {
		for _, h := range c.Hosts {
			if c.Write(h, c.Scrape()) != nil || h.Flush() != nil {
				c.Failf("%s did not store a write", h)
			}
		}
		for _, h := range c.Hosts {
			images[h.ID] = h.Disk.Durable()
		}
	})
	if err != nil {
		panic(err)
	}
	return images
})

// ForeignDisk returns a copy of the disk that a node, n0 to n2, has in another cluster.
func ForeignDisk(id quorum.NodeID) *simdisk.Disk { return foreignDisks()[id].Durable() }

// Stranger returns an empty machine that claims a node's id, and is not one of the cluster's Hosts. It is not started.
func (c *Cluster) Stranger(id quorum.NodeID) *Host {
	c.note("stranger", id)
	h := &Host{ID: id, Tuning: c.Tuning, cluster: c}
	h.install(fmt.Sprint("stranger", c.Stats.Events["stranger"]))
	return h
}

// Intrude starts a stranger again and again for a time, as a service manager would. It must never
// get to serve, nor change a byte of its disk. Intrude returns why it last exited, if it did.
func (h *Host) Intrude(length time.Duration) error {
	c, before := h.cluster, h.Disk.Durable()
	for end := c.World.Elapsed() + length; c.World.Elapsed() < end; {
		h.Start()
		if c.Sleep(restartDelay); h.Node != nil {
			c.Failf("%s was let in as %s", h, h.ID)
		}
	}
	h.Process.Kill()
	for _, dir := range []string{DataDir, BucketDir} {
		files := h.Disk.Files(dir)
		if !slices.Equal(files, before.Files(dir)) {
			c.Failf("%s was refused, but its files in %s are now %v", h, dir, files)
		}
		for _, f := range files {
			if !bytes.Equal(h.Disk.Bytes(dir, f.Name), before.Bytes(dir, f.Name)) {
				c.Failf("%s was refused, but has changed %s", h, f.Name)
			}
		}
	}
	return h.Exit
}

func (s *storm) intrusion() time.Duration {
	return spread(s.rand, time.Second, max(s.longest, time.Second))
}

// foreignDisk starts another cluster's disk as a node of this one, whether or not that node is running.
// It is always the same disk: two could pass for the cluster itself before an empty control.
func (s *storm) foreignDisk() {
	stranger := s.Stranger(pick(s.rand, "n0", "n0", s.anyTarget().ID))
	stranger.Disk = ForeignDisk("n0")
	_ = stranger.Intrude(s.intrusion()) // it may have been kept waiting instead
}

// shareBucket gives a node's bucket to a new node, or to the node of that id in another cluster.
func (s *storm) shareBucket() {
	s.hold(s.targets(), func(h *Host) {
		if !h.Serving() {
			return // an empty bucket is anybody's
		}
		stranger := s.Stranger("new")
		if h.ID == "n0" {
			stranger.ID, stranger.Disk = h.ID, ForeignDisk(h.ID)
		}
		stranger.SharedBucket = h.Disk
		_ = stranger.Intrude(s.intrusion())
	})
}

// usurp starts an empty machine with the id of one that runs. It gets in if other faults silence that one.
func (s *storm) usurp() {
	s.hold(s.victims, func(h *Host) {
		twin := h.Replace()
		twin.Process.Resume()
		s.keepStarting(h)
		twin.Scrap()
	})
}

// bootDisplaced replaces a machine, which then boots again and again beside its successor.
func (s *storm) bootDisplaced() {
	s.hold(s.victims, func(h *Host) {
		twin := h.Replace()
		twin.PowerCut()
		s.startSuccessor(h)
		s.keepStarting(h, twin)
		twin.Scrap()
	})
}

func (s *storm) keepStarting(hosts ...*Host) {
	for end := s.World.Elapsed() + s.intrusion(); s.World.Elapsed() < end; s.Sleep(restartDelay) {
		for _, h := range hosts {
			h.Start()
		}
	}
}

// Reuse brings a host that was destroyed and forgotten back, with its id and an empty disk.
func (h *Host) Reuse() {
	c := h.cluster
	c.note("forgotten id used again", h)
	c.forgotten = slices.DeleteFunc(slices.Clone(c.forgotten), func(id quorum.NodeID) bool { return id == h.ID })
	c.Hosts = append(c.Hosts, h)
	h.Start()
}
