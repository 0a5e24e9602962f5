package index

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// FileName is the index's name in a node's directory.
	FileName = "index"
	// UnreadName is where an index that could not be read is kept, once another has taken its place.
	UnreadName = "index.unread"
	// Magic opens the index.
	Magic = wal.IndexMagic

	// A checkpoint is due once the edits after the last one pass both
	// minTailBytes and 1/tailShare of its size.
	minTailBytes = 256 << 10
	tailShare    = 4
	// Bulk edits may make the tail this much longer. Most only add parts, of which a checkpoint drops nothing.
	addedTailBytes = 32 << 20
)

// File is the index on disk. It is not safe for concurrent use.
type File struct {
	dir disk.Dir
	rt  sched.Runtime

	found  *wal.Contents // intact, and not yet written to by this process
	writer *wal.Writer   // nil if the file cannot be trusted
	base   int64         // the size of the checkpoint
	// inherited is the size of the edits that earlier processes wrote after it.
	inherited int64
	unread    bool   // the file may be intact, and must not be overwritten
	spare     int    // the number of its spare name, if it has one
	format    uint32 // the version that is written
	// backlog is set while a checkpoint is due that is too large for Commit to write.
	backlog *backlog
}

// Loaded is what Load could read.
type Loaded struct {
	Edits []*Edit
	// Version is the cluster version that the file records, or 0.
	Version compat.Version
	// Missing means that there is no index, and Damaged that edits are lost.
	Missing, Damaged bool
	// Unreadable is set if the damage is an error of the disk, which may pass.
	Unreadable error
}

// Load reads the index without writing to it. entries is the listing of dir.
func Load(dir disk.Dir, entries []disk.Entry, rt sched.Runtime, workers int) (*File, Loaded, error) {
	f := &File{dir: dir, rt: rt, format: formatAt(compat.Unheard), spare: disk.LastSpare(entries, FileName)}
	found, err := wal.Scanner{Magic: Magic, Runtime: rt, Workers: workers}.Open(dir, f.name(), 0)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return f, Loaded{Missing: true}, nil
	case disk.BadInode(err):
		return f, Loaded{Damaged: true}, nil
	case errors.Is(err, wal.ErrUnreadable):
		f.unread = true
		return f, Loaded{Damaged: true, Unreadable: err}, nil
	case err != nil:
		return nil, Loaded{}, fmt.Errorf("read index: %w", err)
	case found.Unreadable != nil && !disk.Unreadable(found.Unreadable): // a shortage says nothing of the file
		_ = found.Close() // only read
		return nil, Loaded{}, fmt.Errorf("read index: %w", found.Unreadable)
	}
	edits := make([]*Edit, len(found.Records))
	err = sched.Each(rt, len(edits), workers, func(i int) error {
		e, err := Decode(found.Records[i].Head)
		if err == nil {
			edits[i] = e
		}
		return err
	})
	loaded := Loaded{
		Edits:   slices.DeleteFunc(edits, func(e *Edit) bool { return e == nil }),
		Damaged: err != nil || len(found.Damage) > 0, Unreadable: found.Unreadable, Version: versionOf(found.Version),
	}
	f.Raise(loaded.Version)
	found.Records, f.unread = nil, found.Unreadable != nil
	if f.found, f.base = found, found.Base; loaded.Damaged {
		f.Close()
	}
	return f, loaded, nil
}

// Secure makes durable what Load read of an intact index, and changes no byte.
func (f *File) Secure() error {
	if f.found == nil {
		return nil
	}
	return f.found.Secure()
}

// Commit makes the edits durable. If the file is missing, untrusted, outdated or long, it
// starts a new one from checkpoint, which must return the state before the edits.
// If the file is only long, and the checkpoint large, that is left to WriteCheckpoint.
//
// After an error the edits may or may not be found by a start, until the next
// Commit succeeds.
func (f *File) Commit(edits []*Edit, checkpoint func() []*Edit) error {
	if f.found != nil && f.found.Outdated {
		f.Close() // the release that wrote it must not take it for its own any more
	}
	if f.found != nil {
		if w, err := f.found.Resume(); err == nil {
			f.found, f.writer, f.inherited = nil, w, w.Size()-f.base
		} else {
			f.Close()
		}
	}
	if f.writer != nil && f.writer.Raise(Magic, f.format) != nil {
		f.Close()
	}
	tail := max(minTailBytes, f.base/tailShare)
	if !slices.ContainsFunc(edits, func(e *Edit) bool { return !e.Bulk }) {
		tail += addedTailBytes
	} else { // or a start would wait for a checkpoint that was put off, and so would its heal
		tail += min(f.inherited, addedTailBytes)
	}
	records := encodeAll(edits)
	if f.writer == nil {
		return f.replace(append(encodeAll(checkpoint()), records...))
	}
	if f.writer.Size() > f.base+tail && f.backlog == nil {
		if state := encodeAll(checkpoint()); !isBurst(state) {
			f.backlog = &backlog{state}
		} else if err := f.replace(append(state, records...)); f.writer == nil || err == nil {
			return err
		} else { // the disk may have room for the edits, though it has none for a checkpoint
			f.base = f.writer.Size()
		}
	}
	return f.append(records)
}

