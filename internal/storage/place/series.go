package place

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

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
