package simdisk

import "slices"

// FlipAbove inverts one bit of a byte in the cache alone, as bad memory would.
func (d *Disk) FlipAbove(dir, name string, offset int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if f := d.directory(dir).names[name]; f != nil && offset < int64(len(f.cached)) {
		f.cached[offset] ^= 1 << d.rand.IntN(8)
	}
}

// Evict is for disk.Evicter. A file with changes that are not synced stays in the cache.
func (h *fileHandle) Evict() {
	h.in.disk.mu.Lock()
	defer h.in.disk.mu.Unlock()
	if f := h.inode; len(f.dirty.changes) == 0 {
		f.setCached(slices.Clone(f.synced))
	}
}
