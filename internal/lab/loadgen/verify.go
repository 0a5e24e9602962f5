package loadgen

import (
	"context"
	"fmt"
	"iter"
	"sync/atomic"
)

// Limits on one export, which keep it under a store's limits and the checker's memory small.
const (
	maxExportJobs   = 60
	maxExportSeries = 20_000 // above this, a tenant is exported metric by metric
	maxExportRows   = 10_000_000
	exportWorkers   = 8
)

// Verify exports everything in the steps sent so far and checks it: every saved
// row is there once with its value, and nothing else but rows that were sent.
// It returns the number of rows read. A refusal is an error too.
func (d *Driver) Verify(ctx context.Context) (int64, error) { return d.VerifySome(ctx, 1) }

// VerifySome is Verify for an evenly spaced share of the exports that it would make.
func (d *Driver) VerifySome(ctx context.Context, share float64) (int64, error) {
	return d.verify(ctx, d.exports(share, span{d.Ledger.Kept(), d.Ledger.End()}))
}

// VerifySteps is Verify for the steps from from to to-1, even if they have expired.
func (d *Driver) VerifySteps(ctx context.Context, from, to int) (int64, error) {
	return d.verify(ctx, d.exports(1, span{max(from, 0), min(to, d.Ledger.End())}))
}

func (d *Driver) verify(ctx context.Context, exports iter.Seq2[selection, int]) (int64, error) {
	var rows atomic.Int64
	err := pace(ctx, exports, d.scaled(0), exportWorkers, func(j job[selection]) error {
		s, w := j.item, d.Workload
		c := d.newCheck(s)
		base, err := d.Client.Reads.try(func(base string) error {
			return d.Client.Export(ctx, base, s.tenant, s.selector(), w.StepStart(s.from), w.StepStart(s.to)-1, c.add)
		})
		if err != nil {
			return fmt.Errorf("export from %s: %w", base, err)
		}
		rows.Add(c.rows)
		return c.finish()
	})
	if err == nil {
		err = ctx.Err()
	}
	return rows.Load(), err
}

// exports yields a share of some selections that cover the driver's series, at some steps.
func (d *Driver) exports(share float64, at span) iter.Seq2[selection, int] {
	return func(yield func(selection, int) bool) {
		owed := 1.0 // the first is made, however small the share
		for _, s := range d.seriesSets() {
			series := s.end - s.first
			if s.metric != "" {
				series = series*wideSeries/PodSeries + 1 // no metric has more
			}
			span := max(1, maxExportRows/series)
			for s.from = at.from; s.from < at.to; s.from = s.to {
				s.to = min(s.from+span, at.to)
				if owed >= 1 {
					if owed--; !yield(s, 1) {
						return
					}
				}
				owed += share
			}
		}
	}
}

// seriesSets cuts the driver's series by tenant, then, if need be, by jobs and by metric.
func (d *Driver) seriesSets() []selection {
	var sets []selection
	for first, end := d.owned(); first < end; {
		s := d.Workload.selectTenant(first, 0, 0)
		if s.end-s.first > maxExportJobs*jobSeries {
			job := first / jobSeries
			s = s.inJobs(job, min(job+maxExportJobs, (min(end, s.end)-1)/jobSeries+1))
		}
		first = s.end
		if s.end-s.first <= maxExportSeries {
			sets = append(sets, s)
			continue
		}
		for _, f := range families() {
			sets = append(sets, s.inMetric(f.name))
		}
	}
	return sets
}