func (f *File) append(records [][]byte) error {
	for _, record := range records {
		if _, err := f.writer.Add(record, nil); err != nil {
			f.Close()
			return err
		}
	}
	err := f.writer.Commit()
	if f.writer.Broken() {
		f.Close()
	}
	if err == nil && f.backlog != nil {
		f.backlog.records = append(f.backlog.records, records...)
	}
	return err
}

func (f *File) replace(records [][]byte) error {
	return f.adopt(wal.CreateAt(replacing{f.dir, f}, FileName, Magic, f.format, f.rt.Uint64(), records...))
}

// Size returns the bytes in the file, once a Commit has succeeded.
func (f *File) Size() int64 {
	if f.writer == nil {
		return f.base
	}
	return f.writer.Size()
}

// Verify reads the file again. If it is damaged or gone, the next Commit replaces it.
func (f *File) Verify() (intact bool, err error) {
	if f.writer == nil {
		return false, nil
	}
	intact, err = wal.Scanner{Magic: Magic, Runtime: f.rt}.Verify(f.dir, f.name(), f.writer.Durable())
	if err == nil && !intact {
		f.Close()
	}
	return intact, err
}

// Close gives up the open file. A later Commit starts a new one.
func (f *File) Close() {
	if f.found != nil {
		_ = f.found.Close() // only read
	}
	if f.writer != nil {
		_ = f.writer.Close() // whatever counts has been synced
	}
	f.found, f.writer, f.backlog, f.inherited = nil, nil, nil, 0
}

// MarshalJSON prints the claims themselves.
func (c *Claims) MarshalJSON() ([]byte, error) {
	claims, err := c.Decode()
	if err != nil {
		return nil, err
	}
	return json.Marshal(claims)
}

// Dump prints an index, one edit a line, as JSON.
func Dump(w io.Writer, file disk.File) error {
	return wal.Dump(w, file, Magic, func(_ *wal.Reader, r wal.Record) string {
		e, err := Decode(r.Head)
		if err != nil {
			return err.Error()
		}
		text, err := json.Marshal(e)
		if err != nil {
			return err.Error()
		}
		return string(text)
	})
}

// replacing is the directory as one who replaces the index sees it.
type replacing struct {
	disk.Dir
	file *File
}

// Rename puts a new index in the place of the old. An unread one is moved aside at the last moment, so that
// the directory is hardly ever without one. One whose inode is corrupt cannot be moved or replaced, so the new one takes the next name.
func (d replacing) Rename(from, _ string) error {
	f := d.file
	if f.unread {
		if err := d.Dir.Rename(f.name(), UnreadName); err != nil && !errors.Is(err, fs.ErrNotExist) && !disk.BadInode(err) {
			return err
		}
		f.unread = false
	}
	err := d.Dir.Rename(from, f.name())
	if disk.BadInode(err) && disk.HasBadInode(d.Dir, f.name()) {
		f.spare++
		err = d.Dir.Rename(from, f.name())
	}
	return err
}

func (f *File) name() string { return disk.SpareName(FileName, f.spare) }

// The format's version in the file's header is the node's record of the cluster version.
// It keeps a release that does not support that out of the whole directory.

func formatAt(v compat.Version) uint32 {
	switch {
	case v >= compat.V9:
		return wal.IndexFormatV9
	case v == compat.V8:
		return wal.IndexFormatV8
	case v == compat.V7:
		return wal.IndexFormatV7
	}
	return wal.IndexFormatUnheard
}

func versionOf(format uint32) compat.Version {
	switch format {
	case wal.IndexFormatV9:
		return compat.V9
	case wal.IndexFormatV8:
		return compat.V8
	case wal.IndexFormatV7:
		return compat.V7
	}
	return compat.Unheard
}

// Raise has the file say that the cluster is at version v, before any edit of a later Commit is in it.
func (f *File) Raise(v compat.Version) { f.format = max(f.format, formatAt(v)) }
