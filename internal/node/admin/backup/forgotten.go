package backup

import (
	"context"
	"fmt"
	"math"

	"github.com/corvane-telemetry/stemma/internal/control"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/storage/place"
)

// Region is some keys at some times.
type Region struct {
	Keys  extent.Ranges
	Times extent.Period
}

// lostIn returns what the accepted losses cover, and the marks of rows that are not to come. It is never nil.
func lostIn(table quorum.Table) []Region {
	regions := []Region{}
	for _, rec := range table {
		for _, loss := range rec.Losses {
			keys := keysOf(loss.Extent, rec.Keys)
			if loss.IsMark() && (loss.Unrestored.Pending || len(loss.Unrestored.Keys) == 0) {
				continue
			} else if loss.IsMark() {
				keys = extent.Ranges{loss.Unrestored.Keys.Hull()} // as in its gap
			}
			for _, times := range loss.Covers() {
				regions = append(regions, Region{keys, times})
			}
		}
	}
	return regions
}

// keysOf returns those of some lost writes, or all of their shard's if the writes are not known.
func keysOf(writes extent.Extent, shard extent.Range) extent.Ranges {
	if writes.IsEmpty() {
		return extent.Ranges{shard}
	}
	return writes.Keys()
}

// markForgotten marks the losses that the backup's own cluster had accepted, and has forgotten by being put back.
func (r *restoration) markForgotten(ctx context.Context) error {
	if r.target.Lost == nil {
		return nil
	}
	m, why := r.newMarker(), fmt.Sprintf("backup %s lists their loss", r.manifest.ID)
	m.maxTime = math.MaxInt64 // the next backup takes a doubt for settled if only its rows are marked
	for _, gap := range r.manifest.Gaps {
		if !gap.IsAcceptedLoss() && !gap.IsMark() {
			continue
		}
		u := quorum.Unrestored{Keys: keysOf(gap.Writes, gap.Keys)}
		for _, p := range r.timesOf(gap, math.MinInt64) {
			for _, mark := range m.mark(u, p.MinTime, p.MaxTime, why) {
				marks := []quorum.Loss{mark}
				// All doubts cover the same times of rule groups and limits, so only those of the rows tell this one from another.
				if gap.IsAcceptedLoss() && gap.Writes.IsEmpty() && !gap.Settled && !mark.IsLasting() && r.manifest.ID.MayHaveLasting() {
					marks = append(marks, m.mark(u, quorum.Lasting.MinTime, quorum.Lasting.MaxTime, why)...)
				}
				m.lacking = append(m.lacking, clipped(marks, r.unrecorded(gap, mark))...)
			}
		}
	}
	if len(m.lacking) == 0 {
		return nil
	}
	_, err := insist(ctx, r.rt, r.to.Mark, &control.MarkRequest{Add: fewer(m.lacking, r.target.Shards, maxGapMarks)})
	return err
}

// unrecorded returns the selected keys on which the cluster has no loss for all the times that a gap and its mark share.
func (r *restoration) unrecorded(gap place.Gap, mark quorum.Loss) extent.Ranges {
	keys := extent.Ranges{r.selection(extent.DayOf(mark.MinTime)).keys()}
	for _, lost := range *r.target.Lost {
		if lost.Times.MinTime <= max(gap.MinTime, mark.MinTime) && min(gap.MaxTime, mark.MaxTime) <= lost.Times.MaxTime {
			keys = keys.Subtract(lost.Keys)
		}
	}
	return keys
}
