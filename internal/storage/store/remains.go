package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// Remnant is a file that has, or may have, purged rows of a tenant.
type Remnant struct{ Tenant, File string }

// LoggedRemnants returns a remnant in the log for each tenant that has any of some purges. Every row of a head is in the log too.
// With unopened set it includes the segments that are not read any more, if the store ever had the tenant.
func (s *Store) LoggedRemnants(ctx context.Context, purges tenant.Purges, unopened bool) (remnants []Remnant, err error) {
	if err := s.awaitReadable(ctx, nil); err != nil {
		return nil, err
	}
	var readable, blind []*logSegment
	s.locked(func() {
		for _, seg := range s.segments {
			isOpen := seg.stage != dormant && seg.haste != distrusted
			if isOpen {
				readable = append(readable, seg)
			}
			if unopened && (!isOpen || seg.Torn) && !seg.mark.Missing {
				blind = append(blind, seg)
			}
		}
	})
	if err := s.awaitReadable(ctx, readable); err != nil {
		return nil, err
	}
	purges = slices.Clone(purges)
	for _, seg := range readable {
		for _, name := range seg.Purged(purges) {
			remnants = append(remnants, Remnant{name, segment.Name(seg.Number)})
			purges = slices.DeleteFunc(purges, func(p tenant.Purge) bool { return p.Tenant == name })
		}
	}
	for _, p := range purges {
		if len(blind) > 0 && s.hadTenantOf(p) {
			remnants = append(remnants, Remnant{p.Tenant, segment.Name(blind[0].Number)})
		}
	}
	return remnants, nil
}

// hadTenantOf reports whether a segment that cannot be searched may have rows of a purge.
func (s *Store) hadTenantOf(p tenant.Purge) bool {
	return slices.Contains(s.Tenants(p.Keys()), p.Tenant) || slices.Contains(s.UnflushedTenants(p.Keys()), p.Tenant)
}

// StoredRemnants returns the bucket's remnants of some purges. It goes by a listing, since the index leaves out the files that
// wait to be deleted, and any upload that ended after it was given up. Those are then adopted, so that they can be erased.
func (s *Store) StoredRemnants(ctx context.Context, purges tenant.Purges) (remnants []Remnant, err error) {
	objects, err := s.cfg.Bucket.List(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the bucket: %w", err)
	}
	for _, o := range slices.DeleteFunc(objects, func(o disk.Entry) bool { return !isPart(o) }) {
		var listed *Part
		day, id, named := part.ParseName(o.Name)
		tracked := !named
		s.locked(func() {
			if f := s.files[fileKey{day, id}]; f != nil && named {
				listed, tracked = f.part, true
			}
		})
		likely := purges
		if listed != nil {
			likely = slices.DeleteFunc(slices.Clone(purges.In(listed.Keys)), func(p tenant.Purge) bool {
				return !listed.MayHave(p.Tenant) || p.Series != nil && !listed.Quarantined && !listed.MayHaveRowsOf(p)
			})
		}
		found := s.purgedIn(ctx, o, listed, likely)
		for _, p := range found {
			remnants = append(remnants, Remnant{p.Tenant, o.Name})
		}
		if len(found) > 0 && !tracked {
			s.locked(func() { s.strayUnread = true })
			s.wakeRechecker.Notify()
		}
	}
	return remnants, ctx.Err()
}

// purgedIn returns the purges of which an object has rows. What cannot be read may have any. listed is its part, or nil.
func (s *Store) purgedIn(ctx context.Context, o disk.Entry, listed *Part, likely tenant.Purges) tenant.Purges {
	day, _, named := part.ParseName(o.Name)
	likely = slices.DeleteFunc(slices.Clone(likely), func(p tenant.Purge) bool { return named && !p.During(day.Start(), day.End()) })
	if len(likely) == 0 || o.Err != nil || !named {
		return likely
	}
	var reader *part.Reader
	object, err := s.cfg.Bucket.Open(ctx, o.Name)
	if err == nil {
		defer object.Close()
		reader, err = part.Open(o.Name, object, o.Size, nil)
	}
	return slices.DeleteFunc(likely, func(p tenant.Purge) bool {
		has, err := false, err
		if err == nil {
			has, err = reader.HasPurged(p)
		}
		if !has && err == nil && listed != nil {
			listed.NoteCleanOf(p)
		}
		return !has && (err == nil || errors.Is(err, fs.ErrNotExist))
	})
}
