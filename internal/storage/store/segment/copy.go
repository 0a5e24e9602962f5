package segment

import (
	"context"
	"errors"
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

var errParcel = errors.New("malformed parcel of log records")

// Copy fills a new segment with the parcels of one segment of another node, in their order.
// It is not safe for concurrent use, and after an error it can only be ended.
type Copy struct {
	*Segment
	log *wal.Writer
	// added has the records since the last Sync.
	added []Entry
	// The records take the commit numbers from next up to end.
	next, end uint64
	head      []byte
}

// NewCopy durably makes an empty segment. It writes at the pace of the work of ctx, and is read through readDir.
func NewCopy(ctx context.Context, dir, readDir disk.Dir, number, salt uint64, table *rows.SeriesTable) (*Copy, error) {
	log, err := wal.CreateAt(dir, Name(number), Magic, wal.LogFormatAdopted, salt)
	if err != nil {
		return nil, err
	}
	file, err := log.Reopen(readDir, Name(number))
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	log.Pace(ctx)
	c := &Copy{Segment: newSegment(number, file, table), log: log}
	c.definers, c.Shipped = &definers{noted: map[int64]bool{}}, true
	return c, nil
}

// NumberFrom gives the copy room for so many records, and the commit number of the first.
func (c *Copy) NumberFrom(first, records uint64) { c.next, c.end = first, first+records }

// Add writes the records of a parcel. It fails if one is a write that is not wanted.
func (c *Copy) Add(parcel []byte, wanted func(*Entry) bool) error {
	c.log.Grow(len(parcel)) // in small steps, it would leave four times as much garbage
	for rest := (fields.Cursor{Rest: parcel}); len(rest.Rest) > 0; {
		head, body := rest.Take(entryBytes), rest.Sized()
		if rest.Failed || c.next == c.end {
			return errParcel
		}
		e, err := parseEntry(wal.Record{Head: head})
		if err != nil {
			return err
		} else if c.added = append(c.added, e); !e.LabelsOnly && !wanted(&c.added[len(c.added)-1]) {
			return fmt.Errorf("%w: write %v was not asked for", errParcel, e.ID)
		}
		e.Commit, c.next = c.next, c.next+1
		c.head = e.append(c.head[:0])
		if e.Location, err = c.log.Add(c.head, body); err != nil {
			return err
		}
		c.added[len(c.added)-1] = e
	}
	return c.log.Write()
}

// Unsynced returns the bytes that have been added since the last Sync.
func (c *Copy) Unsynced() int64 {
	if len(c.added) == 0 {
		return 0
	}
	return c.log.Size() - c.added[0].Location.Offset
}

// Sync makes the added records durable, and returns them with the file's durable length.
func (c *Copy) Sync() (entries []Entry, length int64, err error) {
	if err := c.log.Commit(); err != nil {
		return nil, 0, fmt.Errorf("log segment %s: %w", Name(c.Number), err)
	}
	entries, c.added = c.added, nil
	return entries, c.log.Durable(), nil
}

// Show lets records that are durable be found.
func (c *Copy) Show(entries []Entry) { c.locate(entries) }

// End ends the writing. The Segment stays open.
func (c *Copy) End() { _ = c.log.Close() } // whatever counts has been synced
