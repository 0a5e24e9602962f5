package disk

import (
	"io"
	"slices"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// pieceBytes is the most that an Impatient directory reads at once.
const pieceBytes = 1 << 20

var pieces = sync.Pool{New: func() any { return new([]byte) }}

// Impatient returns dir with a time limit on opening its files and on reading those that were opened. Nothing can
// interrupt such a call, so it is left behind. Until it returns, others on that file fail at once.
func Impatient(dir Dir, rt sched.Runtime) Dir {
	return &impatientDir{dir, newWaiter(rt)}
}

// ImpatientOfAll is Impatient for a directory whose files are also read through the handles that created them.
func ImpatientOfAll(dir Dir, rt sched.Runtime) Dir {
	return impatientOfAll{&impatientDir{dir, newWaiter(rt)}}
}

type impatientOfAll struct{ *impatientDir }

func (d impatientOfAll) Create(name string) (File, error) {
	file, err := d.Dir.Create(name)
	if err != nil {
		return nil, err
	}
	return impatientFile{file, d.impatientDir, name}, nil
}

type impatientDir struct {
	Dir
	*waiter
}

func (d *impatientDir) Open(name string) (File, error) {
	var file File
	var failure error
	err := d.await("open", name, func() { file, failure = d.Dir.Open(name) }, func() {
		if failure == nil {
			_ = file.Close() // never used
		}
	})
	if err != nil {
		return nil, err
	} else if failure != nil {
		return nil, failure
	}
	return impatientFile{file, d, name}, nil
}

type impatientFile struct {
	File
	dir  *impatientDir
	name string
}

func (f impatientFile) ReadAt(p []byte, offset int64) (int, error) { return f.read(f.File, p, offset) }

func (f impatientFile) ReadExactly(p []byte, offset int64) (int, error) {
	return f.read(Exact(f.File), p, offset)
}

// read goes through a buffer of its own, since a read that was left behind may still write to that.
func (f impatientFile) read(from io.ReaderAt, p []byte, offset int64) (n int, err error) {
	buf := pieces.Get().(*[]byte)
	*buf = slices.Grow(*buf, min(len(p), pieceBytes))
	for n < len(p) && err == nil {
		piece, at := (*buf)[:min(len(p)-n, pieceBytes)], offset+int64(n)
		var got int
		var failure error
		if err := f.dir.await("read", f.name, func() { got, failure = from.ReadAt(piece, at) }, func() {}); err != nil {
			return n, err
		}
		n, err = n+copy(p[n:], piece[:got]), failure
	}
	pieces.Put(buf)
	return n, err
}

func (f impatientFile) Uncached() File { return impatientFile{Uncached(f.File), f.dir, f.name} }

func (f impatientFile) Evict() {
	if file, ok := f.File.(Evicter); ok {
		file.Evict()
	}
}
