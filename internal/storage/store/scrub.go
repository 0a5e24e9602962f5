package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// readAttempts is how often an error of the disk must repeat, with pauses that start at
	// readPause and double, before the bytes count as damaged.
	readAttempts = 8
	readPause    = 5 * time.Millisecond
	// refusalPatience is how long S3 may take to fail an object, at least twice, before that counts as having repeated.
	// A read that hangs takes half a minute.
	refusalPatience = 45 * time.Second
	// Unreadable is the cause of such damage.
	Unreadable = "the disk cannot read it"
)

// ScrubReport is what a scrub read and found.
type ScrubReport struct {
	Parts int   `json:"parts"`
	Bytes int64 `json:"bytes"`
	// Damaged counts the parts that lost keys, and Adopted the files newly listed.
	Damaged int `json:"damaged"`
	Adopted int `json:"adopted"`
	// DamagedSegments counts log segments with bad bytes. Their rows are flushed from memory.
	DamagedSegments int `json:"damaged_segments"`
	// IndexRewritten means that the index had bad bytes, and was written afresh from memory.
	IndexRewritten bool `json:"index_rewritten"`
}

// Scrub verifies, as fast as requests allow, every part, the unflushed log, the index and the catalog. It
// records damage, and adopts part files that were put into the bucket.
func (s *Store) Scrub(ctx context.Context) (ScrubReport, error) {
	return s.ResumeScrub(ctx, &ScrubPass{awaitsListing: true})
}

// ScrubPass is how far a scrub has come. The zero value is one that has not begun.
type ScrubPass struct {
	// owed says, of each file that the first attempt found, whether it has yet to be read. Store.mu guards it.
	owed     map[fileKey]bool
	advanced bool
	// awaitsListing gives a remote bucket's listing all the time that it needs.
	awaitsListing bool
}

// Advanced reports whether the last attempt read a file that was owed.
func (p *ScrubPass) Advanced() bool { return p.advanced }

// ResumeScrub is Scrub, without the files that earlier attempts at the pass have read. A start waits for it,
// so it waits only owedListPatience for S3's listing, and then reads the parts that the index names.
func (s *Store) ResumeScrub(ctx context.Context, pass *ScrubPass) (ScrubReport, error) {
	pass.advanced = false
	if !s.isRunning() {
		return ScrubReport{}, ErrClosed
	}
	if err := s.scrubbing.Acquire(ctx); err != nil {
		return ScrubReport{}, err
	}
	defer s.scrubbing.Release()
	ctx = s.cfg.Budget.For(ctx, pace.Scrub)
	report, err := s.checkBucket(ctx, pass)
	err = errors.Join(err, s.scrubRecords(ctx, &report))
	return report, errors.Join(err, s.saveScrub(err == nil))
}

// scrubRecords verifies all that is not a part.
func (s *Store) scrubRecords(ctx context.Context, report *ScrubReport) error {
	return errors.Join(s.scrubLog(ctx, report), s.scrubIndex(report), s.scrubCatalogs())
}

// saveScrub records the position of the continuous scrub, and whether everything has now been read.
// Like any edit, it replaces an index that was found damaged.
func (s *Store) saveScrub(finished bool) error {
	edit := new(index.Edit)
	s.locked(func() { edit.ScrubStep = new(s.scrubStep) })
	if finished {
		edit.Scrubbed = s.rt.Now().UnixMilli()
	}
	return s.edit(&pendingEdit{Edit: edit})
}

// verifyFiles reads those of the files that are still listed, unless the pass has, and records what it finds.
func (s *Store) verifyFiles(ctx context.Context, files []*file, pass *ScrubPass, report *ScrubReport) error {
	if pass.owed == nil {
		pass.owed = make(map[fileKey]bool, len(files))
		for _, f := range files {
			pass.owed[f.fileKey] = true
		}
	}
	files = slices.DeleteFunc(files, func(f *file) bool {
		owed, found := pass.owed[f.fileKey]
		return found && !owed
	})
	return sched.Each(s.rt, len(files), s.cfg.Workers, func(i int) error {
		size, damaged, err := s.verifyFile(ctx, files[i])
		s.locked(func() {
			report.Parts, report.Bytes, report.Damaged = report.Parts+1, report.Bytes+size, report.Damaged+damaged
			if err == nil {
				pass.advanced, pass.owed[files[i].fileKey] = pass.advanced || pass.owed[files[i].fileKey], false
			}
		})
		return err
	})
}

