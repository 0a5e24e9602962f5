package place

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// A file claims its writes whatever has been purged from it. If a whole site is put back to before a purge, the cluster has
// those rows again. So each backup records the purges. The first to find one undone records a Revival, and later ones keep that.

// Lines says what a cluster keeps when a backup begins.
type Lines struct {
	// The backup is of the days from Horizon on. Those from PurgeLine on are only hidden.
	PurgeLine, Horizon extent.Day
	// Cuts are the tenants' rows that are hidden, and Purges those that nodes erase or are about to.
	Cuts, Purges []Cut
	// Rules is the version of the tenants' rules that those are from.
	Rules quorum.Epoch
}

// Revival says that the files from before the backup Found may lack a tenant's rows from From to before Before, which are no longer purged.
type Revival struct {
	Tenant string `json:"tenant" cbor:"1,keyasint"`
	From   int64  `json:"from" cbor:"2,keyasint"`
	Before int64  `json:"before" cbor:"3,keyasint"`
	Found  ID     `json:"found" cbor:"4,keyasint"`
}

// afterAll sorts after the id of every backup.
const afterAll ID = "~"

// cutTable has each tenant's latest cut.
type cutTable map[string]int64

func tableOf(cuts []Cut) cutTable {
	t := make(cutTable, len(cuts))
	for _, c := range cuts {
		t[c.Tenant] = max(t.of(c.Tenant), c.Before)
	}
	return t
}

func (t cutTable) of(tenant string) int64 {
	if before, ok := t[tenant]; ok {
		return before
	}
	return math.MinInt64
}

func (t cutTable) list() (cuts []Cut) {
	for _, tenant := range slices.Sorted(maps.Keys(t)) {
		cuts = append(cuts, Cut{Tenant: tenant, Before: t[tenant]})
	}
	return cuts
}

// NotePurges records more that the backup's files may have been erased by.
func (d *Draft) NotePurges(purges []Cut) {
	d.manifest.Purges = tableOf(slices.Concat(d.manifest.Purges, purges)).list()
}

// RecordPurges is NotePurges for rows that are about to be added. It stores any new ones at once, since the backup may never finish.
// It may be called concurrently.
func (d *Draft) RecordPurges(ctx context.Context, purges []Cut) error {
	if len(purges) == 0 {
		return nil
	}
	if err := d.recording.Acquire(ctx); err != nil {
		return err
	}
	defer d.recording.Release()
	if known := tableOf(d.manifest.Purges); !slices.ContainsFunc(purges, func(c Cut) bool { return known.of(c.Tenant) < c.Before }) {
		return nil
	}
	return d.writeBegun(ctx, purges)
}

// writeBegun marks the backup as unfinished, with some more purges.
func (d *Draft) writeBegun(ctx context.Context, purges []Cut) error {
	m := &d.manifest
	begun := Manifest{ID: m.ID, Cluster: m.Cluster, Began: m.Began, Horizon: m.Horizon, PurgeLine: m.PurgeLine}
	begun.Purges = tableOf(slices.Concat(m.Purges, purges)).list()
	encoded, err := begun.encode()
	if err == nil {
		err = d.place.put(ctx, string(m.ID)+begunSuffix, encoded)
	}
	if err == nil {
		m.Purges = begun.Purges
	}
	return err
}

// erasedBy returns the purges that a backup's files may have been erased by. b277ae0 and earlier did not tell purged from hidden.
// Of their cuts, one counts if it has gone back with no later version of the rules, which an operator's undoing would have made.
func (m *Manifest) erasedBy(now Lines) []Cut {
	if m.PurgeLine != nil || now.Rules > m.Rules {
		return m.Purges
	}
	hidden := tableOf(now.Cuts)
	return slices.DeleteFunc(slices.Clone(m.Cuts), func(c Cut) bool { return c.Before <= hidden.of(c.Tenant) })
}

// undone returns a revival for each of some purges that no longer stands.
func (now Lines) undone(purges []Cut, found ID) (revivals []Revival) {
	purged, seen := tableOf(now.Purges), map[Cut]bool{}
	for _, c := range purges {
		r := Revival{Tenant: c.Tenant, From: purged.of(c.Tenant), Before: c.Before, Found: found}
		if r.Before > max(r.From, now.PurgeLine.Start()) && !seen[c] {
			revivals, seen[c] = append(revivals, r), true
		}
	}
	return revivals
}

// Undone returns the purges that the backup's files may have been erased by, and that its cluster has since been put back from.
func (m *Manifest) Undone(now Lines) []Revival { return now.undone(m.erasedBy(now), afterAll) }

