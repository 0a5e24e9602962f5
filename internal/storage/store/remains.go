package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A search takes the store's files at one instant, and must show each of them to be clean. One that cannot be read, is being
// fetched, waits to be deleted or has gone unjudged is not. Files keep their verdicts, so a search reads only what is new.

const (
	// A search tries so many instants, since files come and go, and waits settlePause between two.
	searchAttempts = 8
	settlePause    = 250 * time.Millisecond
)

// Remnant is a file that has, or may have, purged rows of a tenant.
type Remnant struct{ Tenant, File string }

// Undisturbed returns how long ago the latest rows came that the store has since got rid of, or else it was opened.
// Rows that came later are still here for a search to find.
func (s *Store) Undisturbed() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.rt.Uptime() - s.passedAt
}

// LoggedRemnants returns a remnant in the log for each tenant that has any of some purges. Every row of a head is in the log too.
// With unopened set it includes the segments that cannot be searched to their ends.
func (s *Store) LoggedRemnants(ctx context.Context, purges tenant.Purges, unopened bool) (remnants []Remnant, err error) {
	if err := s.awaitReadable(ctx, nil); err != nil {
		return nil, err
	}
	var all, readable []*logSegment
	s.locked(func() {
		all = slices.Clone(s.segments)
		readable = slices.DeleteFunc(slices.Clone(all), func(seg *logSegment) bool { return seg.stage == dormant || seg.haste == distrusted })
	})
	if err := s.awaitReadable(ctx, readable); err != nil {
		return nil, err
	}
	purges = slices.Clone(purges)
	for _, seg := range readable {
		found, err := seg.Purged(ctx, purges)
		if err != nil {
			return nil, err
		}
		for _, name := range found {
			remnants = append(remnants, Remnant{name, segment.Name(seg.Number)})
			purges = slices.DeleteFunc(purges, func(p tenant.Purge) bool { return p.Tenant == name })
		}
	}
	if unopened {
		remnants = append(remnants, s.unsearched(all, readable, purges)...)
	}
	return remnants, nil
}

// unsearched returns the remnants that may lie in the bytes of some segments which a search has not read.
func (s *Store) unsearched(all, read []*logSegment, purges tenant.Purges) (remnants []Remnant) {
	var unread, torn *logSegment
	s.locked(func() {
		for _, seg := range all {
			switch {
			case seg.mark.Missing:
			case seg.Torn || seg.stage == dormant && seg.mark.Kept():
				torn = cmp.Or(torn, seg)
			case !slices.Contains(read, seg):
				unread = cmp.Or(unread, seg)
			}
		}
	})
	for _, p := range purges {
		// The index lists the tenants of every write that counts. Torn bytes may have another's.
		if seg := cmp.Or(torn, unread); seg != nil && (torn != nil && p.Series != nil || s.hadTenantOf(p)) {
			remnants = append(remnants, Remnant{p.Tenant, segment.Name(seg.Number)})
		}
	}
	return remnants
}

func (s *Store) hadTenantOf(p tenant.Purge) bool {
	return slices.Contains(s.Tenants(p.Keys()), p.Tenant) || slices.Contains(s.UnflushedTenants(p.Keys()), p.Tenant)
}

// StoredRemnants returns the bucket's remnants of some purges. It also lists the bucket, since the store knows
// of no upload that ended after it was given up. Those are then adopted, so that they can be erased.
func (s *Store) StoredRemnants(ctx context.Context, purges tenant.Purges) (remnants []Remnant, err error) {
	objects, err := s.cfg.Bucket.List(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the bucket: %w", err)
	}
	objects = slices.DeleteFunc(objects, func(o disk.Entry) bool { return !isPart(o) })
	for attempt := 1; ; attempt++ {
		var unsettled []Remnant
		for _, d := range s.doubtful(objects, purges) {
			found, settled := s.judge(ctx, d)
			for _, p := range found {
				if settled {
					remnants = append(remnants, Remnant{p.Tenant, d.Name})
				} else {
					unsettled = append(unsettled, Remnant{p.Tenant, d.Name})
				}
			}
		}
		if len(remnants) > 0 || len(unsettled) == 0 || attempt == searchAttempts || !sched.Sleep(ctx, s.rt, settlePause) {
			remnants = append(remnants, unsettled...)
			break
		}
	}
	if left := s.cfg.Bucket.Leftovers(); len(left) > 0 {
		for _, p := range purges {
			remnants = append(remnants, Remnant{p.Tenant, left[0]})
		}
	}
	return remnants, ctx.Err()
}