// verifyFile reads all of a file, and records what it finds.
func (s *Store) verifyFile(ctx context.Context, f *file) (size int64, damaged int, err error) {
	return s.verifyBlocks(ctx, f, func(*Part) extent.Ranges { return extent.Ranges{extent.All} })
}

// verifyBlocks is verifyFile for the blocks of some keys, which must include all that the part has given up.
func (s *Store) verifyBlocks(ctx context.Context, f *file, keysOf func(*Part) extent.Ranges) (size int64, damaged int, err error) {
	var p *Part
	s.locked(func() {
		if p = f.part; p != nil {
			f.pin()
		}
	})
	if p == nil {
		return 0, 0, nil
	}
	defer s.unpinAll([]*Part{p})
	if p.unread() {
		return p.Size, 0, s.adopt(ctx, []*stray{{file: f, size: p.Size}}, true, new(ScrubReport))
	}
	// From its first failure to read what the part is believed to have, a check leaves the store's copies unconfirmed.
	var failing bool
	defer func() {
		if failing {
			s.locked(func() { s.suspects.failing-- })
		}
	}()
	seen := s.inspect(ctx, f, p.Size, keysOf(p), func(keys extent.Range) {
		if !failing && !p.Extent.Clip(keys).IsEmpty() {
			failing = true
			s.locked(func() { s.suspects.failing++ })
		}
	})
	found := finding{part: p, bad: seen.bad, cause: seen.cause, complete: true}
	if errors.Is(seen.err, fs.ErrNotExist) {
		found = missingFile(p)
	} else if seen.err != nil {
		if failing && bucket.Unexplained(seen.err) {
			s.suspect(f)
		}
		return 0, 0, seen.err
	}
	if len(found.bad) > 0 || p.Quarantined {
		damaged, err = s.record([]finding{found})
	}
	return p.Size, damaged, err
}

// inspection is what a file holds. If err is set, nothing has been learnt.
type inspection struct {
	footer *part.Footer // nil if it is damaged
	bad    extent.Ranges
	cause  string
	err    error
}

// inspect opens a file afresh, and reads its footer and the blocks of some keys from the disk itself.
// It calls failed as soon as a read of some keys fails, which may be minutes before it knows whether that lasts.
func (s *Store) inspect(ctx context.Context, f *file, size int64, verify extent.Ranges, failed func(extent.Range)) (seen inspection) {
	// try reports whether read worked, and notes the keys as bad if it never will.
	try := func(keys extent.Range, read func() error) bool {
		pause := readPause
		if seen.cause == Unreadable {
			pause = 0 // the disk has had its time, and a file has thousands of blocks
		}
		err := s.patiently(ctx, pause, func() error {
			err := read()
			if err != nil {
				failed(keys)
			}
			return err
		})
		if corrupt, ok := errors.AsType[*part.CorruptError](err); ok {
			seen.bad, seen.cause = seen.bad.Union(extent.Ranges{keys}), corrupt.Reason
		} else if disk.Unreadable(err) {
			seen.bad, seen.cause = seen.bad.Union(extent.Ranges{keys}), Unreadable
		} else if err != nil {
			seen.err = err
		}
		return err == nil
	}
	var r *part.Reader
	var object io.Closer
	if !try(extent.All, func() (err error) {
		r, object, err = s.openUncached(ctx, f, size)
		return err
	}) {
		return seen
	}
	defer object.Close()
	seen.footer = r.Footer()
	var runs [][]part.Block
	for _, keys := range verify {
		runs = slices.AppendSeq(runs, part.Runs(seen.footer.BlocksIn(keys)))
	}
	var buf []byte
	for _, run := range runs {
		if seen.err = cmp.Or(seen.err, ctx.Err()); seen.err != nil {
			break
		}
		if run[0].IsLong() { // and so alone in its run
			try(run[0].Keys, func() error { return r.VerifyBlock(run[0]) })
			continue
		}
		buf = slices.Grow(buf[:0], int(part.Bytes(run)))[:part.Bytes(run)]
		if r.ReadRaw(run, buf) != nil {
			for i, b := range run {
				try(b.Keys, func() error { return r.ReadRaw(run[i:i+1], buf) })
			}
		}
	}
	return seen
}

