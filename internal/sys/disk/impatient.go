package disk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// Patience is how long an Impatient directory waits for a file to open, or for a piece of it.
	Patience = 30 * time.Second
	// pieceBytes is the most that it reads at once.
	pieceBytes = 1 << 20
	// maxHung bounds the calls that it has left behind. Each keeps a thread.
	maxHung = 256
)

var (
	// errHung counts as Unreadable, and errAllHung does not, since it says nothing of the file.
	errHung    = fmt.Errorf("the disk has not answered for %v: %w", Patience, syscall.ETIMEDOUT)
	errAllHung = fmt.Errorf("the disk has left %d calls unanswered: %w", maxHung, syscall.EAGAIN)

	pieces = sync.Pool{New: func() any { return new([]byte) }}
)

// Hung reports whether err only means that a call to an Impatient directory has yet to return.
func Hung(err error) bool { return errors.Is(err, errHung) || errors.Is(err, errAllHung) }

// Impatient returns dir with a time limit on opening its files and on reading those that were opened. Nothing can
// interrupt such a call, so it is left behind. Until it returns, others on that file fail at once.
func Impatient(dir Dir, rt sched.Runtime) Dir {
	return &impatientDir{Dir: dir, rt: rt, hung: map[string]int{}}
}

type impatientDir struct {
	Dir
	rt sched.Runtime

	mu sync.Mutex
	// hung counts by file the calls that were left behind, and allHung is its sum.
	hung    map[string]int
	allHung int
}

// await runs call in a task of its own. If that takes too long it fails, and late is run when call has returned.
func (d *impatientDir) await(op, name string, call, late func()) (err error) {
	d.mu.Lock()
	if d.hung[name] > 0 {
		err = errHung
	} else if d.allHung >= maxHung {
		err = errAllHung
	}
	d.mu.Unlock()
	if err != nil {
		return &fs.PathError{Op: op, Path: name, Err: err}
	}
	var returned, abandoned bool // d.mu guards them
	done := sched.NewSignal()
	d.rt.Go(func() {
		call()
		d.mu.Lock()
		if returned = true; abandoned {
			d.count(name, -1)
		}
		isLate := abandoned
		d.mu.Unlock()
		if done.Notify(); isLate {
			late()
		}
	})
	// In two halves, so that a process which was frozen for all of one does not blame the disk.
	if !d.rt.Wait(context.Background(), done, Patience/2) {
		d.rt.Wait(context.Background(), done, Patience/2)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if abandoned = !returned; abandoned {
		d.count(name, 1)
		return &fs.PathError{Op: op, Path: name, Err: errHung}
	}
	return nil
}

func (d *impatientDir) count(name string, change int) {
	d.allHung += change
	if d.hung[name] += change; d.hung[name] == 0 {
		delete(d.hung, name)
	}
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
