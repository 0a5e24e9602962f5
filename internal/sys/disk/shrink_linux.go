package disk

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A large file's blocks are freed shrinkBytes at a time. What is left after shrinkTime goes at once.
const shrinkBytes, shrinkTime = 4 << 20, time.Second

// FreeInSteps calls remove, which deletes a file and closes it, and then frees the file's blocks a few at a time.
// A file system that discards them would otherwise do so in one request, and commits would wait for all of it.
func FreeInSteps(dir Dir, name string, remove func() error) error {
	d, ok := dir.(osDir)
	if !ok {
		return remove()
	}
	var f *os.File
	open := func() { f, _ = os.OpenFile(d.path(name), os.O_WRONLY, 0) } // if it fails, the blocks go at once
	if osCalls.await("open", d.path(name), open, func() { _ = f.Close() }) != nil || f == nil {
		return remove()
	}
	defer f.Close()
	if err := remove(); err != nil {
		return err
	}
	size := osFile{f}.sizeIfUnreachable()
	if size <= shrinkBytes {
		return nil
	}
	if err := d.Sync(); err != nil { // or a power cut could bring back the name, with half of its bytes
		return err
	}
	for began := time.Now(); size > shrinkBytes && time.Since(began) < shrinkTime; {
		if size = (size - 1) / shrinkBytes * shrinkBytes; f.Truncate(size) != nil {
			break // closing frees the rest
		}
	}
	return nil
}

// sizeIfUnreachable returns 0 unless the file has no name left, and nobody else has it open.
func (f osFile) sizeIfUnreachable() int64 {
	var stat unix.Stat_t
	err := f.call(func(fd int) error {
		if _, err := unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_WRLCK); err != nil { // only a sole user gets it
			return err
		}
		return unix.Fstat(fd, &stat)
	})
	if err != nil || stat.Nlink > 0 {
		return 0
	}
	return stat.Size
}
