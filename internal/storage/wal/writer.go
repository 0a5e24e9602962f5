package wal

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

const (
	// keptBufferBytes is the largest buffer that a Writer keeps between commits.
	keptBufferBytes = 4 << 20
	// MaxReserveBytes is the most that Reserve writes at once.
	MaxReserveBytes = 1 << 20
)

var zeros [MaxReserveBytes]byte

// Writer appends records to one file. It is not safe for concurrent use.
type Writer struct {
	*Reader
	header fileHeader
	// durable <= written: the file is synced up to the first and holds whole records up to the second.
	durable, written int64
	// reserved is where the zeros that follow the records end, and last the size of the last write.
	reserved, last int64
	pending        []byte
	broken         error
}

// Create durably makes a file that starts with one record for each of heads.
// It replaces any file of that name atomically.
func Create(dir disk.Dir, name string, magic Magic, salt uint64, heads ...[]byte) (*Writer, error) {
	return CreateAt(dir, name, magic, magic.version(), salt, heads...)
}

// CreateAt is Create for a kind of file of which more than one version is written.
func CreateAt(dir disk.Dir, name string, magic Magic, version uint32, salt uint64, heads ...[]byte) (*Writer, error) {
	base := int64(HeaderBytes)
	for _, head := range heads {
		base += recordHeaderBytes + int64(len(head))
	}
	w := &Writer{Reader: &Reader{salt: salt}, header: fileHeader{version, salt, base}}
	w.pending = w.header.append(make([]byte, 0, base), magic)
	for _, head := range heads {
		if _, err := w.Add(head, nil); err != nil {
			return nil, err
		}
	}
	file, temp, err := disk.CreateTemp(dir, name+TempSuffix)
	if err != nil {
		return nil, err
	}
	w.file = file
	if err = w.sync(); err == nil {
		err = install(dir, temp, name)
	}
	if err != nil {
		_ = w.Close()
		_ = dir.Remove(temp) // frees its space; a leftover is overwritten by the next attempt
		return nil, fmt.Errorf("create %s: %w", name, err)
	}
	return w, nil
}

func install(dir disk.Dir, temp, name string) error {
	err := dir.Rename(temp, name)
	if err == nil {
		err = dir.Sync()
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrMaybeReplaced, err)
	}
	return nil
}

// TempSuffix ends the name of a file that Create has not finished.
const TempSuffix = ".tmp"

// KeptSuffix ends the name of a finished file that release 0.7.0 must not keep, since it would not purge it. That takes it for unfinished.
const KeptSuffix = ".kept" + TempSuffix

// IsUnfinished reports whether a file is one that Create has not finished.
func IsUnfinished(name string) bool {
	return strings.HasSuffix(name, TempSuffix) && !strings.HasSuffix(name, KeptSuffix)
}

// Secure makes everything that the scan found durable, as Resume does, but
// leaves every byte of the file as it is.
func (c *Contents) Secure() error {
	if len(c.unsure) == 0 {
		return nil
	}
	if err := c.rewriteUnsure(); err != nil {
		return err
	}
	return c.file.Sync()
}

// rewriteUnsure writes the bytes past the last sync point again. If their writer saw
// an fsync fail, the kernel may hold them as clean pages that are on no disk.
func (c *Contents) rewriteUnsure() error {
	_, err := c.file.WriteAt(c.unsure, c.End-int64(len(c.unsure)))
	return err
}

// Resume makes everything that the scan found durable, cuts off the torn tail,
// and returns a Writer that continues the file.
func (c *Contents) Resume() (*Writer, error) {
	w := &Writer{Reader: c.Reader, header: fileHeader{c.Version, c.salt, c.Base}, durable: c.End, written: c.End}
	if err := c.rewriteUnsure(); err != nil {
		return nil, err
	}
	if err := w.file.Truncate(c.End); err != nil {
		return nil, err
	}
	return w, w.Commit()
}

