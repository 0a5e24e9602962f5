// Package kept decides when a segment of the log may be deleted, and deletes it.
//
// A segment is kept while it may have a write that its node has not taken out of it. No reading of the file ends
// that, and nor does its absence: zeros and a wrong size hide the sync points too, and so pass for a torn tail.
// Only the cluster's word does, which is a [Verdict].
//
//	        a start without proof        a sign of loss
//	Free ───────────────────────▶ Quiet ───────────────▶ Loud
//	  ▲                             │                      │
//	  └─────────────────────────────┴──────── Safe ────────┘
package kept

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// Level is how a segment is kept.
type Level uint8

const (
	// Free is not kept: it goes once its writes are in parts.
	Free Level = iota
	// Quiet is kept as a precaution. It is used like any other segment, and nobody is told.
	Quiet
	// Loud is kept after a sign of loss. Status names it, a drain waits for it, and the node is shipped no log.
	Loud
)

// Verdict is what the cluster says of the rows that kept segments may have.
type Verdict uint8

const (
	// Unknown means that some node has yet to answer or to catch up.
	Unknown Verdict = iota
	// Hole means that some of them are on no node.
	Hole
	// Accepted means that only those are missing whose loss an operator has accepted.
	Accepted
	// Safe means that none is missing.
	Safe
)

// Start is what a start knows of the commits that its disk should have.
type Start struct {
	// Proven says that the index is intact, and that the last process left a seal on this machine.
	Proven bool
	// Behind says that the seal or control's count shows commits which the disk lacks.
	Behind bool
}

// Keeps returns how the start keeps a segment in which it has found no fault. The index may have lost the edit that lists one.
// sized says that it gives a length. Not even a seal shows the end of any other, since the index may know of writes that only the log has.
func (s Start) Keeps(listed, sized bool) Level {
	switch {
	case s.Behind:
		return Loud
	case listed && (!sized || !s.Proven):
		return Quiet
	}
	return Free
}

// Mark is the state of one segment. The zero value is Free.
type Mark struct {
	level   Level
	cleared bool
	// Missing says that the file was not there at the last look.
	Missing bool
	// Taken is the writes that this process has dealt with. A later reading must not bring back those that have been released since.
	Taken segment.Spans
	// Tail is the segment.Scanned.Tail of the last reading that went to the end of the file.
	Tail uint64
}

// Level returns how the segment is kept.
func (m *Mark) Level() Level { return m.level }

// Kept reports whether the segment must stay.
func (m *Mark) Kept() bool { return m.level != Free }

// Cleared reports whether a verdict has let the segment go.
func (m *Mark) Cleared() bool { return m.cleared }

// Keep raises the level.
func (m *Mark) Keep(level Level) { m.level = max(m.level, level) }

// Heed is the only way down. It reports whether the level has changed.
func (m *Mark) Heed(v Verdict) (changed bool) {
	was := m.level
	switch {
	case was == Free, v == Unknown:
	case v == Safe:
		m.level, m.cleared = Free, true
	case v == Accepted && m.Missing: // it is still looked for, but there is nothing left to warn of
		m.level = Quiet
	default:
		m.level = Loud
	}
	return m.level != was
}

// Remove deletes a segment's file, unless it is kept. It calls closeFile once the name has gone.
func Remove(dir disk.Dir, number uint64, m Mark, closeFile func()) error {
	name := segment.Name(number)
	if m.Kept() {
		return fmt.Errorf("log segment %s is kept", name)
	}
	return disk.FreeInSteps(dir, name, func() error {
		if err := dir.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) && !disk.BadInode(err) {
			return err
		}
		closeFile()
		return nil
	})
}

// Numbers lists marks as the index stores them.
type Numbers struct{ Kept, Loud []uint64 }

// Add lists a segment if it is kept.
func (n *Numbers) Add(number uint64, m Mark) {
	if m.level >= Quiet {
		n.Kept = append(n.Kept, number)
	}
	if m.level == Loud {
		n.Loud = append(n.Loud, number)
	}
}

// Level returns a segment's. Release 0.8.0 has a loud one in Kept only once it has been flushed.
func (n Numbers) Level(number uint64) Level {
	switch {
	case slices.Contains(n.Loud, number):
		return Loud
	case slices.Contains(n.Kept, number):
		return Quiet
	}
	return Free
}
