package sim

import (
	"context"
	"sync"
	"syscall"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
)

// RotBeneath flips a bit in one block on the platter, while the page cache keeps the good bytes.
func (f PartFile) RotBeneath(i int) {
	b, c := f.Blocks[i], f.host.cluster
	c.note("rot beneath the cache", f.host, f.Name, b.Keys)
	f.host.Disk.FlipBeneath(BucketDir, f.file, f.offset+b.Offset+c.rand.Int64N(b.Size))
	f.host.notePart(f.Name)
	f.host.strike(func(r *Row) bool { return r.day() == f.Day && b.Keys.Contains(r.series.Key) })
}

// SpoilInode has every look-up of the file fail with err, until mend is called.
func (f PartFile) SpoilInode(err error) (mend func()) {
	f.host.cluster.note("bad inode", f.host, f.Name, err)
	f.strikeFile()
	return f.host.Disk.SpoilInode(BucketDir, f.file, err)
}

// FillDisk has another program take all the room that the disk has, and all that was freed since it last did.
func (h *Host) FillDisk() {
	c := h.cluster
	c.note("disk filled", h)
	c.harm.failing |= h.bit()
	faults := c.Disk
	faults.Capacity = h.Disk.Used()
	h.Disk.SetFaults(faults)
}

// RunOutOfDescriptors has the node open no file, until mend is called.
func (h *Host) RunOutOfDescriptors() (mend func()) {
	disk := h.Disk
	h.cluster.note("no descriptors", h)
	h.cluster.harm.failing |= h.bit()
	disk.SetHook(func(op simdisk.Op) error {
		if op.Kind == simdisk.Open || op.Kind == simdisk.Create || op.Kind == simdisk.List {
			return syscall.EMFILE
		}
		return nil
	})
	return func() { disk.SetHook(nil) }
}

// hiddenHarm damages a part in a way that a reader who has it open, or cached, does not see.
func (s *storm) hiddenHarm() {
	parts := pick(s.rand, s.victims...).Parts()
	if len(parts) == 0 {
		return
	}
	f := pick(s.rand, parts...)
	if s.World.Chance(0.5) {
		f.RotBeneath(s.rand.IntN(len(f.Blocks)))
		return
	}
	defer f.SpoilInode(pick(s.rand, syscall.EBADMSG, syscall.EUCLEAN))()
	s.linger()
}

func (s *storm) noDescriptors() {
	s.hold(s.targets(), func(h *Host) {
		defer h.RunOutOfDescriptors()()
		s.linger()
	})
}

// fullStart has a node start on a full disk.
func (s *storm) fullStart() {
	s.hold(s.targets(), func(h *Host) {
		s.anyCrash(h)()
		h.FillDisk()
		h.Start()
		s.linger()
		h.Disk.SetFaults(s.Disk)
	})
}

// HangCalls has the selected calls to the host's disk wait for the cure.
func (h *Host) HangCalls(selected func(simdisk.Op) bool) (cure func()) {
	c, cured := h.cluster, make(chan struct{})
	c.note("calls to the disk hang", h)
	c.harm.failing |= h.bit()
	h.Disk.SetHook(func(op simdisk.Op) error {
		for selected(op) && h.Running() {
			if h.Process.Wait(context.Background(), cured, pollEvery) {
				break
			}
		}
		return nil
	})
	return sync.OnceFunc(func() { close(cured) })
}
