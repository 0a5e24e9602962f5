package disk

import "golang.org/x/sys/unix"

// Evict drops what the page cache has of a synced file, so that the next reads come from the disk.
func (f osFile) Evict() {
	_ = f.call(func(fd int) error { return unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED) }) // only advice
}

// Evicter is a file that is read through a cache.
type Evicter interface{ Evict() }
