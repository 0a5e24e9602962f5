package backup_test

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/node/backup"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const regionSteps = 30

// runRegions is the life of a site that loses no row, and of a second region. Both delete series, and later writes are corrections.
// Whatever was interrupted or damaged, one calm round then leaves equal answers and no mark, or says that rows are hidden.
func (d *drawing) runRegions() {
	d.placesUsed = 1
	usual := []func(){d.save, d.save, d.backUp, d.backUp, d.restore, d.restore, func() { d.deleteSeries(d.own) }}
	rollsBack := d.oneIn(3)
	if rollsBack {
		usual = append(usual, d.snapshot, d.rollBack)
	} else if d.oneIn(2) { // beside a rollback, either leaves last copies that an expiry must keep
		usual = append(usual, d.damage, d.purge)
	}
	for _, kind := range [][]func(){
		{func() { d.purgeSeries(d.own) }}, {d.undoSeries}, {d.repeatSeries},
		{func() { d.deleteSeries(d.another) }, func() { d.purgeSeries(d.another) }},
	} {
		if d.oneIn(2) {
			usual = append(usual, kind...)
		}
	}
	d.save()
	d.snapshot()
	for range regionSteps {
		sched.Sleep(context.Background(), d.rt, time.Second)
		pick(d, usual)()
		d.check()
	}
	d.lastRound(rollsBack)
}

func (d *drawing) deleteSeries(c *site) {
	a, b := d.time(), d.time()
	scope := &tenant.Scope{ID: tenant.DeletionID(d.rand.Uint64() | 1), Selectors: []string{"up"}, MinTime: min(a, b), MaxTime: max(a, b) + 2*time.Hour.Milliseconds()}
	c.series = append(slices.Clip(c.series), tenant.PurgeOf(pick(d, siteTenants), scope))
	d.tell("cluster %d deletes %v of %s, from %d to %d", c.id, scope.ID, c.series[len(c.series)-1].Tenant, scope.MinTime, scope.MaxTime)
}

func (d *drawing) purgeSeries(c *site) {
	d.tell("cluster %d purges its deletions of series", c.id)
	if c.purged = c.series; c == d.own {
		d.purgedSeries = append(d.purgedSeries, c.purged...)
	}
}

// undoSeries undoes a deletion in the site, and perhaps forgets to in the second region.
func (d *drawing) undoSeries() {
	if len(d.own.series) == 0 {
		return
	}
	undone := pick(d, d.own.series)
	for _, c := range []*site{d.own, d.another}[:1+d.rand.IntN(2)] {
		if !slices.ContainsFunc(c.purged, undone.Same) {
			d.tell("cluster %d undoes %v", c.id, undone.Series.ID)
			c.series = slices.DeleteFunc(slices.Clone(c.series), undone.Same)
		}
	}
}

// repeatSeries does for the second region what `stemma series repeat` does.
func (d *drawing) repeatSeries() {
	m, err := d.place.LatestCuts(context.Background())
	if d.tell("repeat the deletions of series: %v", err); err != nil {
		return
	}
	c := d.another
	with := func(list tenant.Purges, name string, scopes tenant.Scopes) tenant.Purges {
		for _, scope := range scopes {
			if cut := tenant.PurgeOf(name, scope); !slices.ContainsFunc(list, cut.Same) {
				list = append(slices.Clip(list), cut)
			}
		}
		return list
	}
	for _, own := range m.SeriesDeletions() {
		c.series, c.purged = with(c.series, own.Tenant, slices.Concat(own.Hidden, own.Purged)), with(c.purged, own.Tenant, own.Purged)
	}
}

// endHandedOnGaps gives up the marks that a rollback leaves in the site, as the manual says.
func (d *drawing) endHandedOnGaps() {
	before := d.own.owed
	_, err := backup.Abandon(context.Background(), d.own, "", true)
	d.NoError(err)
	d.waive(before)
}

func (c *site) shows() rowSet {
	return c.answered().where(func(r row) bool { return c.keeps(r) && !isCut(c.series, r) })
}

func (d *drawing) lastRound(rolledBack bool) {
	ctx, everything := context.Background(), backup.Request{MinTime: math.MinInt64, MaxTime: math.MaxInt64}
	backUp := func(first bool) madeBackup {
		sched.Sleep(ctx, d.rt, time.Second)
		made, err := backup.Create(ctx, d.own, d.place, func(int64) {})
		if d.tell("the last round makes %s, %s: %v", made.ID, made.State, err); err != nil || made.State != place.Whole && !first || made.Unerased > 0 {
			d.fail("the backup is not whole: %+v", made)
		}
		return d.describe(made, 0)
	}
	if rolledBack {
		_, err := d.restoreAs(d.own, backUp(true), everything, true)
		d.NoError(err)
		d.endHandedOnGaps()
	}
	last := backUp(false)
	for range regionSteps { // a backup may replace a damaged file by one of an interrupted backup, which only the next verify reads
		verified, err := d.place.Verify(ctx, string(last.id))
		if d.NoError(err); verified.Backups[0].State == place.Whole {
			break
		}
		last = backUp(false)
	}
	d.repeatSeries()
	d.another.floors = slices.Clone(d.own.floors)
	report, err := d.restoreAs(d.another, last, everything, true)
	d.NoError(err)

	source, copied := d.own.shows(), d.another.shows()
	hidden := source.where(func(r row) bool { return isCut(d.another.series, r) })
	if says := strings.Contains(report.Incomplete, "hides rows"); !rolledBack && (says != (len(hidden) > 0) || !says && report.Incomplete != "") {
		d.fail("the second region hides %d rows that the first shows, and the restore says %q", len(hidden), report.Incomplete)
	}
	for r := range source.where(func(r row) bool { return !copied[r] && !hidden[r] }) {
		d.fail("the second region lacks %+v", r)
	}
	// A rollback takes back deletions, which the second region may then never hear of, and may leave marks of rows that only a purged file had.
	if !rolledBack {
		d.True(maps.Equal(copied, source.where(func(r row) bool { return !hidden[r] })), "the second region has more rows\n%s", strings.Join(d.story, "\n"))
		for _, mark := range d.another.marks() {
			if u := mark.Unrestored; !u.Restore.Deleted && !strings.HasSuffix(u.Restore.Backup, "--include-deleted") {
				d.fail("the second region keeps a mark: %s: %+v", mark.Reason, *u)
			}
		}
	}
	expired, err := d.place.Expire(ctx, place.Policy{Keep: 1, Superseded: true})
	if err != nil || expired.Err() != nil {
		d.fail("the expiry fails: %v, %v", err, expired.Err())
	}
}
