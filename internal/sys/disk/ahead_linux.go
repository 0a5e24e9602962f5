package disk

import "golang.org/x/sys/unix"

// ReadExactly is ReadAt without the kernel's reading ahead, which can fetch megabytes
// for one small read. Asking for the range first leaves the read nothing to miss.
func (f osFile) ReadExactly(p []byte, offset int64) (int, error) {
	f.willNeed(offset, int64(len(p)))
	return f.ReadAt(p, offset)
}

func (f osFile) willNeed(offset, size int64) {
	_ = f.call(func(fd int) error { return unix.Fadvise(fd, offset, size, unix.FADV_WILLNEED) }) // only advice
}
