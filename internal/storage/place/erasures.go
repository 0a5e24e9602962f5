package place

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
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
}

// Revival says that the files from before the backup Found may lack a tenant's rows from From to before Before, which are no longer purged.
type Revival struct {
	Tenant string `json:"tenant" cbor:"1,keyasint"`
	From   int64  `json:"from" cbor:"2,keyasint"`
	Before int64  `json:"before" cbor:"3,keyasint"`
	Found  ID     `json:"found" cbor:"4,keyasint"`
}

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

// findRevivals compares the cluster's lines with those of the backup whose files the draft takes, and of all later ones.
func (d *Draft) findRevivals(ctx context.Context, l *listing, base *Manifest) error {
	now, earlier := d.lines, base.Purges
	if base.PurgeLine == nil { // b277ae0 and earlier did not tell purged from hidden
		hidden := tableOf(now.Cuts)
		earlier = slices.DeleteFunc(base.Cuts, func(c Cut) bool { return c.Before <= hidden.of(c.Tenant) })
	}
	m, purged := &d.manifest, tableOf(now.Purges)
	m.Unread = slices.DeleteFunc(base.Unread, func(id ID) bool { return id < l.floor })
	for _, id := range l.backups {
		if id <= base.ID || id == m.ID {
			continue
		}
		switch purges, err := d.place.purgesOf(ctx, l, id); {
		case errors.Is(err, ErrDamaged), errors.Is(err, fs.ErrNotExist):
			m.Unread = append(m.Unread, id)
		case err != nil:
			return err
		default:
			earlier = append(earlier, purges...)
		}
	}
	m.Revivals = base.Revivals
	for _, c := range tableOf(earlier).list() {
		m.Revivals = append(m.Revivals, Revival{Tenant: c.Tenant, From: purged.of(c.Tenant), Before: c.Before, Found: m.ID})
	}
	m.Revivals = slices.DeleteFunc(m.Revivals, func(r Revival) bool { return r.Before <= max(purged.of(r.Tenant), now.PurgeLine.Start()) })
	return nil
}

// purgesOf returns what a backup has recorded. One that an earlier release left unfinished has recorded nothing.
func (p Place) purgesOf(ctx context.Context, l *listing, id ID) ([]Cut, error) {
	suffix := manifestSuffix
	if !l.finished(id) {
		if suffix = begunSuffix; l.sizes[string(id)+suffix] == 0 {
			return nil, nil
		}
	}
	m, err := p.manifestIn(ctx, l, id, suffix)
	if err != nil {
		return nil, err
	}
	return m.Purges, nil
}

// disclaimErased takes the keys of revived tenants out of a file's extent, unless the file shows that it was not erased.
// It does so too if it fails to read the file.
func (p Place) disclaimErased(ctx context.Context, revivals []Revival, f *File) (failure error) {
	writer, _, _ := parseRowsName(f.Name)
	lister, _ := idIn(f.listedIn, manifestSuffix)
	for _, r := range revivals {
		keys := rows.TenantRange(r.Tenant)
		if max(writer, lister) >= r.Found || f.Day.End() < r.From || r.Before <= f.Day.Start() || !f.Extent.Keys().Overlaps(keys) {
			continue
		}
		var has bool
		err := p.Peek(ctx, *f, func(reader *part.Reader) (err error) {
			has, err = reader.HasRows(r.Tenant, r.From, r.Before-1)
			return err
		})
		if failure = errors.Join(failure, err); err != nil || !has {
			f.Extent = f.Extent.Without(keys)
		}
	}
	return failure
}
