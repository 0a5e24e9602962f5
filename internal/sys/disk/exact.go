package disk

import "io"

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
