package place

import (
	"math"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// maxLead is how far the time of a row may be ahead of the moment at which it is saved.
const maxLead = 11 * time.Minute

// NewestRow returns the time of the backup's, apart from rule groups and limits.
func (m *Manifest) NewestRow() int64 {
	newest := int64(math.MinInt64)
	for _, f := range m.Files {
		if f.Day != extent.LastingDay {
			newest = max(newest, f.MaxTime)
		}
	}
	return newest
}

// timesOf returns the times at which the rows of one of the backup's gaps may lie, given that of its newest row.
// The releases that recorded no purge line could put writes at the wrong time of their day.
func (m *Manifest) timesOf(gap Gap, newest int64) extent.Periods {
	latest, day := max(m.Began+maxLead.Milliseconds(), newest), extent.DayOf(gap.MinTime)
	switch endless := gap.MaxTime > quorum.Lasting.MaxTime; {
	case endless && m.ID.MayHaveLasting():
		return quorum.Doubted(gap.MinTime, latest)
	case endless:
		gap.MaxTime = latest
	case m.PurgeLine == nil && day == extent.DayOf(gap.MaxTime):
		gap.MinTime, gap.MaxTime = day.Start(), max(gap.MaxTime, min(day.End(), latest))
	}
	return extent.Periods{{MinTime: gap.MinTime, MaxTime: gap.MaxTime}}
}
