package audit

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

const (
	// filePrefix and an id make the name of an entry's file.
	filePrefix = "audit-"
	// Magic opens such a file.
	Magic wal.Magic = "STAU"
)

func (l *Log) writeFile(e Entry) error {
	head, err := json.Marshal(e)
	if err != nil {
		return err
	}
	file, err := wal.Create(l.cfg.Dir, filePrefix+e.ID, Magic, l.rt.Uint64(), head)
	if err != nil {
		return err
	}
	return file.Close()
}

// removeFile syncs, or a power cut would bring back the entry of a call that changed nothing.
func (l *Log) removeFile(id string) error {
	if err := l.cfg.Dir.Remove(filePrefix + id); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return l.cfg.Dir.Sync()
}

// readFiles returns the entries that earlier starts left. A damaged file stays, for an operator to look at.
func (l *Log) readFiles() (entries []Entry) {
	files, err := l.cfg.Dir.List()
	if err != nil {
		l.cfg.Log.Error("cannot look for audit entries that are not saved yet", "err", err)
	}
	for _, f := range files {
		if !strings.HasPrefix(f.Name, filePrefix) || wal.IsUnfinished(f.Name) {
			continue
		}
		if e, err := l.readFile(f.Name); err != nil {
			l.cfg.Log.Error("an audit entry cannot be read, and may be missing from the audit", "file", f.Name, "err", err)
		} else {
			entries = append(entries, e)
		}
	}
	return entries
}

func (l *Log) readFile(name string) (e Entry, _ error) {
	contents, err := (&wal.Scanner{Magic: Magic, Runtime: l.rt, Workers: 1}).Open(disk.Impatient(l.cfg.Dir, l.rt), name, 0)
	if err != nil {
		return e, err
	}
	defer contents.Close()
	if len(contents.Records) != 1 {
		return e, wal.ErrCorrupt
	}
	err = json.Unmarshal(contents.Records[0].Head, &e)
	return e, err
}

// Dump prints the file of an entry.
func Dump(w io.Writer, file disk.File) error {
	return wal.Dump(w, file, Magic, func(_ *wal.Reader, record wal.Record) string { return string(record.Head) })
}
