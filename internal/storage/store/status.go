package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/bucket"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// PartStatus describes a listed part to an operator.
type PartStatus struct {
	part.Info
	// File is the name in the bucket, and Kind that of the claim that made it.
	File string
	Kind lineage.Kind
	// Quarantined means that the file is damaged, and Cause says how.
	Quarantined bool
	Cause       string
}

// Parts returns every listed part, by day and then by age.
func (s *Store) Parts() []PartStatus {
	parts := slices.Collect(s.listedParts())
	all := make([]PartStatus, len(parts))
	for i, p := range parts {
		all[i] = PartStatus{Info: p.Info, File: p.file.name(), Kind: p.Kind, Quarantined: p.Quarantined}
		if p.Quarantined {
			all[i].Cause = p.damage.Cause
		}
	}
	return all
}

// LostPart is the share of a part that was lost here and has not been got back.
type LostPart struct {
	ID     lineage.PartID
	Extent extent.Extent
	Cause  string
}

// Lost names the parts behind a day's wants in keys.
func (s *Store) Lost(keys extent.Range, day extent.Day) (parts []LostPart) {
	s.mu.Lock()
	defer s.mu.Unlock()
	d := s.dayIfAny(day).settle(keys)
	for _, l := range d.lost {
		if e := l.Extent.Clip(keys).Intersect(d.known.Extent).Subtract(d.held); !e.IsEmpty() {
			parts = append(parts, LostPart{l.ID, e, l.Cause})
		}
	}
	return parts
}

// LostWithout returns the writes on the days from from to to that were lost here, in parts that had no row of the tenant.
func (s *Store) LostWithout(tenant string, from, to extent.Day) (lost extent.ByDay) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range s.daysIn(from, to) {
		var extents []extent.Extent
		for _, l := range d.lost {
			if l.Tenants.Lacks(tenant) {
				extents = append(extents, l.Extent)
			}
		}
		lost = lost.With(d.number, extent.UnionAll(extents...))
	}
	return lost
}

// Tenants returns, sorted, the tenants that have or had rows or labels here and whose range overlaps keys.
func (s *Store) Tenants(keys extent.Range) []string {
	tenants := s.UnflushedTenants(keys)
	s.locked(func() {
		for _, d := range s.days {
			tenants = append(tenants, d.tenants...)
		}
	})
	slices.Sort(tenants)
	return slices.DeleteFunc(slices.Compact(tenants), func(t string) bool { return !rows.TenantRange(t).Overlaps(keys) })
}

// Stats is a store's size and health.
type Stats struct {
	// Parts includes those that are Quarantined.
	Parts, Claims, Quarantined int
	// Bytes is the size of the parts, LogBytes that of the log, and HeadBytes the memory of unflushed rows.
	Bytes, LogBytes, HeadBytes int64
	// ParkedRows are those whose replay has been put off.
	ParkedRows int64
	// FreeBytes and TotalBytes are those of the fuller disk: that of Config.Dir, or that of a local bucket.
	FreeBytes, TotalBytes int64
	// PartsFreeBytes and PartsTotalBytes are those of the bucket's disk, or of Config.Dir if the bucket is remote.
	PartsFreeBytes, PartsTotalBytes int64
	// DirFreeBytes is that of Config.Dir, and TwoDisks says that the bucket is on another disk.
	DirFreeBytes int64
	TwoDisks     bool
	// DiskError is a recent failure to write that no success has followed.
	DiskError string
	// BucketError says why a remote bucket is away.
	BucketError string
	// Unread names the files that may have any rows, since they could not be read, and that have not been given up.
	Unread []string
	// LastScrub is zero if no scrub has finished.
	LastScrub time.Time
	// ScrubInterval is that of the Config.
	ScrubInterval time.Duration
}

