package sim

import (
	"slices"
	"strings"
	"syscall"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Read errors that pass destroy nothing, so the ledger excuses no copy for them. The audit reads the
// disks' bytes whether or not their nodes can, and so fails if a node deletes a copy that it could not read.

// The kinds of file, by how their names end. AnyFile is all of them.
var (
	PartFiles = []string{part.Suffix, pack.Suffix}
	LogFiles  = []string{".log"}
	AnyFile   = []string{""}

	fileKinds = [][]string{PartFiles, PartFiles, LogFiles, LogFiles, AnyFile, {index.FileName}, {".owner"}, {labelfile.Suffix}}
)

// FailReads has one kind of operation on the files whose names end in any of the suffixes fail, until mend is called.
func (h *Host) FailReads(kind simdisk.Kind, suffixes []string) (mend func()) {
	disk := h.Disk
	h.cluster.note("read errors", h, kind, suffixes)
	h.cluster.harm.failing |= h.bit()
	disk.SetHook(func(op simdisk.Op) error {
		if op.Kind == kind && slices.ContainsFunc(suffixes, func(suffix string) bool { return strings.HasSuffix(op.Name, suffix) }) {
			return syscall.EIO
		}
		return nil
	})
	return func() { disk.SetHook(nil) }
}

func (s *storm) failReads(h *Host) (mend func()) {
	return h.FailReads(pick(s.rand, simdisk.Read, simdisk.Read, simdisk.Open), pick(s.rand, fileKinds...))
}

// readErrors strikes a node that runs, and which may be scrubbed or drained meanwhile.
func (s *storm) readErrors() {
	drains := sched.NewGroup(s.main)
	defer drains.Wait()
	s.hold(s.targets(), func(h *Host) {
		if !h.Serving() {
			return
		}
		defer s.failReads(h)()
		if s.World.Chance(0.5) {
			_ = h.Scrub() // it may well fail
		}
		s.perhapsDrain(drains, h)
		s.linger()
	})
}

// unreadableStart strikes one that starts. If it gives up on its log, it is forgetful.
func (s *storm) unreadableStart() {
	drains := sched.NewGroup(s.main)
	defer drains.Wait()
	s.hold(s.victims, func(h *Host) {
		s.anyCrash(h)()
		defer s.failReads(h)()
		s.harm.forgetful |= h.bit()
		h.Start()
		s.perhapsDrain(drains, h)
		s.linger()
		s.linger()
	})
}

// perhapsDrain uses a task of its own, since control may not answer until the errors have passed.
func (s *storm) perhapsDrain(drains *sched.Group, h *Host) {
	if s.World.Chance(0.5) {
		drains.Go(func() {
			_ = s.Drain(h.ID, false) // refused if too few nodes would be left
			s.linger()
			_ = s.Drain(h.ID, true)
		})
	}
}
