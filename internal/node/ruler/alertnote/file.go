package alertnote

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// FileName is that of a node's notes, in its directory.
	FileName = formerName + wal.KeptSuffix
	// formerName is that of some builds before release 0.7.1.
	formerName = "alerts"
	// Magic opens that file.
	Magic wal.Magic = "STAL"
)

// Save replaces a directory's notes.
func Save(dir disk.Dir, rt sched.Runtime, notes []Note) (err error) {
	heads := make([][]byte, len(notes))
	for i, n := range notes {
		if heads[i], err = cbor.Marshal(n); err != nil {
			return err
		}
	}
	file, err := wal.Create(dir, FileName, Magic, rt.Uint64(), heads...)
	if err != nil {
		return err
	}
	if err = dir.Remove(formerName); errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return errors.Join(err, file.Close())
}

// Load returns those of a directory's notes that are intact.
func Load(dir disk.Dir, rt sched.Runtime) (notes []Note, _ error) {
	scanner := wal.Scanner{Magic: Magic, Runtime: rt, Workers: 1}
	contents, err := scanner.Open(dir, FileName, 0)
	if errors.Is(err, fs.ErrNotExist) {
		contents, err = scanner.Open(dir, formerName, 0)
	}
	if err != nil {
		return nil, err
	}
	for _, record := range contents.Records {
		var n Note
		if decoding.Unmarshal(record.Head, &n) == nil {
			notes = append(notes, n)
		}
	}
	return notes, contents.Close()
}

// Dump prints a file of notes.
func Dump(w io.Writer, file disk.File) error {
	return wal.Dump(w, file, Magic, func(_ *wal.Reader, record wal.Record) string { return describe(record.Head) })
}

func describe(head []byte) string {
	var n Note
	if err := decoding.Unmarshal(head, &n); err != nil {
		return err.Error()
	}
	alerts, err := Unpack(n.Alerts)
	if err != nil {
		return err.Error()
	}
	var text strings.Builder
	fmt.Fprintf(&text, "tenant %q, rule %016x, version %x, evaluated for %d", n.Tenant, n.Rule, n.Version, n.Slot)
	for _, a := range alerts {
		fmt.Fprintf(&text, "\n  %v %v, active from %d, value %v, %v", a.Labels, a.State, instantOf(a.ActiveAt), a.Value, a.Annotations)
	}
	return text.String()
}
