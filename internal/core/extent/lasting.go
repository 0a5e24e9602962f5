package extent

import "time"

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
