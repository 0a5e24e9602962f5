package sim

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/lab/sim/simdisk"
	"github.com/corvane-telemetry/stemma/internal/storage/owner"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// This file has the faults that destroy what was durable. Each tells the ledger
// which copies it may have taken, so that the checks excuse those and no others.

// hostSet has a bit for each host, by its number.
type hostSet uint64

func (h *Host) bit() hostSet { return 1 << h.number }

func (s hostSet) len() int { return bits.OnesCount64(uint64(s)) }

func setOf(hosts []*Host) (set hostSet) {
	for _, h := range hosts {
		set |= h.bit()
	}
	return set
}

// harm is what has been destroyed since the cluster last converged.
type harm struct {
	// struck is the hosts that lost something, and forgetful those that lost more than parts.
	struck, forgetful hostSet
	// unreliable is the hosts that may lose later rows too: their log or index is damaged, or they have a twin.
	unreliable hostSet
	// failing is the hosts whose disks have given errors, so that a write may be on one although its commit failed.
	failing hostSet
	// controlLost says that control has lost data, and unchecked is the hosts that started before it had their counts again.
	controlLost bool
	unchecked   hostSet
	// unsealed is the hosts that were unproven for want of a seal while another had lost its memory.
	unsealed hostSet
	// putBack says that some host's disk was put back to an old copy.
	putBack bool
	// lostDisks has what was on disks when they were wiped or rolled back.
	lostDisks []*simdisk.Disk
	// wiped has, by number, when each host was wiped, unless it has been struck since.
	wiped map[int]time.Duration
	// destroyed has the machines that were taken out of the cluster.
	destroyed []*Host
	// forgotten says that an operator has declared a node gone.
	forgotten bool
	// parts has the names of the part files that were damaged or deleted while perhaps not listed, by node.
	parts map[quorum.NodeID]map[string]bool
}

// notePart records that a file in h's bucket was damaged or deleted, unless
// the node lists it already, so that any scrub will see it.
func (h *Host) notePart(name string) {
	if h.Serving() && slices.ContainsFunc(h.Node.Store.Parts(), func(p store.PartStatus) bool { return p.File == name }) {
		return
	}
	harm := &h.cluster.harm
	if harm.parts == nil {
		harm.parts = map[quorum.NodeID]map[string]bool{}
	}
	if harm.parts[h.ID] == nil {
		harm.parts[h.ID] = map[string]bool{}
	}
	harm.parts[h.ID][name] = true
}

// strike records that h may have lost the rows that hit selects. A row that is
// then on no host whose copy is unharmed, after two were struck, is destroyed.
func (h *Host) strike(hit func(*Row) bool) {
	c := h.cluster
	c.harm.struck |= h.bit()
	h.readings.struck = c.World.Elapsed()
	delete(c.harm.wiped, h.number)
	var endangered []*Row
	for _, r := range c.ledger.rows {
		if hit(r) {
			if r.struck |= h.bit(); r.struck.len() >= 2 && !r.destroyed {
				endangered = append(endangered, r)
			}
		}
	}
	if len(endangered) > 0 {
		copies := c.auditWith(auditor{listedOnly: true})
		for _, r := range endangered {
			r.destroyed = copies[r]&^r.struck == 0
		}
	}
}

func (h *Host) strikeAll() {
	h.cluster.harm.forgetful |= h.bit()
	h.strike(func(*Row) bool { return true })
}

// Wipe kills the node and empties its disk. The seal stays.
func (h *Host) Wipe() {
	h.cluster.note("wipe", h)
	h.Process.Kill()
	h.keepDisk()
	h.Disk.Wipe()
	h.strikeAll()
	if h.cluster.harm.wiped == nil {
		h.cluster.harm.wiped = map[int]time.Duration{}
	}
	h.cluster.harm.wiped[h.number] = h.cluster.World.Elapsed()
}

// RollBack kills the node and puts back an earlier image of its disk. The seal stays.
func (h *Host) RollBack(image *simdisk.Disk) {
	h.cluster.note("rollback", h)
	h.Process.Kill()
	h.keepDisk()
	h.Disk.Restore(image)
	h.cluster.harm.putBack = true
	h.strikeAll()
}

