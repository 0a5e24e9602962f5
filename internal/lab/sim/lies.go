package sim

import (
	"bytes"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
)

// MisreadLog has the disk tell a drawn lie about its last log segment, and perhaps about others, until recant is called.
// Lies destroy nothing, so the ledger excuses no copy for them.
func (h *Host) MisreadLog() (recant func()) {
	c, disk, first := h.cluster, h.Disk, true
	for _, file := range slices.Backward(disk.Files(DataDir)) {
		if name := file.Name; strings.HasSuffix(name, ".log") && (first || c.World.Chance(0.3)) {
			lie := simdisk.DrawLie(c.rand.Int64N, int64(len(bytes.TrimRight(disk.Bytes(DataDir, name), "\x00"))))
			h.Misread(name, lie)
			first = false
		}
	}
	return disk.Recant
}

// Misread has the disk lie about a file of the data directory. As with read errors, the node need not hold what it cannot read.
func (h *Host) Misread(name string, lie simdisk.Lie) {
	c := h.cluster
	c.note("misreading", h, name, lie)
	h.Disk.Tell(DataDir, name, lie)
	c.harm.forgetful, c.harm.failing = c.harm.forgetful|h.bit(), c.harm.failing|h.bit()
}

// giveUpKeptLogs deletes the log segments of which status says that only accepted losses keep them, as the manual has an operator do to let a purge end.
func (c *Cluster) giveUpKeptLogs() {
	if !c.lossAccepted() {
		return
	}
	for _, n := range c.Status(c.Hosts[0]).Nodes {
		for _, name := range n.Unread {
			if h := c.Host(n.ID); h != nil && n.UnreadAccepted && strings.HasSuffix(name, ".log") && h.Disk.Bytes(DataDir, name) != nil {
				c.note("kept log deleted", h, name)
				h.Disk.Delete(DataDir, name)
			}
		}
	}
}
