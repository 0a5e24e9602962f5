package place

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// A file claims its writes whatever has been purged from it. If a whole site is put back to before a purge, the cluster
// has those rows again, and the claim is false. So each file names the purges that may have erased it, each manifest those
// of all its files, and a backup uses neither if the cluster lacks one.

// Lines says what a cluster keeps.
type Lines struct {
	// A backup is of the days from Horizon on. Those from PurgeLine on are only hidden.
	PurgeLine, Horizon extent.Day
	// Cuts are the tenants' rows that are hidden, and Purges those that nodes erase or are about to.
	Cuts, Purges []Cut
	Deletions    Deletions
	// Tenure is as in a Manifest.
	Tenure uint64
}

// Undone says that a tenant's rows from From to before Before were purged, and that the cluster has no such purge.
type Undone struct {
	Tenant       string
	From, Before int64
	// Series says that only those of some series were.
	Series bool
}

// Lacks returns what the cluster lacks of some purges, on the days that it keeps.
func (now Lines) Lacks(purges []Cut) []Undone {
	return tableOf(now.Purges).lacks(purges, now.PurgeLine)
}

func (t cutTable) lacks(purges []Cut, purgeLine extent.Day) (undone []Undone) {
	for _, c := range purges {
		times := c.Bounds()
		if from := max(t.of(c.Tenant), purgeLine.Start(), c.From(), times.MinTime); from <= times.MaxTime && !t.hasSeries(c) {
			undone = append(undone, Undone{c.Tenant, from, times.MaxTime + 1, c.Series != nil})
		}
	}
	return undone
}

// Undone returns the purges that may have erased the backup's files, and that its cluster lacks.
// Release 0.5.0 and earlier did not tell purged from hidden, so any cut of theirs that has gone back counts.
func (m *Manifest) Undone(now Lines) []Undone {
	if m.PurgeLine == nil {
		now.Purges = now.Cuts
		return now.Lacks(m.Cuts)
	}
	return now.Lacks(m.Purges)
}

// PutBackError says that a history has purges which the cluster lacks, and so can take no backup of it.
type PutBackError struct {
	History History
	Purges  []Cut
	// Overrun says that the cluster has a later purge in the place of one (reopened.go).
	Overrun bool
}

func (e *PutBackError) Error() string {
	return fmt.Sprintf("history %d of the place has a purge that the cluster lacks", e.History)
}

// admit fails unless the draft has all the purges that a file or a manifest names.
func (d *Draft) admit(purges []Cut) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.purges.lacks(purges, *d.manifest.PurgeLine)) > 0 {
		return &PutBackError{History: d.manifest.ID.History(), Purges: purges}
	}
	return nil
}

// NotePurges tells the draft of more purges, before it is given rows that they may have erased. It may be called concurrently.
func (d *Draft) NotePurges(purges []Cut) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.purges.add(purges)
}

// purgesOf returns the purges that a file with the slice must name. Their selectors would outlast the need for them.
func (d *Draft) purgesOf(s Slice) []Cut {
	d.mu.Lock()
	all := d.purges.list()
	d.mu.Unlock()
	purges := reaching(all, s.Day, s.Extent)
	for i, c := range purges {
		if c.Series != nil {
			purges[i].Series = c.Series.Unnamed()
		}
	}
	return purges
}

// reaching returns those of all purges that may take rows of some writes.
func reaching(all []Cut, day extent.Day, writes extent.Extent) (purges []Cut) {
	keys := writes.Keys()
	for _, c := range all {
		if c.Reaches(day) && keys.Overlaps(c.Keys()) {
			purges = append(purges, c)
		}
	}
	return purges
}

// cutTable has each tenant's latest cut of all its rows, and each deletion of series.
type cutTable struct {
	lines  map[string]int64
	series map[tenant.DeletionID]Cut
}

func tableOf(cuts []Cut) cutTable {
	t := cutTable{make(map[string]int64, len(cuts)), map[tenant.DeletionID]Cut{}}
	t.add(cuts)
	return t
}

func (t cutTable) add(cuts []Cut) {
	for _, c := range cuts {
		if c.Series == nil {
			t.lines[c.Tenant] = max(t.of(c.Tenant), c.Before)
		} else if len(c.Series.Selectors) > 0 || !t.hasSeries(c) {
			t.series[c.Series.ID] = c
		}
	}
}

func (t cutTable) hasSeries(c Cut) bool {
	return c.Series != nil && t.series[c.Series.ID].Series != nil
}

func (t cutTable) of(tenant string) int64 {
	if before, ok := t.lines[tenant]; ok {
		return before
	}
	return math.MinInt64
}

func (t cutTable) list() (cuts []Cut) {
	for _, name := range slices.Sorted(maps.Keys(t.lines)) {
		cuts = append(cuts, Cut{Tenant: name, Before: t.lines[name]})
	}
	for _, id := range slices.Sorted(maps.Keys(t.series)) {
		cuts = append(cuts, t.series[id])
	}
	return cuts
}

// A cluster forgets a deletion of series once it has purged all those times. Older backups may still have the rows,
// and another cluster may keep their days. So a backup inherits such a deletion for as long as the place has a file that it reaches.

// inherited returns the deletions of series that the last backup has, and that the cluster has forgotten in that way.
func (d *Draft) inherited(cuts []Cut) (expired []Cut) {
	present := tableOf(cuts)
	for _, c := range d.last.Cuts {
		if c.Series != nil && !present.hasSeries(c) && d.oldestDay.Start() <= c.Series.MaxTime &&
			c.Series.MaxTime < max(d.manifest.PurgeLine.Start(), d.purges.of(c.Tenant)) {
			expired = append(expired, c)
		}
	}
	return expired
}

// oldestDay returns the first of which the place has a file.
func (l *listing) oldestDay() extent.Day {
	oldest := extent.LastingDay
	for _, name := range l.names {
		if _, day, ok := parseRowsName(name); ok {
			oldest = min(oldest, day)
		}
	}
	return oldest
}

// MayHave reports whether one of the draft's files may have rows of a deletion of series. Only reading all its labels would show that.
func (d *Draft) MayHave(f File, c Cut) bool {
	return c.MayLieIn(extent.All, f.MinTime, f.MaxTime) && (f.listedIn == "" || !slices.Contains(d.cleared, c.Series.ID))
}

// NoteSeries records whether rows may have exemptions, and the deletions of which no file of the draft has a row.
func (d *Draft) NoteSeries(exemptions bool, cleared []tenant.DeletionID) {
	d.manifest.Exemptions, d.manifest.Cleared = exemptions || d.last.Exemptions, cleared
}

// SeriesDeletions is what a backup records of one tenant's.
type SeriesDeletions struct {
	Tenant         string
	Hidden, Purged tenant.Scopes
}

// SeriesDeletions returns the backup's, by the names of their tenants.
func (m *Manifest) SeriesDeletions() (all []SeriesDeletions) {
	cuts, purges := tenant.Group(m.Cuts), tableOf(m.Purges)
	for _, name := range slices.Sorted(maps.Keys(cuts)) {
		own := SeriesDeletions{Tenant: name}
		for _, c := range cuts[name] {
			if purges.hasSeries(c) {
				own.Purged = append(own.Purged, c.Series)
			} else if c.Series != nil {
				own.Hidden = append(own.Hidden, c.Series)
			}
		}
		if len(own.Hidden)+len(own.Purged) > 0 {
			all = append(all, own)
		}
	}
	return all
}
