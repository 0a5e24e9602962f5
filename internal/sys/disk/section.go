package disk

import (
	"io"
	"io/fs"
)

// Section returns some bytes of f as a file of their own, which may only be read. Closing it closes f.
func Section(f File, offset, size int64) File { return section{f, offset, size} }

type section struct {
	whole        File
	offset, size int64
}

func (s section) ReadAt(p []byte, offset int64) (int, error) {
	return io.NewSectionReader(s.whole, s.offset, s.size).ReadAt(p, offset)
}

func (s section) ReadExactly(p []byte, offset int64) (int, error) {
	return io.NewSectionReader(Exact(s.whole), s.offset, s.size).ReadAt(p, offset)
}

func (s section) Evict() {
	if f, ok := s.whole.(Evicter); ok {
		f.Evict()
	}
}

func (s section) Uncached() File                   { return section{Uncached(s.whole), s.offset, s.size} }
func (s section) Size() (int64, error)             { return s.size, nil }
func (s section) Close() error                     { return s.whole.Close() }
func (s section) Sync() error                      { return s.whole.Sync() }
func (section) WriteAt([]byte, int64) (int, error) { return 0, fs.ErrPermission }
func (section) Truncate(int64) error               { return fs.ErrPermission }

// Exact returns a file to read without the kernel's reading ahead, if it has any.
func Exact(file io.ReaderAt) io.ReaderAt {
	if f, ok := file.(exactReader); ok {
		return exactly{f}
	}
	return file
}

// exactReader is a file whose ordinary reads may take more from the disk than they ask for.
type exactReader interface {
	ReadExactly(p []byte, offset int64) (int, error)
}

type exactly struct{ file exactReader }

func (e exactly) ReadAt(p []byte, offset int64) (int, error) { return e.file.ReadExactly(p, offset) }