// openUncached opens a file afresh, for reads that go to the disk itself.
func (s *Store) openUncached(ctx context.Context, f *file, size int64) (*part.Reader, io.Closer, error) {
	object, err := s.openBeneathCache(ctx, f)
	if err != nil {
		return nil, nil, err
	}
	r, err := s.openObject(f, pace.ReaderAt(ctx, object), size)
	if err != nil {
		_ = object.Close() // only read
		return nil, nil, err
	}
	return r, object, nil
}

// patiently calls read again, after pauses that double, while the disk gives errors that may pass.
// With no pause it asks S3 only once, since each of its failures takes seconds.
func (s *Store) patiently(ctx context.Context, pause time.Duration, read func() error) error {
	for attempt, began := 1, s.rt.Uptime(); ; attempt++ {
		err := read()
		enough := pause == 0 || attempt > 1 && s.rt.Uptime()-began >= refusalPatience
		if attempt == readAttempts || !disk.Unreadable(err) || disk.BadInode(err) || enough && bucket.Refused(err) {
			return err
		}
		if !sched.Sleep(ctx, s.rt, pause<<(attempt-1)) {
			return ctx.Err()
		}
	}
}

// scrubLog verifies the segments that a start would need. The rows of a damaged
// one are still in heads, so flushing them makes it whole again.
func (s *Store) scrubLog(ctx context.Context, report *ScrubReport) error {
	lengths := map[*logSegment]int64{}
	var segments []*logSegment
	s.locked(func() {
		for _, seg := range s.segments {
			if seg.listed() {
				segments, lengths[seg] = append(segments, seg), seg.knownLength()
			}
		}
	})
	scanner := wal.Scanner{Magic: segment.Magic, Runtime: s.rt, Yield: func() { pace.Yield(ctx) }}
	for _, seg := range segments {
		intact, err := scanner.Verify(s.logDir, segment.Name(seg.Number), lengths[seg])
		if err != nil {
			return err
		}
		s.locked(func() { intact = intact || !seg.listed() })
		if !intact {
			s.distrust(seg, wal.ErrCorrupt)
			report.DamagedSegments++
		}
	}
	if report.DamagedSegments == 0 {
		return nil
	}
	_, err := s.tidyLog() // ends the active segment if it is damaged
	err = errors.Join(err, s.Flush(ctx, extent.All))
	_, again := s.tidyLog()
	return errors.Join(err, again)
}

// scrubIndex verifies the index. If it is damaged, the next edit replaces it.
func (s *Store) scrubIndex(report *ScrubReport) error {
	defer hold(s.editing)()
	intact, err := s.index.Verify()
	report.IndexRewritten = err == nil && !intact
	return err
}

// scrubCatalogs recomputes every extent from its claims, and compares it with the index's.
func (s *Store) scrubCatalogs() (err error) {
	for _, d := range s.shown(extent.MinDay, extent.MaxDay) {
		s.withClaims(d.number, func(catalog *lineage.Catalog, parts []*Part) {
			err = errors.Join(err, catalog.Recompute())
			for _, p := range parts {
				if !p.Extent.IsEmpty() {
					err = errors.Join(err, catalog.Check(p.ID, p.Extent))
				}
			}
		})
	}
	return err
}
