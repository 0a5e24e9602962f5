package disk

import (
	"errors"
	"io"
	"io/fs"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxAlignBytes is the largest sector that Linux allows.
	maxAlignBytes = 64 << 10
	// directBytes is the most that one direct read asks for. It covers a MiB that starts anywhere.
	directBytes = 1<<20 + maxAlignBytes
)

// Uncached returns f for reading what is on the disk itself. The page cache may have good bytes
// above rotten ones, and is neither consulted nor disturbed. Only the result may be used from then on.
func Uncached(f File) File {
	if f, ok := f.(interface{ Uncached() File }); ok {
		return f.Uncached()
	}
	return f
}

func (f osFile) Uncached() File {
	align := pageBytes
	err := f.call(func(fd int) error {
		var st unix.Statx_t
		if unix.Statx(fd, "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &st) == nil {
			align = min(max(align, int(st.Dio_offset_align)), maxAlignBytes)
		}
		_, err := unix.FcntlInt(uintptr(fd), unix.F_SETFL, unix.O_DIRECT)
		return err
	})
	if err != nil {
		return f // a file system in memory has nothing beneath its cache
	}
	return directFile{File: f, os: f, align: align}
}

// directFile has only the methods of File, so that no other way of reading gets past its alignment.
type directFile struct {
	File
	os osFile
	// align divides the offset and the length of a direct read.
	align int
}

var directBuffers = sync.Pool{New: func() any {
	buf := make([]byte, directBytes+maxAlignBytes)
	skip := -uintptr(unsafe.Pointer(&buf[0])) % maxAlignBytes
	return (*[directBytes]byte)(buf[skip:])
}}

func (f directFile) ReadAt(p []byte, offset int64) (n int, err error) {
	buf := directBuffers.Get().(*[directBytes]byte)
	defer directBuffers.Put(buf)
	for n < len(p) {
		at := offset + int64(n)
		skip := int(at % int64(f.align))
		size := min((skip+len(p)-n+f.align-1)/f.align*f.align, directBytes)
		var got int
		err := f.os.call(func(fd int) (err error) {
			got, err = unix.Pread(fd, buf[:size], at-int64(skip))
			return err
		})
		if errors.Is(err, unix.EINVAL) { // the file system took the flag, but does not take this read
			return f.os.readEvicted(p, offset)
		} else if err != nil {
			return n, &fs.PathError{Op: "read", Path: f.os.Name(), Err: err}
		}
		if got <= skip {
			return n, io.EOF
		}
		n += copy(p[n:], buf[skip:got])
	}
	return n, nil
}

// readEvicted reads from the disk through the page cache, by emptying that first.
func (f osFile) readEvicted(p []byte, offset int64) (int, error) {
	if err := f.call(func(fd int) error {
		_, err := unix.FcntlInt(uintptr(fd), unix.F_SETFL, 0)
		return err
	}); err != nil {
		return 0, &fs.PathError{Op: "read", Path: f.Name(), Err: err}
	}
	f.Evict()
	return f.ReadAt(p, offset)
}
