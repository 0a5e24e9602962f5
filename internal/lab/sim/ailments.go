package sim

import (
	"time"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simnet"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// An Ailment leaves a node running and in touch with control, but unable to do its work. It returns its cure.
type Ailment func(*Host) (cure func())

// ReadOnlyDisk has every change to the disk fail.
func (h *Host) ReadOnlyDisk() (cure func()) {
	return h.afflictDisk("read-only disk", func(f *simdisk.Faults) { f.ReadOnly = true })
}

// FullDisk leaves the disk no room at all.
func (h *Host) FullDisk() (cure func()) {
	return h.afflictDisk("disk with no room", func(f *simdisk.Faults) { f.Capacity = 1 })
}

// HungDisk has every change to the disk wait for the cure.
func (h *Host) HungDisk() (cure func()) {
	return h.afflictDisk("hung disk", func(f *simdisk.Faults) { f.Hung = true })
}

// SlowDisk makes syncs as slow as on a disk that allows 20 operations a second.
func (h *Host) SlowDisk() (cure func()) {
	return h.afflictDisk("slow disk", func(f *simdisk.Faults) { f.SyncDelay = 100 * time.Millisecond })
}

func (h *Host) afflictDisk(kind string, change func(*simdisk.Faults)) (cure func()) {
	c, disk := h.cluster, h.Disk
	faults := c.Disk
	change(&faults)
	c.note(kind, h)
	c.harm.failing |= h.bit()
	disk.SetFaults(faults)
	return func() { disk.SetFaults(c.Disk) }
}

// WrongAddress drops every call to the node. Its own calls work.
func (h *Host) WrongAddress() (cure func()) {
	h.cluster.note("address that nobody reaches", h)
	addr := h.Addr
	return h.cluster.Intercept(func(p simnet.Packet) (time.Duration, bool) { return 0, p.To == addr && !p.Reply })
}

// SlowLink adds 120 ms to every round trip to or from the node.
func (h *Host) SlowLink() (cure func()) {
	h.cluster.note("slow link", h)
	addr := h.Addr
	return h.cluster.Intercept(func(p simnet.Packet) (time.Duration, bool) {
		if p.To != addr && p.From != addr {
			return 0, false
		}
		return 60 * time.Millisecond, false
	})
}

// Flap cuts the node off for four seconds in every six.
func (h *Host) Flap() (cure func()) {
	c, addr := h.cluster, h.Addr
	c.note("flap", h)
	return c.Intercept(func(p simnet.Packet) (time.Duration, bool) {
		return 0, (p.To == addr || p.From == addr) && c.World.Elapsed()%(6*time.Second) < 4*time.Second
	})
}

// ail gives a node an ailment, often for long enough to be evicted.
func (s *storm) ail() {
	ailment := pick[Ailment](s.rand,
		(*Host).ReadOnlyDisk, (*Host).FullDisk, (*Host).HungDisk, (*Host).SlowDisk, (*Host).WrongAddress, (*Host).SlowLink, (*Host).Flap)
	defer ailment(s.anyTarget())()
	sched.Sleep(s.ctx, s.main, spread(s.rand, time.Second, time.Minute))
	s.note("ailment cured")
}
