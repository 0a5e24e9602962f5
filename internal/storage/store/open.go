package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/compat"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/sealfile"
	"github.com/corvane-telemetry/stemma/internal/storage/store/commit"
	"github.com/corvane-telemetry/stemma/internal/storage/store/index"
	"github.com/corvane-telemetry/stemma/internal/storage/store/kept"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Boot is the evidence that a start has about its own past.
type Boot struct {
	// Disk is the id that the last Begin gave the disk, or 0 if it has none.
	Disk    uint64
	Commits uint64
	// Damaged means that the index had to be rebuilt, or the log has lost durable bytes.
	Damaged bool
	// Digest is that of known as it is on the disk.
	Digest extent.Digest
	// Seal is nil unless an intact seal was found.
	Seal *quorum.Seal
	// Adrift says that the disk has been away or been replaced since Seal was written, so the node may have run elsewhere.
	Adrift bool
	// ClusterVersion is the one that the index records, or 0 if there is no index.
	ClusterVersion compat.Version
	// Meta, Shelves and TenantPolicies are what SetMeta, SetShelves and SetTenantPolicies last stored.
	Meta, Shelves, TenantPolicies []byte
}

// found is what Open has read and Begin will act on.
type found struct {
	objects    []disk.Entry // the bucket's listing
	unlisted   error        // why there is none
	sealDays   []sealfile.Day
	sealHeader quorum.Seal // unlike Boot.Seal, also that of a damaged one
	// sealUnread says that some of the seal may be intact, and could not be read.
	sealUnread bool
	scanned    []*segment.Scanned
	replay     []replayJob      // parallel to scanned
	removed    map[fileKey]bool // parts that the index once listed
	timeless   timeless
	leftovers  []string // files of Config.Dir that were never finished
	// indexDamaged says that the index is known to have lost edits.
	indexDamaged bool
}

// Open reads the index, verifies the unflushed log and lists the bucket. It
// changes neither the disk nor the seal, so that the evidence in Boot outlives
// a crash before control has recorded it (rule 9). Bad bytes are never an error.
func Open(ctx context.Context, cfg Config) (*Store, error) {
	s, err := open(ctx, cfg.withDefaults(), false)
	if errors.Is(err, errContradictory) {
		return open(ctx, cfg.withDefaults(), true)
	}
	return s, err
}

var errContradictory = errors.New("the index gives a part writes that it does not know")

// open is one attempt of Open. With contradictory, the index counts as damaged whatever its checksums say.
func open(ctx context.Context, cfg Config, contradictory bool) (*Store, error) {
	rt := cfg.Runtime
	lock := func() *sched.Semaphore { return sched.NewSemaphore(rt, 1) }
	s := &Store{
		cfg: cfg, rt: rt, logDir: disk.Impatient(cfg.Dir, rt), cache: part.NewCache(cfg.CacheBytes), tasks: sched.NewGroup(rt),
		found:     &found{removed: map[fileKey]bool{}, timeless: timeless{}},
		piecing:   sched.NewSemaphore(rt, piecesAtOnce),
		scrubbing: lock(), flushing: lock(), logging: lock(), shrinking: lock(), editing: lock(), sealing: lock(),
		wakeIndexer: sched.NewSignal(), wakeFlusher: sched.NewSignal(), wakeJanitor: sched.NewSignal(),
		wakeRechecker: sched.NewSignal(), wakeRereader: sched.NewSignal(), wakeCheckpointer: sched.NewSignal(), wakeReplayer: sched.NewSignal(),
		horizon: extent.MinDay, files: map[fileKey]*file{}, aliases: map[fileKey]*file{},
		sealFile: sealfile.NewWriter(nil, rt, quorum.Seal{}, nil),
	}
	s.openReserves()
	s.pipeline = commit.NewPipeline(rt, storeLog{s})
	steps := []func() error{
		func() error { return s.readDir(ctx, contradictory) },
		func() error { return s.readSeal(ctx) },
		func() error { return s.listBucket(ctx) },
	}
	if err := sched.Each(rt, len(steps), len(steps), func(i int) error { return steps[i]() }); err != nil {
		s.closeFiles()
		return nil, fmt.Errorf("open store: %w", err)
	}
	if s.cfg.BucketDir != nil {
		s.partsReserve.countIn(s.found.objects)
	}
	s.boot.Disk, s.boot.Commits, s.boot.Digest, s.boot.Meta = s.disk, s.Commits(), s.digest(), s.meta
	s.boot.Shelves, s.boot.TenantPolicies = s.shelves, s.tenantPolicies
	s.boot.Adrift = s.adrift(s.boot.Seal)
	s.metrics = newMetrics(s)
	return s, nil
}

