package backup

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/control/wire"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// To name the writes that are to come takes a mark for each shard and day, which is more than control can hold of a large fleet.
// Such a restore gives each shard one mark in bulk, for all its days. That names the backup, and shrinks as the days come.

const (
	// exactBytes is the most that a restore's marks of writes to come may take. It leaves control room for other marks.
	exactBytes = wire.MaxMarkBytes / 3
	inBulk     = " in bulk"
)

// bulkDay is a day's share of a mark in bulk. It reaches to the next marked day, and ends once none of the day's plans is left.
type bulkDay struct {
	times extent.Period
	plans int
}

// bulkName is the same only for restores of the same files.
func (r *restoration) bulkName() string {
	var others strings.Builder
	for _, source := range r.sources[1:] {
		others.WriteString(" with " + string(source.ID))
	}
	return r.nameOf(r.sources[0]) + inBulk + others.String()
}

// withinRoom returns the marks of some days to come, with one in bulk in their place if they are too large. Those of the lasting day stay.
func (r *restoration) withinRoom(days []dayPlan, marks []quorum.Loss) []quorum.Loss {
	dated := slices.DeleteFunc(slices.Clone(marks), quorum.Loss.IsLasting)
	if fits(dated, r.target.Shards, cmp.Or(r.req.exactBytes, exactBytes)) {
		return marks
	}
	slices.SortFunc(dated, func(a, b quorum.Loss) int { return cmp.Compare(a.MinTime, b.MinTime) })
	var keys []extent.Range
	last, shares := int64(math.MinInt64), map[extent.Day]*bulkDay{}
	var share *bulkDay
	for _, mark := range dated {
		keys, last = append(keys, mark.Unrestored.Keys...), max(last, mark.MaxTime)
		if day := extent.DayOf(mark.MinTime); shares[day] == nil {
			if share != nil {
				share.times.MaxTime = day.Start() - 1
			}
			share = &bulkDay{times: extent.Period{MinTime: day.Start(), MaxTime: day.End()}}
			shares[day] = share
		}
	}
	for _, d := range days {
		if share := shares[d.day]; share != nil {
			share.plans++
		}
	}
	r.marker.bulk = shares
	u := quorum.Unrestored{Restore: r.scope(), Pending: true, Keys: extent.RangesOf(keys...)}
	u.Restore.Backup, u.Restore.Deleted = r.bulkName(), r.req.IncludeDeleted
	return append(r.mark(u, dated[0].MinTime, last, ""), slices.DeleteFunc(marks, func(l quorum.Loss) bool { return !l.IsLasting() })...)
}

// fits reports whether some shards' records would hold the marks in so many bytes.
func fits(marks []quorum.Loss, shards []extent.Range, bytes int) bool {
	for i := 0; i < len(shards) && len(marks) > 0 && bytes >= 0; i++ {
		bytes -= wire.MarkBytes(clipped(marks, shards[i:i+1]))
	}
	return bytes >= 0
}

// endInBulk notes that one plan of a day has been given. The caller holds r.mu.
func (r *restoration) endInBulk(day extent.Day) {
	share := r.marker.bulk[day]
	if share == nil {
		return
	}
	if share.plans--; share.plans == 0 {
		done := r.evidence(share.times.MinTime, share.times.MaxTime)
		done.Ended, done.Keys = []string{r.bulkName()}, extent.Ranges{extent.All}
		r.marker.untold.Lift = append(r.marker.untold.Lift, done)
	}
}

// isEarlierBulk reports whether marks are in bulk, and of an earlier backup of the same history. The restore's own answers for that one's rows.
func (r *restoration) isEarlierBulk(m Marks) bool {
	own, id := r.sources[0], m.backup()
	return m.Restore.Backup == string(id)+inBulk && id.History() == own.ID.History() && slices.Contains(own.Follows, id)
}
