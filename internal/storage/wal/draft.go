package wal

import (
	"context"
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// Draft is Create in steps, for a file so long that writing it at once would hold up the disk.
// It is not safe for concurrent use, and after an error it can only be discarded.
type Draft struct {
	dir   disk.Dir
	temp  string
	magic Magic
	salt  uint64
	// bulk is file, at the pace of background work.
	file, bulk disk.File
	length     int64
}

// NewDraft starts a file under the name temp, which should end in TempSuffix. It is written at the pace of the work of ctx.
func NewDraft(ctx context.Context, dir disk.Dir, temp string, magic Magic, salt uint64) (*Draft, error) {
	file, temp, err := disk.CreateTemp(dir, temp)
	if err != nil {
		return nil, err
	}
	return &Draft{dir: dir, temp: temp, magic: magic, salt: salt, file: file, bulk: disk.Bulk(ctx, file), length: HeaderBytes}, nil
}

// Add makes a record durable for each of heads.
func (d *Draft) Add(heads [][]byte) error {
	if err := d.write(d.bulk, heads); err != nil {
		return err
	}
	return d.bulk.Sync()
}

func (d *Draft) write(to disk.File, heads [][]byte) error {
	var buf []byte
	for i, head := range heads {
		if recordHeaderBytes+len(head) > MaxRecordBytes {
			return ErrTooLarge
		}
		buf = appendRecord(buf, d.salt, d.length+int64(len(buf)), 0, head, nil)
		if len(buf) >= keptBufferBytes || i == len(heads)-1 {
			if _, err := to.WriteAt(buf, d.length); err != nil {
				return err
			}
			d.length, buf = d.length+int64(len(buf)), buf[:0]
		}
	}
	return nil
}

// Install adds the last records, at no pace, and then replaces any file called name as CreateAt does.
func (d *Draft) Install(name string, version uint32, heads [][]byte) (*Writer, error) {
	err := d.write(d.file, heads)
	header := fileHeader{version, d.salt, d.length}
	if err == nil {
		_, err = d.file.WriteAt(header.append(nil, d.magic), 0)
	}
	if err == nil {
		err = d.file.Sync()
	}
	if err == nil {
		err = install(d.dir, d.temp, name)
	}
	if err != nil {
		return nil, fmt.Errorf("create %s: %w", name, err)
	}
	w := &Writer{Reader: &Reader{file: d.file, salt: d.salt}, header: header, durable: d.length, written: d.length}
	d.file = nil
	return w, nil
}

// Discard removes the file. After Install has succeeded it does nothing, so it may be deferred.
func (d *Draft) Discard() {
	if d.file != nil {
		_ = d.file.Close()
		_ = d.dir.Remove(d.temp) // frees its space; a leftover is overwritten by the next attempt
	}
}