// Boot returns what Open found.
func (s *Store) Boot() Boot { return s.boot }

// SecureBoot makes durable the commits that Boot counts, some of which a killed
// process may have left only in the page cache. It changes no byte, so the
// evidence stays. It may only be called before Begin.
func (s *Store) SecureBoot() error {
	steps := []func() error{s.cfg.Dir.Sync, s.index.Secure}
	for _, file := range s.found.scanned {
		steps = append(steps, file.Secure)
	}
	return sched.Each(s.rt, len(steps), s.cfg.Workers, func(i int) error { return steps[i]() })
}

// readSeal is as patient as the reading of the index, since Begin overwrites the seal.
func (s *Store) readSeal(ctx context.Context) error {
	if s.cfg.Seal == nil {
		return nil
	}
	var contents *sealfile.Contents
	err := s.whileUnreadable(ctx, func() (unreadable, err error) {
		contents, err = sealfile.Read(s.cfg.Seal, s.rt)
		if s.found.sealUnread = mayYetBeRead(err); s.found.sealUnread {
			unreadable = err
		}
		return unreadable, err
	})
	if contents != nil {
		s.found.sealDays, s.found.sealHeader = contents.Days, contents.Seal
	}
	if err == nil {
		s.boot.Seal = &contents.Seal
	} else if !errors.Is(err, fs.ErrNotExist) {
		s.cfg.Log.Warn("the seal is damaged, and proves nothing", "err", err)
		return ctx.Err()
	}
	return nil
}

func (s *Store) readDir(ctx context.Context, contradictory bool) error {
	entries, err := s.cfg.Dir.List()
	if err != nil {
		return err
	}
	s.reserve.countIn(entries)
	var loaded index.Loaded
	err = s.whileUnreadable(ctx, func() (unreadable, err error) {
		s.index, loaded, err = index.Load(s.logDir, entries, s.rt, s.cfg.Workers)
		return loaded.Unreadable, err
	})
	if err != nil {
		return err
	}
	if s.boot.ClusterVersion = loaded.Version; contradictory {
		loaded.Damaged = true
		s.index.Close()
	}
	for _, e := range loaded.Edits {
		if loaded.Damaged {
			keepOnlyKnown(e)
		}
		if e.Log != nil {
			s.applyLog(e)
		}
	}
	if s.boot.Damaged = loaded.Damaged; loaded.Damaged {
		s.cfg.Log.Error("the index is damaged, and will be rebuilt from the parts' footers", "err", loaded.Unreadable)
	}
	if err := s.readLog(ctx, entries, loaded); err != nil {
		return err
	}
	s.boundTimeless()
	return sched.Each(s.rt, len(s.days), s.cfg.Workers, func(i int) error {
		if d := s.days[i].settle(extent.All); !d.known.Extent.Contains(d.inParts) {
			return errContradictory
		}
		return nil
	})
}

