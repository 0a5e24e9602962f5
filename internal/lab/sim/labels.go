package sim

import (
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// This file has the faults of label files. Those are derived from parts, so no check excuses anything for them.

// isLabelFile is true of a draft too.
func isLabelFile(e disk.Entry) bool { return strings.Contains(e.Name, labelfile.Suffix) }

// LabelFiles returns the host's label files and their drafts, by name.
func (h *Host) LabelFiles() []disk.Entry {
	return slices.DeleteFunc(h.Disk.Files(DataDir), func(e disk.Entry) bool { return !isLabelFile(e) })
}

// HarmLabelFile flips a bit in a label file, cuts it short, deletes it, or gives it the bytes of any host's label file.
func (h *Host) HarmLabelFile(f disk.Entry) {
	c := h.cluster
	switch at, other := c.rand.Int64N(f.Size+1), pick(c.rand, c.Hosts...); c.rand.IntN(4) {
	case 0:
		c.note("label file deleted", h, f.Name)
		h.Disk.Delete(DataDir, f.Name)
	case 1:
		c.note("label file truncated", h, f.Name, at)
		h.Disk.Put(DataDir, f.Name, h.Disk.Bytes(DataDir, f.Name)[:at])
	case 2:
		if files := other.LabelFiles(); len(files) > 0 {
			c.note("label file swapped", h, f.Name, other)
			h.Disk.Put(DataDir, f.Name, other.Disk.Bytes(DataDir, pick(c.rand, files...).Name))
		}
	default:
		c.note("rot in a label file", h, f.Name, at)
		h.Disk.Flip(DataDir, f.Name, at)
	}
}

// harmLabels damages about half of the label files of every host at once.
func (s *storm) harmLabels() {
	for _, h := range s.Hosts {
		for _, f := range h.LabelFiles() {
			if s.World.Chance(0.5) {
				h.HarmLabelFile(f)
			}
		}
	}
}
