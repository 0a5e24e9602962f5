package place

import (
	"context"
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// A site that is put back forgets its later writes, so its next backup lacks them and lists no gap.

// hasUnrestoredRows says why a superseded history must stay, if a restore would take rows from it that nobody has purged.
func (p Place) hasUnrestoredRows(ctx context.Context, l *listing, h History, newest *Manifest) (why string, err error) {
	if lastDay, _ := l.of(h).lastDay(); newest.PurgeLine == nil || *newest.PurgeLine > lastDay {
		return "", nil
	}
	if old, err := p.latest(ctx, l.of(h)); err != nil {
		return "", err
	} else if i := slices.IndexFunc(old.Untold, l.has); i >= 0 {
		return fmt.Sprintf("a superseded history stays, since no backup could read %s, which may have the only copy of some rows; "+
			"to give those up, delete it", old.Untold[i]), nil
	}
	// If the history's newest manifest is damaged, its files still tell.
	others, _, err := p.Beyond(ctx, newest.WithHiddenDays())
	i := slices.IndexFunc(others, func(m *Manifest) bool { return m.ID.History() == h })
	if err != nil || i < 0 {
		return "", err
	}
	last := others[i]
	purged := tenant.Group(slices.Concat(last.Purges, newest.Purges))
	lacking := lessRestored(last.Files, newest, l.of(h).backups, l.backups)
	if !slices.ContainsFunc(lacking, func(f File) bool { return p.mayHaveUnpurgedRows(ctx, f, purged) }) {
		return "", nil
	}
	return fmt.Sprintf("a superseded history stays, since its backup %s may have the only copy of rows which backup %s lacks, as after a rollback. "+
		"Restore them and create a backup, or else it stays for one retention. If they are of a hidden day, create a backup once that is purged", last.ID, newest.ID), nil
}

// lessRestored returns an old history's files, less the writes that the newest backup has under the names which a restore gave them.
// That was of one of the history's own backups, none of which has fewer of a write's rows than the last. Unchecked files come with any backup.
func lessRestored(files []File, newest *Manifest, own, all []ID) (left []File) {
	held := Held(Checked(newest.Files))
	for _, ofDay := range ByDay(files) {
		day, writes := ofDay[0].Day, ExtentOf(ofDay)
		givenAs := func(id ID) extent.Extent { return Apart("", day.Start(), day.End(), id).SourceOf(held.On(day), writes) }
		var checked, unchecked extent.Extent
		for _, id := range own {
			checked = checked.Union(givenAs(id))
		}
		for i := 0; i < len(all) && slices.ContainsFunc(ofDay, File.Unchecked); i++ {
			unchecked = unchecked.Union(givenAs(all[i].Unchecked()))
		}
		for _, f := range ofDay {
			if f.Extent = f.Extent.Subtract(checked); f.Unchecked() {
				f.Extent = f.Extent.Subtract(unchecked)
			}
			if !f.Extent.IsEmpty() {
				left = append(left, f)
			}
		}
	}
	return left
}

// mayHaveUnpurgedRows reports whether a file has such rows of a tenant on the keys of its extent, or cannot be read.
func (p Place) mayHaveUnpurgedRows(ctx context.Context, f File, purged tenant.ByTenant) (has bool) {
	keys := f.Extent.Keys()
	err := p.Peek(ctx, f, func(r *part.Reader) (err error) {
		for _, name := range r.Footer().Tenants {
			if !has && err == nil && keys.Overlaps(rows.TenantRange(name)) {
				has, err = r.HasUnpurged(name, purged[name])
			}
		}
		return err
	})
	return has || err != nil
}