// Stats returns the store's size and health.
func (s *Store) Stats() Stats {
	stats := Stats{ScrubInterval: s.cfg.ScrubInterval}
	stats.Unread = s.awaitedUnread()
	s.measureDisks(&stats)
	if err := s.BucketAway(); err != nil {
		stats.BucketError = err.Error()
	}
	s.foldLong(extent.MinDay, extent.MaxDay) // a start leaves the claims since the checkpoint unfolded
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range s.days {
		stats.Parts, stats.Claims = stats.Parts+len(d.parts), stats.Claims+d.catalog.length
		stats.Bytes, stats.Quarantined = stats.Bytes+d.bytes, stats.Quarantined+d.quarantined
		for _, p := range d.parked {
			stats.ParkedRows += p.rows
		}
	}
	for _, seg := range s.segments {
		stats.LogBytes += seg.length
	}
	if stats.HeadBytes = s.headBytes; s.scrubbed != 0 {
		stats.LastScrub = time.UnixMilli(s.scrubbed)
	}
	if err := s.diskError(); err != nil {
		stats.DiskError = err.Error()
	}
	return stats
}

// troubleTime is how long a failure to write is reported if nothing is written after it.
const troubleTime = 30 * time.Second

// The things that a store writes, each with its own last failure.
const (
	logTrouble = iota
	indexTrouble
	bucketTrouble
	troubleSources
)

type trouble struct {
	err error
	at  time.Duration
}

// noteDisk records the outcome of a write.
func (s *Store) noteDisk(source int, err error) {
	// A write that its caller gave up says nothing of the disk. Only a remote bucket has deadlines of its own.
	if errors.Is(err, context.Canceled) || (errors.Is(err, context.DeadlineExceeded) && !s.cfg.RemoteBucket) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil || errors.Is(err, bucket.ErrAway) { // which is reported apart
		s.troubles[source].err = nil
		return
	}
	if s.diskError() == nil {
		s.cfg.Log.Error("cannot write to the disk", "err", err)
	}
	s.troubles[source] = trouble{err, s.rt.Uptime()}
	s.wakeFlusher.Notify() // it may be able to free space
}

// CannotWrite reports whether Stats would have a DiskError.
func (s *Store) CannotWrite() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.diskError() != nil
}

func (s *Store) diskError() error {
	var errs []error
	for source, t := range s.troubles {
		retrying := source == bucketTrouble && s.flushFailed // an upload that hangs takes longer than troubleTime to fail again
		if t.err != nil && (retrying || s.rt.Uptime() < t.at+troubleTime) {
			errs = append(errs, t.err)
		}
	}
	return errors.Join(errs...)
}

func (s *Store) diskIsFull() bool { return s.reserve.short || disk.Full(s.diskError()) }

// SizeOn estimates the bytes of the rows in keys on the days from from to to.
func (s *Store) SizeOn(keys extent.Range, from, to extent.Day) (bytes int64) {
	for _, d := range s.shown(from, to) {
		bytes += sizeWithin(d.view.Load().on(keys), extent.Ranges{keys})
	}
	return bytes
}

// SizeOutside estimates the bytes of one day's rows on other keys than the given ones.
// It is zero only if there are no such rows: those that are still in the log count as a byte.
func (s *Store) SizeOutside(keys extent.Ranges, day extent.Day) (bytes int64) {
	var parts []*Part
	var held extent.Extent
	s.locked(func() {
		d := s.dayIfAny(day).settle(extent.All)
		parts, held = d.parts, d.held
	})
	outside := held.Keys().Subtract(keys)
	if len(outside) == 0 {
		return 0
	}
	return max(sizeWithin(parts, outside), 1)
}

// sizeWithin takes a part's bytes to be spread evenly over the keys of its writes. Its own keys may be a million times wider.
func sizeWithin(parts []*Part, keys extent.Ranges) (bytes int64) {
	for _, p := range parts {
		switch {
		case p.Extent.IsEmpty():
		case keys.Covers(p.Extent.Hull()):
			bytes += p.Size
		case keys.Overlaps(p.Extent.Hull()):
			live := p.Extent.Keys()
			bytes += int64(float64(p.Size) * live.Intersect(keys).Fraction() / live.Fraction())
		}
	}
	return bytes
}