// applyLoaded applies the edits of the index. Adding up each day's known takes longest,
// so that is done beside the rest, for the days whose known has only grown.
func (s *Store) applyLoaded(edits []*index.Edit) {
	byDay := map[extent.Day][]*index.Day{}
	for _, e := range edits {
		for i, d := range e.Days {
			byDay[d.Day] = append(byDay[d.Day], &e.Days[i])
		}
	}
	type sum struct {
		day      extent.Day
		terms    []*extent.Known
		known    extent.Known
		timeless extent.Extent
	}
	var sums []*sum
	for _, day := range slices.Sorted(maps.Keys(byDay)) {
		if slices.ContainsFunc(byDay[day], func(d *index.Day) bool { return d.Forget != nil }) {
			continue
		}
		next := &sum{day: day}
		for _, d := range byDay[day] {
			if d.Known != nil {
				next.terms, d.Known = append(next.terms, d.Known), nil
			}
		}
		sums = append(sums, next)
	}
	rest := sched.NewGroup(s.rt)
	rest.Go(func() {
		for _, e := range edits {
			s.noteTimeless(e)
			s.apply(e)
		}
	})
	_ = sched.Each(s.rt, len(sums), s.cfg.Workers, func(i int) error {
		all := sums[i]
		for _, more := range all.terms {
			all.timeless, all.known = stillTimeless(all.timeless, all.known.Extent, more), all.known.Union(*more)
		}
		return nil
	})
	rest.Wait()
	for _, all := range sums {
		s.dayIfAny(all.day).known, s.found.timeless[all.day] = all.known, all.timeless
	}
}

// keepOnlyKnown strips an edit of a damaged index to what holds whichever
// edits around it are lost. Parts are found again in the bucket.
func keepOnlyKnown(e *index.Edit) {
	if e.Log != nil {
		e.Log.Segments = nil
	}
	for i, d := range e.Days {
		e.Days[i] = index.Day{Day: d.Day, Known: d.Known, Abandoned: d.Abandoned, Disowned: d.Disowned, Tenants: d.Tenants}
	}
}

// readLog scans the segments that the index lists, and any that it may have forgotten. The index is applied meanwhile.
func (s *Store) readLog(ctx context.Context, entries []disk.Entry, loaded index.Loaded) error {
	toScan := s.sortSegments(entries, loaded.Damaged)
	scanned, failures := make([]*segment.Scanned, len(toScan)), make([]error, len(toScan))
	applying := sched.NewGroup(s.rt)
	applying.Go(func() { s.applyLoaded(loaded.Edits) })
	err := sched.Each(s.rt, len(toScan), s.cfg.Workers, func(i int) error {
		scanned[i], failures[i] = s.scanPatiently(ctx, toScan[i])
		if errors.Is(failures[i], fs.ErrNotExist) || errors.Is(failures[i], wal.ErrUnreadable) {
			return nil
		}
		return failures[i]
	})
	applying.Wait()
	if s.lastCommit = s.listed.Commit; s.cfg.StakeOf != nil {
		s.startStake = s.cfg.StakeOf(s.meta)
	}
	for i, file := range scanned {
		var seg *logSegment
		if file != nil {
			seg, failures[i] = s.addScanned(file), file.Unreadable
		} else {
			seg = s.addSegment(&segment.Segment{Number: toScan[i].Number}, dormant, toScan[i].Length)
			seg.mark.Missing = errors.Is(failures[i], fs.ErrNotExist)
		}
		if file == nil || file.Fault() != nil {
			s.keep(seg, kept.Loud, false)
			// Bytes that could not be read may be the zeros past the last write, so only the index can give the length.
			seg.length, seg.unsized = cmp.Or(toScan[i].Length, seg.length), toScan[i].Length == 0
		}
		if file == nil || file.Damaged {
			s.cfg.Log.Error("a log segment is missing, damaged or unreadable", "segment", segment.Name(toScan[i].Number), "err", failures[i])
			s.boot.Damaged = true
		}
	}
	s.inheritMarks()
	s.lastNumber = s.lastLogged()
	for _, d := range s.days {
		for _, t := range d.tombstones {
			s.lastNumber = max(s.lastNumber, t.Commit)
		}
	}
	return err
}

