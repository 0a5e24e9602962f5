package quorum

import (
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// A doubt is about when rows were written, and is recorded as the times that they can have. Rule groups and
// limits are rows of extent.LastingDay whenever they were written, so every doubt covers that day as well.

// Lasting is the times of rule groups and limits.
var Lasting = extent.Period{MinTime: extent.LastingDay.Start(), MaxTime: extent.LastingDay.End()}

// Doubted returns the times at which rows may be missing, if unknown writes were lost between two times.
func Doubted(minTime, maxTime int64) extent.Periods {
	if maxTime >= Lasting.MinTime {
		return extent.Periods{{MinTime: min(minTime, Lasting.MinTime), MaxTime: max(maxTime, Lasting.MaxTime)}}
	}
	return extent.Periods{{MinTime: minTime, MaxTime: maxTime}, Lasting}
}

// Covers returns the times at which rows may be missing.
func (d Doubt) Covers() extent.Periods { return Doubted(math.MinInt64, d.Until) }

// Covers returns the times at which rows may be missing.
func (l Loss) Covers() extent.Periods {
	if l.isDoubt() {
		return Doubted(l.MinTime, l.MaxTime)
	}
	return extent.Periods{{MinTime: l.MinTime, MaxTime: l.MaxTime}}
}

// Warns returns those of the times that it covers at which answers are marked.
func (l Loss) Warns() extent.Periods {
	return slices.DeleteFunc(l.Covers(), func(p extent.Period) bool { return l.Settled && p.MinTime >= Lasting.MinTime })
}

func (l Loss) isDoubt() bool { return l.Extent.IsEmpty() && !l.IsMark() }

// IsLasting reports whether the loss is of nothing but rule groups and limits.
func (l Loss) IsLasting() bool { return l.MinTime >= Lasting.MinTime }

// CoversLasting reports whether changes of rule groups or limits may be among what was lost.
func (l Loss) CoversLasting() bool { return l.Covers().Overlaps(extent.Periods{Lasting}) }

// Unsettled reports whether rule groups and limits are marked for the loss until an operator settles it.
func (l Loss) Unsettled() bool {
	coming, back := l.IsMark() && l.Unrestored.Pending, !l.Extent.IsEmpty() && l.Standing().IsEmpty()
	return l.CoversLasting() && !l.Settled && !coming && !back
}

// RecordedAt returns At, or 0 while control has yet to learn the time.
func (l Loss) RecordedAt() int64 {
	if l.At >= Lasting.MinTime {
		return 0
	}
	return l.At
}

// LastDay returns the day with whose purge the loss expires.
func (l Loss) LastDay() extent.Day {
	if l.Extent.IsEmpty() {
		return extent.DayOf(l.MaxTime)
	}
	return l.Day
}

// HasExpired reports whether Expire would drop anything.
func (r *Record) HasExpired(line extent.Day) bool {
	return slices.ContainsFunc(r.Doubts, func(d Doubt) bool { return extent.DayOf(d.Until) < line }) ||
		slices.ContainsFunc(r.Losses, func(l Loss) bool { return l.LastDay() < line })
}

// Expire drops the doubts and losses whose times lie before a purge line. It returns what is left of them on the lasting day.
func (r *Record) Expire(line extent.Day) (left []Loss) {
	r.Doubts = slices.DeleteFunc(r.Doubts, func(d Doubt) bool {
		old := extent.DayOf(d.Until) < line
		if old {
			left = append(left, Loss{At: d.Until})
		}
		return old
	})
	r.Losses = slices.DeleteFunc(r.Losses, func(l Loss) bool {
		old := l.LastDay() < line
		if old && l.CoversLasting() {
			left = append(left, l)
		}
		return old
	})
	return left
}

// Outlast records what Expire has left. A record has one such loss for all its doubts.
func (r *Record) Outlast(left []Loss) {
	for _, l := range left {
		i := slices.IndexFunc(r.Losses, func(own Loss) bool { return own.isDoubt() && own.IsLasting() })
		if i < 0 {
			i, r.Losses = len(r.Losses), append(r.Losses, Loss{
				MinTime: Lasting.MinTime, MaxTime: Lasting.MaxTime, Settled: true,
				Reason: "a doubt has outlasted the retention, and may have hidden changes of rule groups and limits",
			})
		}
		own := &r.Losses[i]
		own.At, own.Settled = max(own.At, l.At), own.Settled && l.Settled
	}
}
