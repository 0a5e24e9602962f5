package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/owner"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// keepLog outlasts any salvage. A flushed log may have the only good copy of a part's rows.
const keepLog = 365 * 24 * time.Hour

// Places is where a disk's contents are.
type Places struct {
	// Dir and Bucket are only read.
	Dir    disk.Dir
	Bucket bucket.Bucket
	// Scratch is empty, and takes a copy of the index and the log.
	Scratch disk.Dir
}

// Source is a disk that is being salvaged. It is an ordinary store, whose changes all go to scratch space.
type Source struct {
	store   *store.Store
	cluster quorum.ClusterID
	disk    quorum.Disk
	// damaged says that the index or the log is, so that the disk may know less than it did.
	damaged bool
	// unread names the files that could not be read whole, and so may have any rows.
	unread []string
	// untied has the names of the bucket's parts, if neither a label nor the index says that they go with the directory.
	untied map[string]bool
}

// Open reads a disk as a start would, and turns its log into parts.
func Open(ctx context.Context, rt sched.Runtime, places Places) (*Source, error) {
	label, err := legible(owner.OfDisk(places.Dir))
	if err != nil {
		return nil, err
	}
	uncopied, err := copyFiles(places.Scratch, places.Dir)
	if err != nil {
		return nil, fmt.Errorf("copy the index and the log: %w", err)
	}
	parts := overlay{base: places.Bucket, added: bucket.InDir(places.Scratch)}
	st, err := store.Open(ctx, store.Config{
		Node: string(label.Node), Runtime: rt, Dir: places.Scratch, Bucket: parts, KeepLog: keepLog, KeepLogBytes: math.MaxInt64,
	})
	if err != nil {
		return nil, err
	}
	boot := st.Boot()
	var last wire.Testimony
	_ = cbor.Unmarshal(boot.Meta, &last) // without it the disk names no start, and settles no doubt
	s := &Source{
		store: st, cluster: cmp.Or(label.Cluster, last.Cluster), damaged: boot.Damaged || len(uncopied) > 0,
		disk: quorum.Disk{Node: cmp.Or(last.Node, label.Node), ID: boot.Disk, Start: last.Start, Commits: boot.Commits},
	}
	if err = s.adoptBucket(ctx, places.Bucket); err == nil {
		err = st.Begin(ctx, store.Start{Disk: max(boot.Disk, 1)})
	}
	if err == nil {
		s.unread, err = st.ReadWholeLog(ctx)
	}
	if err == nil {
		err = st.Flush(ctx, extent.All)
	}
	if err == nil { // the fault may have been the old machine's
		err = st.RereadQuarantined(ctx)
	}
	if err == nil && boot.Disk == 0 && len(s.cells()) == 0 {
		err = errors.New("it has neither a node's index nor any parts")
	}
	if err != nil {
		s.Close(ctx)
		return nil, err
	}
	s.unread = slices.Concat(s.unread, st.UnreadObjects(), slices.DeleteFunc(uncopied, func(name string) bool {
		_, isLog := segment.ParseName(name)
		return !isLog
	}))
	slices.Sort(s.unread)
	s.unread, s.damaged = slices.Compact(s.unread), s.damaged || len(s.unread) > 0
	return s, nil
}

// Close ends the use of the disk and the scratch space.
func (s *Source) Close(ctx context.Context) {
	_, _ = s.store.Close(ctx) // it writes only to the scratch space
}

func (s *Source) cells() []store.Cell { return s.store.Cells(extent.All, extent.MinDay, extent.MaxDay) }

// knowledge returns what a catch-up from the disk's node would have inherited (rule 12).
func (s *Source) knowledge() []store.Cell {
	cells, abandoned := s.cells(), s.store.Abandoned(extent.All)
	for i, c := range cells {
		c.Known.Extent = c.Known.Extent.Subtract(abandoned.On(c.Day))
		cells[i] = store.Cell{Day: c.Day, Known: c.Known, Trusted: c.Trusted}
	}
	return cells
}

// hasLost reports whether damage has taken any of the writes from the disk.
func (s *Source) hasLost(day extent.Day, writes extent.Extent) bool {
	return slices.ContainsFunc(s.store.Lost(extent.All, day), func(p store.LostPart) bool { return p.Extent.Overlaps(writes) })
}

// FirstRun returns the leading blocks that follow one another in their file.
func FirstRun(blocks part.Blocks) part.Blocks {
	n := 1
	for n < len(blocks) && blocks[n].Offset == blocks[n-1].Offset+blocks[n-1].Size && blocks[n].Keys.First == blocks[n-1].Keys.Last.Next() {
		n++
	}
	return blocks[:n]
}