// findRevivals compares the cluster's lines with those of the backup whose files the draft takes, and of all later ones.
func (d *Draft) findRevivals(ctx context.Context, l *listing, base *Manifest) error {
	now, m := d.lines, &d.manifest
	earlier, purged := base.erasedBy(now), tableOf(now.Purges)
	m.Unread = slices.DeleteFunc(base.Unread, func(id ID) bool { return id < l.floor })
	for _, id := range l.writers() {
		if id <= base.ID || id == m.ID {
			continue
		}
		switch later, err := d.place.recordOf(ctx, l, id); {
		case errors.Is(err, ErrDamaged), errors.Is(err, fs.ErrNotExist):
			m.Unread = append(m.Unread, id)
		case err != nil:
			return err
		default:
			earlier = append(earlier, later.Purges...)
		}
	}
	m.Revivals = slices.DeleteFunc(base.Revivals, func(r Revival) bool { return r.Before <= max(purged.of(r.Tenant), now.PurgeLine.Start()) })
	if len(now.undone(earlier, m.ID)) > 0 {
		earlier = append(earlier, d.olderPurges(ctx, l, base.ID)...)
	}
	m.Revivals = append(m.Revivals, now.undone(earlier, m.ID)...)
	return nil
}

// olderPurges returns the purges within a day that the backups before base recorded. A tenant may have been purged more than once, and a row
// from later on that day does not show that a file escaped the first. One that was found undone before keeps that revival instead:
// it has erased no file since.
func (d *Draft) olderPurges(ctx context.Context, l *listing, base ID) (purges []Cut) {
	m, found := &d.manifest, map[Cut]ID{}
	note := func(revivals []Revival) {
		for _, r := range revivals {
			c := Cut{Tenant: r.Tenant, Before: r.Before}
			found[c] = max(found[c], r.Found)
		}
	}
	note(m.Revivals)
	for _, id := range slices.Backward(l.backups) {
		if id >= base {
			continue
		}
		old, _ := d.place.recordOf(ctx, l, id)
		note(old.Revivals)
		for _, c := range old.Purges {
			switch {
			case c.Before == extent.DayOf(c.Before).Start():
			case found[c] <= id:
				purges = append(purges, c)
			default:
				if kept := d.lines.undone([]Cut{c}, found[c]); len(kept) > 0 && !slices.Contains(m.Revivals, kept[0]) {
					m.Revivals = append(m.Revivals, kept[0])
				}
			}
		}
	}
	return purges
}

// writers returns the backups that have not expired, with those of which only files of rows are left.
func (l *listing) writers() []ID {
	ids := slices.Clone(l.backups)
	for _, name := range l.names {
		if writer, _, ok := parseRowsName(name); ok && writer >= l.floor {
			ids = append(ids, writer)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// recordOf returns what a backup has recorded. One that an earlier release left unfinished has recorded nothing.
func (p Place) recordOf(ctx context.Context, l *listing, id ID) (Manifest, error) {
	suffix := manifestSuffix
	if l.has(string(id) + begunSuffix) {
		if suffix = begunSuffix; l.sizes[string(id)+suffix] == 0 {
			return Manifest{}, nil
		}
	}
	m, err := p.manifestIn(ctx, l, id, suffix)
	if err != nil {
		return Manifest{}, err
	}
	return *m, nil
}

// DisclaimErased takes the keys of revived tenants out of a file's extent, unless the file shows that it was not erased.
// It does so too if it fails to read the file. So it looks again at one that is listed without them, and may give them back.
func (p Place) DisclaimErased(ctx context.Context, revivals []Revival, f *File) error {
	writer, _, _ := parseRowsName(f.Name)
	lister, _ := idIn(f.listedIn, manifestSuffix)
	revivals = slices.DeleteFunc(slices.Clone(revivals), func(r Revival) bool {
		return writer >= r.Found || f.Day.End() < r.From || r.Before <= f.Day.Start()
	})
	unproven, again := f.Extent, false
	for _, r := range revivals {
		if keys := rows.TenantRange(r.Tenant); lister < r.Found {
			unproven = unproven.Without(keys)
		} else {
			again = again || !f.Extent.Keys().Overlaps(keys)
		}
	}
	settled := unproven.Equal(f.Extent)
	if settled && !again {
		return nil
	}
	err := p.Peek(ctx, *f, func(reader *part.Reader) (err error) {
		proven := f.Extent
		if f.isDescribedBy(reader.Footer()) {
			for _, r := range revivals {
				proven = proven.Union(reader.Footer().Extent.Clip(rows.TenantRange(r.Tenant)))
			}
		}
		for _, r := range revivals {
			keys, has := rows.TenantRange(r.Tenant), true
			if proven.Keys().Overlaps(keys) {
				if has, err = reader.HasRows(r.Tenant, r.From, r.Before-1); err != nil {
					return err
				}
			}
			if !has {
				proven = proven.Without(keys)
			}
		}
		f.Extent = proven
		return nil
	})
	if err == nil || settled {
		return nil
	}
	f.Extent = unproven
	return err
}
