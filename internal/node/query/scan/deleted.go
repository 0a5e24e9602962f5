package scan

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/storage/labelfile"
)

// A scan leaves out the rows of the deletions that its selection names, and no others, so that all replicas show the same.

// Meets reports whether a deletion of series may take a row that the selection reads.
func (s *Selection) Meets(d *tenant.Scope, keys extent.Ranges) bool {
	return d.During(s.earliest(), s.MaxTime) && d.MayLieIn(s.Tenant, keys)
}

// sieveShare of Limits.ScanBytes is for the sieves that scans share.
const sieveShare = 16

// sieveOf returns the sieve of some deletions, or nil if there are none. It has the verdicts of earlier scans, unless it was full.
func (r *Scanner) sieveOf(deleted tenant.Scopes) *tenant.Sieve {
	if len(deleted) == 0 {
		return nil
	}
	sieve, ok := r.sieves.Get(deleted.Sum())
	if !ok || sieve.IsFull() || !slices.Equal(sieve.Scopes, deleted) {
		sieve = &tenant.Sieve{Scopes: deleted}
		r.sieves.Put(deleted.Sum(), sieve, tenant.SieveBytes)
	}
	return sieve
}

// findDeletions finds those that select the series which is about to be taken.
func (g *gather) findDeletions(series *rows.Series) {
	if g.deleted != nil {
		g.deleting = g.deleted.Selecting(series.Labels)
	}
}

// dropDeleted leaves a run of the current series as clients see it. A lender has done that to its rows: without their
// exemptions, they would now pass for deleted. Exemptions outlive their deletions, so they are forgotten in any case.
func (g *gather) dropDeleted(from *source, run *rows.Samples) {
	if from.lent != nil {
		return
	}
	for _, d := range g.deleting {
		if n := len(run.Times); n > 0 && d.During(run.Times[0], run.Times[n-1]) {
			d.Drop(run)
		}
	}
	run.ForgetExemptions()
}

// mayListDeleted reports whether a section of a label file may list a series only for rows that are deleted.
func (sc *scan) mayListDeleted(s *search, from *searcher, section labelfile.Section) bool {
	return slices.ContainsFunc(sc.sel.Deleted, func(d *tenant.Scope) bool {
		p := tenant.PurgeOf(sc.sel.Tenant, d)
		return p.MayLieIn(section.Keys, section.MinTime, section.MaxTime) && s.File().MaySelect(from, section, p)
	})
}
