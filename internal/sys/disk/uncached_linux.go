package disk

import (
	"io"
	"io/fs"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// alignBytes divides the offset, the length and the address of a direct read.
	alignBytes = 4096
	// directBytes is the most that one direct read asks for. It covers a MiB that starts anywhere.
	directBytes = 1<<20 + alignBytes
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
	err := f.call(func(fd int) error {
		_, err := unix.FcntlInt(uintptr(fd), unix.F_SETFL, unix.O_DIRECT)
		return err
	})
	if err != nil {
		return f // a file system in memory has nothing beneath its cache
	}
	return directFile{File: f, os: f}
}

// directFile has only the methods of File, so that no other way of reading gets past its alignment.
type directFile struct {
	File
	os osFile
}

var directBuffers = sync.Pool{New: func() any {
	buf := make([]byte, directBytes+alignBytes)
	skip := -uintptr(unsafe.Pointer(&buf[0])) % alignBytes
	return (*[directBytes]byte)(buf[skip:])
}}

func (f directFile) ReadAt(p []byte, offset int64) (n int, err error) {
	buf := directBuffers.Get().(*[directBytes]byte)
	defer directBuffers.Put(buf)
	for n < len(p) {
		at := offset + int64(n)
		skip := int(at % alignBytes)
		size := min((skip+len(p)-n+alignBytes-1)/alignBytes*alignBytes, directBytes)
		var got int
		err := f.os.call(func(fd int) (err error) {
			got, err = unix.Pread(fd, buf[:size], at-int64(skip))
			return err
		})
		if err != nil {
			return n, &fs.PathError{Op: "read", Path: f.os.Name(), Err: err}
		}
		if got <= skip {
			return n, io.EOF
		}
		n += copy(p[n:], buf[skip:got])
	}
	return n, nil
}