// Replace freezes the machine and moves the node's id to an empty one at a new
// address, which it does not start. It returns the old machine, which may wake.
func (h *Host) Replace() (twin *Host) {
	c := h.cluster
	c.note("replace a frozen machine", h)
	h.Process.Pause()
	twin = new(*h)
	c.twins = append(c.twins, twin)
	h.install(fmt.Sprintf("%s.%d", h.ID, c.Stats.Events["replace a frozen machine"]))
	// If it was frozen before it registered, the old machine will take the id back for a while.
	c.harm.unreliable |= h.bit()
	h.strikeAll()
	return twin
}

// Scrap switches off a machine that was replaced, and throws its disk away.
func (h *Host) Scrap() {
	h.cluster.note("old machine scrapped", h)
	h.Process.Kill()
	h.scrapped = true
	h.strikeAll()
}

// Destroy takes the machine out of the cluster for good, with its disk. Control does not know until it is told.
func (h *Host) Destroy() {
	c := h.cluster
	h.Wipe()
	c.harm.destroyed = append(c.harm.destroyed, h)
	c.Hosts = slices.DeleteFunc(slices.Clone(c.Hosts), func(other *Host) bool { return other == h })
}

// RotData flips a bit in a file of the data directory: the index or a segment of the log.
func (h *Host) RotData(name string, offset int64) {
	c := h.cluster
	c.note("rot in the index or log", h, name, offset)
	h.Disk.Flip(DataDir, name, offset)
	c.harm.unreliable |= h.bit()
	h.strikeAll()
}

// PartFile is a part in a host's bucket.
type PartFile struct {
	*part.Footer
	Name string
	host *Host
	// file is Name or a pack, and has the part from offset on.
	file   string
	offset int64
}

// Parts returns the parts in the host's bucket whose footers can be read, by name.
func (h *Host) Parts() (files []PartFile) {
	for _, e := range objectsOn(h.Disk) {
		if _, _, ok := part.ParseName(e.Name); !ok {
			continue
		}
		if r, err := part.Open(e.Name, bytes.NewReader(h.Disk.Bytes(BucketDir, e.file)[e.offset:]), e.Size, nil); err == nil {
			files = append(files, PartFile{r.Footer(), e.Name, h, e.file, e.offset})
		}
	}
	return files
}

// RotBlock flips a bit in one block.
func (f PartFile) RotBlock(i int) {
	b, c := f.Blocks[i], f.host.cluster
	c.note("rot in a block", f.host, f.Name, b.Keys)
	f.host.Disk.Flip(BucketDir, f.file, f.offset+b.Offset+c.rand.Int64N(b.Size))
	f.host.notePart(f.Name)
	f.host.strike(func(r *Row) bool { return r.day() == f.Day && b.Keys.Contains(r.series.Key) })
}

// RotFooter flips a bit in the footer.
func (f PartFile) RotFooter() {
	c, blocks := f.host.cluster, part.Bytes(f.Blocks)
	c.note("rot in a footer", f.host, f.Name)
	f.host.Disk.Flip(BucketDir, f.file, f.offset+blocks+c.rand.Int64N(f.Size-blocks))
	f.strike()
}

// Truncate cuts the file short.
func (f PartFile) Truncate() {
	c, disk := f.host.cluster, f.host.Disk
	c.note("part truncated", f.host, f.Name)
	f.strikeFile()
	disk.Put(BucketDir, f.file, disk.Bytes(BucketDir, f.file)[:f.offset+c.rand.Int64N(f.Size)])
}

// Delete removes the file.
func (f PartFile) Delete() {
	f.host.cluster.note("part deleted", f.host, f.Name)
	f.strikeFile()
	f.host.Disk.Delete(BucketDir, f.file)
}

func (f PartFile) strike() {
	f.host.notePart(f.Name)
	f.host.strike(func(r *Row) bool { return r.day() == f.Day && f.Keys.Contains(r.series.Key) })
}

// DeleteParts empties the host's bucket.
func (h *Host) DeleteParts() {
	h.cluster.note("bucket emptied", h)
	for _, e := range objectsOn(h.Disk) {
		if h.Disk.Delete(BucketDir, e.file); e.Name != owner.BucketFile {
			h.notePart(e.Name)
		}
	}
	h.strike(func(*Row) bool { return true })
}
