package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/control/etcd"
	"github.com/corvane-telemetry/stemma/internal/node/audit"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
	"github.com/corvane-telemetry/stemma/internal/node/ruler/alertnote"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
	"github.com/corvane-telemetry/stemma/internal/storage/owner"
	"github.com/corvane-telemetry/stemma/internal/storage/pack"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/storage/sealfile"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/dirlock"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

type dumpCmd struct {
	Files []string `arg:"" name:"file" help:"A part, a pack, a label file, a log segment, an index, a seal, an owner's label, a node's alerts, an audit entry, a backup's manifest, or the directory of a stopped control process."`
	Rows  bool     `help:"Print every row of a part, and every term of a label file."`
}

func (c *dumpCmd) Run() error { return c.dumpAll(os.Stdout) }

// dumpAll goes on past a file that it cannot read.
func (c *dumpCmd) dumpAll(w io.Writer) error {
	var errs []error
	for _, path := range c.Files {
		if len(c.Files) > 1 {
			fmt.Fprintf(w, "== %s\n", path)
		}
		if err := c.dump(w, path); err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", path, err))
		}
	}
	return errors.Join(errs...)
}

// dump tells formats apart by their magic, since a copy may have any name.
func (c *dumpCmd) dump(w io.Writer, path string) error {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return dumpControl(w, path)
	}
	file, err := openToDump(path)
	if err != nil {
		return err
	}
	defer file.Close()
	dumpers := map[wal.Magic]func(io.Writer, disk.File) error{
		segment.Magic: segment.Dump, index.Magic: index.Dump, sealfile.Magic: sealfile.Dump, owner.Magic: owner.Dump, place.Magic: place.Dump,
		alertnote.Magic: alertnote.Dump, audit.Magic: audit.Dump, quota.Magic: quota.Dump,
	}
	for _, offset := range []int64{0, wal.HeaderBytes / 2} { // the header is stored twice
		magic := make([]byte, len(index.Magic))
		_, _ = file.ReadAt(magic, offset) // a file that cannot be read fails below
		if dump, ok := dumpers[wal.Magic(magic)]; ok {
			return dump(w, file)
		}
	}
	size, err := file.Size()
	if err != nil {
		return err
	}
	if table, err := pack.ReadTable(file, size); err == nil {
		return pack.Dump(w, table, file, c.Rows)
	} else if id, ok := pack.ParseName(filepath.Base(path)); ok {
		found, failure := pack.Read(file, id, size)
		if failure != nil {
			return failure
		}
		return errors.Join(err, pack.Dump(w, found, file, c.Rows))
	} else if strings.HasSuffix(path, pack.Suffix) {
		return err
	}
	if labels, err := labelfile.Open(file, size, nil); err == nil {
		return labelfile.Dump(w, labels, file, c.Rows)
	} else if !errors.Is(err, labelfile.ErrOtherFormat) {
		return err
	}
	r, err := part.Open(path, file, size, nil)
	if err != nil {
		return fmt.Errorf("not a log segment, an index, a seal, a label file or a readable part: %w", err)
	}
	return part.Dump(w, r, c.Rows)
}

// openToDump opens a file, or a part that has that name in a pack.
func openToDump(path string) (disk.File, error) {
	at, err := pack.Locate(path)
	if err != nil {
		return nil, err
	}
	file, err := os.Open(at.Path)
	if err != nil {
		return nil, err
	}
	return disk.Section(readOnlyFile{file}, at.Offset, at.Size), nil
}

func dumpControl(w io.Writer, dir string) error {
	if pid := dirlock.Holder(dir); pid != 0 {
		return fmt.Errorf("process %d is using this directory: name a file in it, or stop a control process first", pid)
	}
	entries, err := etcd.ReadDir(dir)
	return errors.Join(err, control.Dump(w, entries))
}

// readOnlyFile is a disk.File whose writes fail, so a running node's files are safe to dump.
type readOnlyFile struct{ *os.File }

func (f readOnlyFile) Size() (int64, error) { return f.Seek(0, io.SeekEnd) }
