// Package simdisk is a disk in memory that fails as real ones do. It keeps what
// has been synced apart from what is only in the page cache, so that a power
// cut can drop, tear and reorder the rest. It works under any sched.Runtime.
package simdisk

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// ErrDetached is what a Dir or File returns after Detach.
var ErrDetached = errors.New("simdisk: the process that opened this is gone")

// defaultCapacity is the size in bytes of a disk whose Faults set none.
const defaultCapacity = 1 << 40

// Faults is how badly a disk behaves. The zero value is instant and reliable.
type Faults struct {
	// Latency and SyncLatency are the longest that an operation and a sync take.
	Latency, SyncLatency time.Duration
	// The chances of EIO. A failed write may write some of its bytes. A failed
	// File.Sync leaves its bytes readable, but no later sync makes them durable.
	ReadError, WriteError, SyncError float64
	// Capacity is the size in bytes beyond which writes fail with ENOSPC.
	Capacity int64
	// SyncDelay is added to every sync.
	SyncDelay time.Duration
	// With ReadOnly every change fails with EROFS, and with Hung it waits until that is no longer set.
	ReadOnly, Hung bool
}

// Op describes an operation that is about to happen.
type Op struct {
	Kind Kind
	// Name, for an open file, is the one by which it was opened.
	Dir, Name string
}

// Kind is a kind of operation.
type Kind string

// The kinds of operation.
const (
	Create   Kind = "create"
	Open     Kind = "open"
	Rename   Kind = "rename"
	Remove   Kind = "remove"
	List     Kind = "list"
	SyncDir  Kind = "sync-dir"
	Read     Kind = "read"
	Write    Kind = "write"
	Truncate Kind = "truncate"
	Sync     Kind = "sync"
)

// Changes reports whether operations of this kind alter the disk.
func (k Kind) Changes() bool { return k != Open && k != List && k != Read }

// Disk is a set of flat directories, which exist as soon as they are named.
// It is safe for concurrent use.
type Disk struct {
	mu     sync.Mutex
	rand   *rand.Rand
	dirs   map[string]*directory
	faults Faults
	hook   func(Op) error
	lies   map[[2]string]Lie // by directory and name
	mount  int               // handles from earlier mounts are detached
	stamp  disk.Stamp        // of every file
	open   atomic.Int64
}

// New returns an empty disk whose faults are drawn from seed.
func New(seed uint64) *Disk {
	return &Disk{stamp: disk.Stamp{Mount: seed, File: 1}, rand: rand.New(rand.NewPCG(seed, 0xd15c)), dirs: map[string]*directory{}} //nolint:gosec // a run must be repeatable
}

// OpenFiles returns how many files have been opened and not closed.
func (d *Disk) OpenFiles() int64 { return d.open.Load() }

// SetFaults replaces the disk's faults.
func (d *Disk) SetFaults(f Faults) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.faults = f
}

// SetHook has hook called before each operation, with no lock held. An error
// from it fails the operation. It may block, crash the disk or kill the caller.
func (d *Disk) SetHook(hook func(Op) error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.hook = hook
}

// CrashBefore calls crash, such as d.PowerCut or d.Detach, just before the nth
// changing operation from now, counting from 1. It replaces the hook.
func (d *Disk) CrashBefore(n int, crash func()) {
	d.SetHook(func(op Op) error {
		if !op.Kind.Changes() {
			return nil
		}
		d.mu.Lock()
		n--
		due := n == 0
		d.mu.Unlock()
		if due {
			crash()
		}
		return nil
	})
}

// Detach is the death of a process: every Dir and File handed out so far stops
// working, and the page cache stays.
func (d *Disk) Detach() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.mount++
}

// PowerCut detaches, and keeps a random part of what was not synced: nothing,
// everything, a torn prefix, or any subset of sectors and of changes to names.
func (d *Disk) PowerCut() { d.replace(d, d.rand) }

// DropUnsynced is the power cut that keeps nothing but what was synced.
func (d *Disk) DropUnsynced() { d.replace(d, nil) }