// sortSegments returns the segments that a start must scan, and takes over the others.
// Those stay dormant, and so cost it nothing, unless they are kept or a part is lost before they expire.
func (s *Store) sortSegments(entries []disk.Entry, indexDamaged bool) (toScan []index.Segment) {
	toScan, s.found.indexDamaged = slices.Clone(s.listed.Segments), indexDamaged
	isListed := func(number uint64) bool {
		return slices.ContainsFunc(toScan, func(o index.Segment) bool { return o.Number == number })
	}
	sizes := map[uint64]int64{}
	for _, e := range entries {
		number, isSegment := segment.ParseName(e.Name)
		switch {
		case wal.IsUnfinished(e.Name):
			s.found.leftovers = append(s.found.leftovers, e.Name)
		case !isSegment || isListed(number):
		case (e.Err != nil || e.Size > wal.HeaderBytes) && (indexDamaged || number > s.listed.Last):
			// A segment is listed before it is written to, so the index has lost edits.
			toScan, s.boot.Damaged, s.found.indexDamaged = append(toScan, index.Segment{Number: number}), true, true
		default: // also one that seems to be empty, whose name must not be used again
			sizes[number], s.lastSegment = e.Size, max(s.lastSegment, number)
		}
	}
	for _, number := range slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(s.marks.Kept), maps.Keys(sizes))))) {
		if size, isThere := sizes[number]; !isListed(number) {
			seg := s.addSegment(&segment.Segment{Number: number}, dormant, size)
			seg.unsized, seg.mark.Missing = true, !isThere
		}
	}
	return toScan
}

func (s *Store) scan(seg index.Segment) (*segment.Scanned, error) {
	return segment.Scan(wal.Scanner{Runtime: s.rt, Workers: s.cfg.Workers}, s.logDir, seg.Number, seg.Length, s.cfg.Table)
}

// whileUnreadable repeats a read for as long as a start waits for its disk. A start that goes on without its
// index or a segment is forgetful, and that is a doubt if other members' disks have the same trouble.
// A read that stalls has not failed, so that is waited for without end.
func (s *Store) whileUnreadable(ctx context.Context, read func() (unreadable, err error)) error {
	const patience = 30 * time.Second
	var pause sched.Backoff
	for until := s.rt.Uptime() + patience; ; {
		switch unreadable, err := read(); {
		case disk.Hung(unreadable):
			s.cfg.Log.Warn("the start is waiting for the disk", "err", unreadable)
			until = s.rt.Uptime() + patience
		case unreadable == nil || s.rt.Uptime() >= until:
			return err
		}
		if !sched.Sleep(ctx, s.rt, pause.Next(retryInterval/4, patience/8)) {
			return ctx.Err()
		}
	}
}

func (s *Store) scanPatiently(ctx context.Context, seg index.Segment) (file *segment.Scanned, err error) {
	err = s.whileUnreadable(ctx, func() (unreadable, err error) {
		if file != nil {
			_ = file.Close() // only read
		}
		if file, err = s.scan(seg); err == nil {
			unreadable = file.Unreadable
		} else if errors.Is(err, wal.ErrUnreadable) && !disk.BadInode(err) {
			unreadable = err
		}
		return unreadable, err
	})
	return file, err
}

// addScanned adds a segment's writes to known, also those whose rows are lost.
func (s *Store) addScanned(file *segment.Scanned) *logSegment {
	seg := s.addSegment(file.Segment, ended, file.Length())
	seg.mark.Taken = file.Intact
	for _, cell := range knownOfAll(&file.Entries, func(_ int, e *segment.Entry) bool { seg.note(e); return s.counts(e) }) {
		d := s.day(cell.Day)
		d.known = d.known.Union(cell.Known)
		s.found.timeless.drop(cell.Day, cell.Known.Extent)
	}
	if file.Shipped {
		s.lastShipped = max(s.lastShipped, seg.lastCommit)
	} else {
		s.lastCommit = max(s.lastCommit, seg.lastCommit)
	}
	s.found.scanned = append(s.found.scanned, file)
	s.found.replay = append(s.found.replay, replayJob{segment: seg, entries: file.Entries})
	return seg
}

// allKnown returns the known and abandoned writes of every day that has any.
func (s *Store) allKnown() (days []sealfile.Day) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range s.days {
		if known := d.settle(extent.All).known; !known.Extent.IsEmpty() || !d.abandoned.IsEmpty() {
			days = append(days, sealfile.Day{Day: d.number, Known: known, Abandoned: d.abandoned})
		}
	}
	return days
}

func (s *Store) digest() extent.Digest {
	var buf []byte
	for _, d := range s.allKnown() {
		if !d.Known.Extent.IsEmpty() {
			buf = d.Known.Extent.Append(binary.LittleEndian.AppendUint32(buf, uint32(d.Day)))
		}
	}
	return extent.DigestOf(buf)
}
