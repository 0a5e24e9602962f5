package extent

import (
	"math"
	"time"
)

// Day counts UTC days from 1 January 1970.
type Day int32

// MinDay and MaxDay bound every day. They leave room to step one day past either.
const (
	MinDay Day = math.MinInt32 + 1
	MaxDay Day = math.MaxInt32 - 1
)

const dayMillis = 24 * 60 * 60 * 1000

// DayOf returns the day of a Unix time in milliseconds, clamped to MinDay and MaxDay.
func DayOf(ms int64) Day {
	return Day(min(max(floorDiv(ms, dayMillis), int64(MinDay)), int64(MaxDay)))
}

// Start returns the day's first millisecond.
func (d Day) Start() int64 { return int64(d) * dayMillis }

// End returns the day's last millisecond.
func (d Day) End() int64 { return d.Start() + dayMillis - 1 }

// String returns the date, such as "2027-01-05".
func (d Day) String() string { return time.UnixMilli(d.Start()).UTC().Format(time.DateOnly) }

func floorDiv(a, b int64) int64 {
	if a%b < 0 {
		return a/b - 1
	}
	return a / b
}

// LastingDay is the day of rows that must never expire: 1 January 9000. No clock reaches it, so it is never closed,
// hidden or purged, and its rows stay with their shard's members.
const LastingDay Day = 2567655

// LastingTime returns the time in LastingDay that stands for a real one. A millisecond there is a minute here, which lasts until 2132.
func LastingTime(ms int64) int64 {
	return LastingDay.Start() + min(max(ms/time.Minute.Milliseconds(), 0), dayMillis/100*99)
}

// LastingRecords is the first of the day's last LastingRecordsMillis, which LastingTime never reaches. The cluster's records of usage
// and audit are dated there. They grow for ever, and a reading of rule groups passes over their blocks by their times.
const (
	LastingRecords       = (int64(LastingDay)+1)*dayMillis - LastingRecordsMillis
	LastingRecordsMillis = 400_000
)
