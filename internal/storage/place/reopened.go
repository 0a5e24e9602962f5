package place

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
)

// A deletion purges up to the present. If it is given again after a site has been put back, it overruns the first one, and
// takes all that the tenant saved once it was reopened. Nobody deleted those rows, and the place has their last copy.
// What tells this from a second deletion is that the cluster never reopened the tenant at the first one's floor.
// Release 0.7.0 and earlier did not record that, so the rows are kept after their second deletions too.

// Deletions has, for each tenant, its policy's Reopenings, and then its floor if it is deleted for good.
type Deletions map[string][]int64

// last returns the floor at which a tenant with a purge was last deleted for good, if it ever was.
func (d Deletions) last(purge Cut) (floor int64, ok bool) {
	if floors := d[purge.Tenant]; len(floors) > 1 {
		return floors[len(floors)-1], true
	}
	return purge.Before, purge.Before != extent.DayOf(purge.Before).Start() // a retention purges whole days
}

// Overrun returns the tenants of which a backup has rows or rule groups that only a repeated deletion has purged.
func (p Place) Overrun(ctx context.Context, m *Manifest, now Lines) (tenants []string) {
	then, purged := tableOf(m.Purges), tableOf(now.Purges)
	for _, c := range m.Purges {
		first, deleted := m.Deletions.last(c)
		last, deletedHere := now.Deletions.last(Cut{Tenant: c.Tenant, Before: max(purged.of(c.Tenant), 0)})
		if rows.IsAnnex(c.Tenant) || c.Series != nil || !deleted || !deletedHere || last <= first || slices.Contains(now.Deletions[c.Tenant], first) {
			continue
		}
		annex := rows.AnnexOf(c.Tenant)
		if p.mayHaveRows(ctx, m.Files, c.Tenant, max(c.Before, now.PurgeLine.Start()), last) ||
			p.mayHaveRows(ctx, m.Files, annex, max(then.of(annex), extent.LastingDay.Start()), purged.of(annex)) {
			tenants = append(tenants, c.Tenant)
		}
	}
	return tenants
}

// mayHaveRows reports whether some file has a tenant's rows from one time to before another, or cannot be read.
func (p Place) mayHaveRows(ctx context.Context, files []File, tenant string, from, before int64) bool {
	return from < before && slices.ContainsFunc(files, func(f File) (has bool) {
		if f.MaxTime < from || f.MinTime >= before || !f.Extent.Keys().Overlaps(rows.TenantRange(tenant)) {
			return false
		}
		err := p.Peek(ctx, f, func(r *part.Reader) (err error) {
			has, err = r.HasRows(tenant, from, before-1)
			return err
		})
		return has || err != nil
	})
}

// checkOverrun fails if the draft would take such rows out of its history's files: those of base, or of a later backup that was interrupted.
func (d *Draft) checkOverrun(ctx context.Context, base *Manifest) error {
	later, purges := new(Manifest), tableOf(base.Purges)
	for _, f := range d.manifest.Files {
		if writer, _ := writerOf(f.Name); writer > base.ID {
			later.Files = append(later.Files, f)
			purges.add(f.purges)
		}
	}
	later.Purges = purges.list()
	now := Lines{PurgeLine: *d.manifest.PurgeLine, Purges: d.purges.list(), Deletions: d.manifest.Deletions}
	if len(d.place.Overrun(ctx, base, now))+len(d.place.Overrun(ctx, later, now)) > 0 {
		return &PutBackError{History: d.manifest.ID.History(), Overrun: true}
	}
	return nil
}

// hasOverrunRows says why a superseded history must stay, if it has such rows of a tenant that the newest backup has open.
func (p Place) hasOverrunRows(ctx context.Context, old *listing, newest *Manifest) (why string, err error) {
	last, err := p.latest(ctx, old)
	if lastDay, _ := old.lastDay(); err != nil || newest.PurgeLine == nil || *newest.PurgeLine > lastDay || len(newest.Purges) == 0 {
		return "", err
	}
	p.addLaterFiles(ctx, old, newest, last)
	deleted := tableOf(newest.Cuts)
	tenants := p.Overrun(ctx, last, Lines{PurgeLine: *newest.PurgeLine, Purges: newest.Purges, Deletions: newest.Deletions})
	if tenants = slices.DeleteFunc(tenants, func(t string) bool { return deleted.of(t) == math.MaxInt64 }); len(tenants) == 0 {
		return "", nil
	}
	return fmt.Sprintf("a superseded history stays for one retention, since it has the only copy of what tenants saved after a reopening (%d: %s). "+
		"To give that up, create a backup while they are deleted", len(tenants), strings.Join(tenants[:min(len(tenants), maxPrinted)], ", ")), nil
}

// Reopening is where a tenant's purge stood when it was last backed up after a deletion.
type Reopening struct {
	Cluster           string
	Floor, AnnexFloor int64
	// Series has its deletions of series that were purged.
	Series tenant.Scopes
	// AsOf is when that backup began. A rollback leaves no trace of a purge after it.
	AsOf time.Time
}

// Reopening returns the latest that any history records of a tenant.
func (p Place) Reopening(ctx context.Context, name string) (found Reopening, err error) {
	l, err := p.list(ctx)
	if err != nil {
		return found, err
	}
	var unread ID
	var hidesSeries bool
	for _, h := range l.histories {
		one := l.of(h)
		m, err := p.latest(ctx, one)
		if err == nil && m.Cluster == 0 && len(l.clusters) > 0 {
			_, err = fmt.Sscanf(l.clusters[0], "%x", &m.Cluster)
		}
		if err != nil {
			return found, err
		}
		if newest, _ := one.newest(); newest != m.ID {
			unread = newest
		}
		p.addLaterFiles(ctx, one, m, m) // their footers name purges too
		purges := tableOf(m.Purges)
		if floor := purges.of(name); floor > found.Floor {
			if _, ok := m.Deletions.last(Cut{Tenant: name, Before: floor}); ok {
				found = Reopening{m.Cluster.String(), floor, max(purges.of(rows.AnnexOf(name)), 0), found.Series, m.ID.time().UTC()}
			}
		}
		hidesSeries = hidesSeries || slices.ContainsFunc(m.Cuts, func(c Cut) bool { return c.Tenant == name && c.Series != nil })
		for _, c := range m.Purges {
			if c.Tenant == name && c.Series.Valid() && found.Series.Find(c.Series.ID) == nil {
				found.Cluster, found.Series, found.AsOf = m.Cluster.String(), append(found.Series, c.Series), m.ID.time().UTC()
			}
		}
	}
	switch {
	case found.Floor != 0 || len(found.Series) > 0:
	case unread != "":
		err = fmt.Errorf("the manifest of backup %s cannot be read, and nothing else records a purge of %q. "+
			"`delete --now` would also purge what it saved after a reopening; put back a copy of that manifest if you have one", unread, name)
	case hidesSeries:
		err = fmt.Errorf("the place's last backup records no purge of %q, only deletions of series that could still be undone; "+
			"`stemma series repeat` repeats those", name)
	default:
		err = fmt.Errorf("the place's last backup records no purge of %q, so it has no later rows to spare; "+
			"check the name, or repeat `delete --now` and `reopen`", name)
	}
	return found, err
}
