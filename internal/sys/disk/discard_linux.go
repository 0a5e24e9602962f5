package disk

import "golang.org/x/sys/unix"

// Discard gives the room of some bytes back to the disk, and reports whether the file system could.
func Discard(f File, offset, size int64) bool {
	if outer, ok := f.(impatientFile); ok {
		f = outer.File
	}
	if f, ok := f.(osFile); ok {
		const mode = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE
		return f.call(func(fd int) error { return unix.Fallocate(fd, mode, offset, size) }) == nil
	}
	return false
}