// doubt is a file that is not known to be clean of some purges.
type doubt struct {
	disk.Entry
	// file is nil for an object that the store does not track.
	file   *file
	purges tenant.Purges
}

// doubtful returns, in order, the files that are not known to be clean at this instant, and the other objects of a listing.
func (s *Store) doubtful(objects []disk.Entry, purges tenant.Purges) (doubts []doubt) {
	s.mu.Lock()
	listed := map[*file]disk.Entry{}
	for _, o := range objects {
		day, _, named := part.ParseName(o.Name)
		if f := s.fileNamed(o.Name); f != nil {
			listed[f] = o
		} else if likely := only(purges, func(p tenant.Purge) bool { return !named || p.During(day.Start(), day.End()) }); len(likely) > 0 {
			doubts = append(doubts, doubt{o, nil, likely})
		}
	}
	for _, f := range s.files {
		if likely := f.mayHaveRowsOf(purges); len(likely) > 0 {
			o, ok := listed[f]
			if o.Name = f.name(); !ok && f.about != nil {
				o.Size = f.about.Size
			}
			doubts = append(doubts, doubt{o, f, likely})
		}
	}
	s.mu.Unlock()
	slices.SortFunc(doubts, func(a, b doubt) int { return cmp.Compare(a.Name, b.Name) })
	return doubts
}

// mayHaveRowsOf returns the purges of which a file is not known to be clean. The caller holds Store.mu.
func (f *file) mayHaveRowsOf(purges tenant.Purges) tenant.Purges {
	if f.deriving { // it is as clean as its sources, which stay until it is done
		return nil
	}
	about := f.about
	if about != nil {
		purges = purges.In(about.Keys)
	}
	return only(purges, func(p tenant.Purge) bool {
		switch {
		case !p.During(f.day.Start(), f.day.End()), about != nil && !about.MayHave(p.Tenant):
			return false
		case p.Series == nil || about == nil || about.Quarantined:
			return true
		}
		return p.MayLieIn(about.Keys, about.MinTime, about.MaxTime) && !slices.Contains(f.cleanOf, p.Series.ID)
	})
}

func only(purges tenant.Purges, keep func(tenant.Purge) bool) (kept tenant.Purges) {
	for _, p := range purges {
		if keep(p) {
			kept = append(kept, p)
		}
	}
	return kept
}

// judge reads a file, and returns the purges of which it may have rows. The verdict is not
// settled if the file is on its way in or out, since its rows may then be in another, or in a pack's gap.
func (s *Store) judge(ctx context.Context, d doubt) (found tenant.Purges, settled bool) {
	_, _, named := part.ParseName(d.Name)
	if d.file != nil && d.Size == 0 && !d.file.listed.Load() {
		return d.purges, false
	}
	err := d.Err
	if found = d.purges; named && err == nil {
		found, err = s.purgedIn(ctx, d)
	}
	switch missing := errors.Is(err, fs.ErrNotExist); {
	case missing && d.file != nil && !d.file.listed.Load():
		return found, false
	case missing:
		return nil, true
	case len(found) > 0 && named && d.file == nil:
		s.recheckStrays()
	}
	return found, true
}

// purgedIn returns the purges of which a part has rows, or after an error may have.
func (s *Store) purgedIn(ctx context.Context, d doubt) (found tenant.Purges, _ error) {
	object, err := s.cfg.Bucket.Open(ctx, d.Name)
	if err != nil {
		return d.purges, err
	}
	defer object.Close()
	reader, err := part.Open(d.Name, s.readerOf(ctx, object, asUsual), d.Size, nil)
	if err != nil {
		return d.purges, err
	}
	for _, p := range d.purges {
		has, failure := reader.HasPurged(p)
		if err = cmp.Or(err, failure); has || failure != nil {
			found = append(found, p)
		} else if d.file != nil {
			s.noteClean(d.file, p)
		}
	}
	return found, err
}