// Wipe detaches and empties the disk.
func (d *Disk) Wipe() {
	d.replace(New(0), nil)
	d.Recant()
}

// Restore detaches and rolls the disk back to what is synced on image. Like a file system's own snapshot, that leaves no trace in the stamps.
func (d *Disk) Restore(image *Disk) { d.replace(image, nil) }

// Remount gives the disk the stamp of one that has been away.
func (d *Disk) Remount() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.stamp.Mount += 2
}

// Recopy gives its files the stamp of copies.
func (d *Disk) Recopy() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.stamp.File++
}

// Durable returns a new, reliable disk with only what is synced on this one.
func (d *Disk) Durable() *Disk {
	image := New(0)
	image.replace(d, nil)
	return image
}

// replace makes d hold what would survive a power cut of source. With no luck
// that is only what was synced.
func (d *Disk) replace(source *Disk, luck *rand.Rand) {
	if source != d {
		source.mu.Lock()
		defer source.mu.Unlock()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	dirs := map[string]*directory{}
	for _, name := range slices.Sorted(maps.Keys(source.dirs)) {
		dirs[name] = source.dirs[name].survivor(luck)
	}
	d.dirs = dirs
	d.mount++
}

// Files lists a directory, sorted by name, bypassing faults and the hook.
func (d *Disk) Files(dir string) []disk.Entry {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.directory(dir).list()
}

// Bytes returns a copy of a file as a process would read it, or nil if there is none.
func (d *Disk) Bytes(dir, name string) []byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	if f := d.directory(dir).names[name]; f != nil {
		return slices.Clone(f.cached)
	}
	return nil
}

// Flip inverts one bit of the byte at offset, on the platter and in the cache.
// It reports whether there was such a byte.
func (d *Disk) Flip(dir, name string, offset int64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	f := d.directory(dir).names[name]
	if f == nil || offset < 0 || offset >= int64(len(f.cached)) {
		return false
	}
	bit := byte(1) << d.rand.IntN(8)
	f.cached[offset] ^= bit
	if offset < int64(len(f.synced)) {
		f.synced[offset] ^= bit
	}
	return true
}

// FlipBeneath inverts one bit of a synced byte on the platter alone. The cache hides it until a power cut.
func (d *Disk) FlipBeneath(dir, name string, offset int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if f := d.directory(dir).names[name]; f != nil && offset < int64(len(f.synced)) {
		f.synced[offset] ^= 1 << d.rand.IntN(8)
	}
}

// SpoilInode has a file fail with err when it is opened, renamed, replaced or removed, and be listed
// with no size. Those that have it open can still read it. It lasts until mend is called.
func (d *Disk) SpoilInode(dir, name string, err error) (mend func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if f := d.directory(dir).names[name]; f != nil {
		f.spoiled = &err
	}
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		err = nil
	}
}

// Put durably sets a file's bytes, in place, behind the back of any process.
func (d *Disk) Put(dir, name string, data []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	in := d.directory(dir)
	f := in.names[name]
	if f == nil {
		f = &inode{}
		in.name(name, f)
		in.synced[name] = f
	}
	f.setCached(slices.Clone(data))
	f.synced = slices.Clone(data)
	f.dirty.settle(f.dirty.end())
}

// Delete durably removes a file behind the back of any process. Those that
// have it open can still read it.
func (d *Disk) Delete(dir, name string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	in := d.directory(dir)
	in.name(name, nil)
	delete(in.synced, name)
	in.dirty.add(link{from: name})
}

// Used returns the bytes in all files.
func (d *Disk) Used() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.used()
}

func (d *Disk) used() (bytes int64) {
	for _, dir := range d.dirs {
		bytes += dir.bytes
	}
	return bytes
}

func (d *Disk) directory(name string) *directory {
	if d.dirs[name] == nil {
		d.dirs[name] = &directory{names: map[string]*inode{}, synced: map[string]*inode{}}
	}
	return d.dirs[name]
}