// Pace has all further writes made at the pace of the background work of ctx. The Writer can then no longer be read.
func (w *Writer) Pace(ctx context.Context) { w.file = disk.Bulk(ctx, w.file) }

// Grow makes room to buffer so many more bytes.
func (w *Writer) Grow(bytes int) { w.pending = slices.Grow(w.pending, bytes) }

// Add buffers a record and returns where it will lie. The head must not be empty.
func (w *Writer) Add(head, body []byte) (Location, error) {
	location := Location{w.written + int64(len(w.pending)), int64(recordHeaderBytes + len(head) + len(body))}
	if location.Size > MaxRecordBytes {
		return Location{}, ErrTooLarge
	}
	w.pending = appendRecord(w.pending, w.salt, location.Offset, w.durable, head, body)
	return location, nil
}

// Write hands the buffered records to the file system without syncing them.
// If it fails they are dropped, and unless Broken says otherwise the Writer
// may be used again.
func (w *Writer) Write() error {
	buf := w.takePending()
	if w.broken != nil || len(buf) == 0 {
		return w.broken
	}
	_, err := w.file.WriteAt(buf, w.written)
	return w.wrote(len(buf), err)
}

// takePending returns the buffered records, which are valid until the next is added.
func (w *Writer) takePending() []byte {
	buf := w.pending
	w.pending = buf[:0]
	if cap(buf) > keptBufferBytes {
		w.pending = nil
	}
	return buf
}

// wrote notes how a write of records has ended.
func (w *Writer) wrote(bytes int, err error) error {
	if err != nil {
		// Some of the records may be whole. They must not reappear after later ones.
		w.reserved, w.broken = 0, errors.Join(w.file.Truncate(w.written), w.file.Sync())
	} else if bytes > 0 {
		w.last = int64(bytes)
		w.written += w.last
	}
	return err
}

func (w *Writer) sync() error {
	if err := w.Write(); err != nil {
		return err
	}
	if w.broken = w.file.Sync(); w.broken == nil {
		w.durable = w.written
	}
	return w.broken
}

// Commit makes the buffered records durable, with one write and one fsync.
// It then leaves a sync point, so that damage to them is not taken for a torn tail.
func (w *Writer) Commit() error {
	size := len(w.pending)
	end := w.written + int64(size)
	w.pending = appendSyncPoint(w.pending, w.salt, end, end)
	buf := w.takePending()
	if w.broken != nil {
		return w.broken
	}
	outcome := disk.Commit(w.file, buf[:size], buf[size:], w.written)
	if err := w.wrote(size, outcome.WriteErr); err != nil {
		return err
	}
	if w.broken = outcome.SyncErr; w.broken != nil {
		return w.broken
	}
	if w.durable = end; outcome.AfterErr == nil { // otherwise the next record serves
		w.written += int64(len(buf) - size)
	}
	return nil
}

// Reserve writes and syncs zeros past the last record, if the next commit is
// likely to run out of them. A commit that overwrites them changes no metadata,
// and so takes about half as long. Call it when nobody is waiting. A short file
// gets few zeros, and commits too large to gain from them get none.
// It writes at most limit bytes, and reports whether it wrote any.
func (w *Writer) Reserve(limit int64) bool {
	size := min(w.written, limit, MaxReserveBytes)
	if w.broken != nil || w.reserved-w.written > 2*w.last || 4*w.last > size {
		return false
	}
	start := max(w.reserved, w.written)
	w.reserved = start + size
	if outcome := disk.Commit(w.file, zeros[:size], nil, start); outcome.WriteErr == nil { // otherwise commits go on without
		if w.broken = outcome.SyncErr; w.broken == nil {
			w.durable = w.written
		}
	}
	return true
}

// Broken reports whether an fsync has failed. Nothing past Durable can be
// trusted then, whatever later calls would say, and every write fails.
func (w *Writer) Broken() bool { return w.broken != nil }

// Durable returns the length of the file's synced prefix.
func (w *Writer) Durable() int64 { return w.durable }

// Size returns the length of the records written so far.
func (w *Writer) Size() int64 { return w.written }
