package simdisk

import (
	"cmp"
	"context"
	"io"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Dir opens a directory for a process, whose runtime waits out the disk's latency.
func (d *Disk) Dir(rt sched.Runtime, name string) disk.Dir {
	d.mu.Lock()
	defer d.mu.Unlock()
	return &dirHandle{disk: d, rt: rt, mount: d.mount, name: name, dir: d.directory(name)}
}

type dirHandle struct {
	disk  *Disk
	rt    sched.Runtime
	mount int
	name  string
	dir   *directory
}

// do takes an operation through the hook and the latency, then calls apply
// under the disk's lock, telling it whether the disk fails this operation.
func (h *dirHandle) do(kind Kind, name string, apply func(fail bool) error) error {
	d := h.disk
	d.mu.Lock()
	hook, attached := d.hook, h.mount == d.mount
	var delay time.Duration
	var fail bool
	if attached {
		delay, fail = d.draw(kind)
	}
	d.mu.Unlock()

	var err error
	if attached && hook != nil {
		err = hook(Op{kind, h.name, name})
	}
	if delay > 0 {
		h.rt.Wait(context.Background(), nil, delay)
	}

	for kind.Changes() && h.hangs() {
		h.rt.Wait(context.Background(), nil, hangPoll)
	}

	d.mu.Lock()
	defer d.mu.Unlock()
	if h.mount != d.mount {
		err = ErrDetached
	}
	if err == nil && kind.Changes() && d.faults.ReadOnly {
		err = syscall.EROFS
	}
	if err == nil {
		err = apply(fail)
	}
	if err != nil {
		return &fs.PathError{Op: string(kind), Path: h.name + "/" + name, Err: err}
	}
	return nil
}

// hangPoll is how often an operation on a hung disk looks whether it may go on.
const hangPoll = 100 * time.Millisecond

func (h *dirHandle) hangs() bool {
	h.disk.mu.Lock()
	defer h.disk.mu.Unlock()
	return h.disk.faults.Hung && h.mount == h.disk.mount
}

func (d *Disk) draw(kind Kind) (delay time.Duration, fail bool) {
	longest, chance := d.faults.Latency, d.faults.ReadError
	if kind == Sync || kind == SyncDir {
		longest, chance = d.faults.SyncLatency, d.faults.SyncError
		delay = d.faults.SyncDelay
	} else if kind.Changes() {
		chance = d.faults.WriteError
	}
	if longest > 0 {
		delay += 1 + time.Duration(d.rand.Int64N(int64(longest)))
	}
	return delay, chance > 0 && d.rand.Float64() < chance
}

// whole adapts an operation that has no effect when it fails.
func whole(apply func() error) func(bool) error {
	return func(fail bool) error {
		if fail {
			return syscall.EIO
		}
		return apply()
	}
}

// onFile is do for an operation on a file that must exist.
func (h *dirHandle) onFile(kind Kind, name string, apply func(*inode)) error {
	return h.do(kind, name, whole(func() error {
		f := h.dir.names[name]
		if f == nil || h.lie(name).Missing {
			return syscall.ENOENT
		} else if f.fault() != nil {
			return f.fault()
		}
		apply(f)
		return nil
	}))
}

func (h *dirHandle) Create(name string) (file disk.File, err error) {
	err = h.do(Create, name, whole(func() error {
		f := h.dir.names[name]
		switch {
		case f == nil:
			f = &inode{}
			h.dir.change(link{to: name, file: f})
		case f.fault() != nil:
			return f.fault()
		default:
			f.change(edit{})
		}
		h.disk.open.Add(1)
		file = &fileHandle{in: h, name: name, inode: f}
		return nil
	}))
	return file, err
}

// Stamp takes no time and draws no fault, since it needs only an inode that listing the directory has cached.
func (h *dirHandle) Stamp(name string) (disk.Stamp, error) {
	h.disk.mu.Lock()
	defer h.disk.mu.Unlock()
	f := h.dir.names[name]
	if f == nil {
		return disk.Stamp{Mount: h.disk.stamp.Mount}, nil
	}
	return h.disk.stamp, f.fault()
}

func (h *dirHandle) Open(name string) (file disk.File, err error) {
	err = h.onFile(Open, name, func(f *inode) {
		h.disk.open.Add(1)
		file = &fileHandle{in: h, name: name, inode: f}
	})
	return file, err
}

func (h *dirHandle) Rename(from, to string) error {
	var spoiled error
	err := h.onFile(Rename, from, func(f *inode) {
		if old := h.dir.names[to]; old != nil && old.fault() != nil {
			spoiled = &fs.PathError{Op: string(Rename), Path: h.name + "/" + to, Err: old.fault()}
			return
		}
		h.dir.change(link{from, to, f})
	})
	return cmp.Or(err, spoiled)
}

func (h *dirHandle) Remove(name string) error {
	return h.onFile(Remove, name, func(*inode) { h.dir.change(link{from: name}) })
}

func (h *dirHandle) List() (entries []disk.Entry, err error) {
	err = h.do(List, "", whole(func() error {
		entries = slices.DeleteFunc(h.dir.list(), func(e disk.Entry) bool { return h.lie(e.Name).Missing })
		for i, e := range entries {
			entries[i].Size = h.lie(e.Name).size(e.Size)
			if err := h.dir.names[e.Name].fault(); err != nil {
				entries[i] = disk.Entry{Name: e.Name, Err: &fs.PathError{Op: "stat", Path: h.name + "/" + e.Name, Err: err}}
			}
		}
		return nil
	}))
	return entries, err
}

func (h *dirHandle) Sync() error {
	h.disk.mu.Lock()
	end := h.dir.dirty.end()
	h.disk.mu.Unlock()
	return h.do(SyncDir, "", whole(func() error {
		for _, l := range h.dir.dirty.settle(end) {
			l.apply(h.dir.synced)
		}
		return nil
	}))
}

func (h *dirHandle) Space() (free, total int64, err error) {
	h.disk.mu.Lock()
	defer h.disk.mu.Unlock()
	total = cmp.Or(h.disk.faults.Capacity, defaultCapacity)
	return max(total-h.disk.used(), 0), total, nil
}

type fileHandle struct {
	in     *dirHandle
	name   string
	inode  *inode
	closed bool
	// uncached reads go to the platter.
	uncached bool
}

// Uncached is for disk.Uncached.
func (h *fileHandle) Uncached() disk.File {
	h.uncached = true
	return h
}

func (h *fileHandle) do(kind Kind, apply func(fail bool) error) error {
	h.in.disk.mu.Lock()
	closed := h.closed // as in package os, a call that has begun survives Close
	h.in.disk.mu.Unlock()
	if closed {
		return fs.ErrClosed
	}
	return h.in.do(kind, h.name, apply)
}

func (h *fileHandle) ReadAt(p []byte, offset int64) (n int, err error) {
	err = h.do(Read, whole(func() error {
		if offset < 0 {
			return syscall.EINVAL
		}
		data := h.inode.cached
		if h.uncached {
			data = h.inode.onPlatter()
		}
		n = h.lie().read(p, data, offset)
		return nil
	}))
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}

func (h *fileHandle) WriteAt(p []byte, offset int64) (n int, err error) {
	d := h.in.disk
	err = h.do(Write, func(fail bool) (err error) {
		n = len(p)
		if fail {
			n, err = d.rand.IntN(n+1), syscall.EIO
		}
		if d.faults.Capacity > 0 {
			room := int64(len(h.inode.cached)) + max(d.faults.Capacity-d.used(), 0) - offset
			if int64(n) > room {
				n, err = int(max(room, 0)), syscall.ENOSPC
			}
		}
		if n > 0 {
			h.inode.change(edit{offset, slices.Clone(p[:n])})
		}
		return err
	})
	return n, err
}

func (h *fileHandle) Truncate(size int64) error {
	return h.do(Truncate, whole(func() error {
		h.inode.change(edit{offset: size})
		return nil
	}))
}

func (h *fileHandle) Sync() error {
	d, f := h.in.disk, h.inode
	d.mu.Lock()
	end := f.dirty.end()
	d.mu.Unlock()
	return h.do(Sync, func(fail bool) error {
		edits := f.dirty.settle(end)
		if fail {
			f.synced = tear(d.rand, f.synced, edits)
			return syscall.EIO
		}
		for _, e := range edits {
			f.synced = e.apply(f.synced)
		}
		return nil
	})
}

func (h *fileHandle) Size() (int64, error) {
	h.in.disk.mu.Lock()
	defer h.in.disk.mu.Unlock()
	return h.lie().size(int64(len(h.inode.cached))), nil
}

func (h *fileHandle) Close() error {
	h.in.disk.mu.Lock()
	defer h.in.disk.mu.Unlock()
	if h.closed {
		return fs.ErrClosed
	}
	h.closed = true
	h.in.disk.open.Add(-1)
	return nil
}
