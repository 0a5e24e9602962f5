package segment

import (
	"slices"
	"sort"

	"github.com/corvane-telemetry/stemma/internal/storage/wal"
	"github.com/corvane-telemetry/stemma/internal/sys/disk"
)

// leastRecordBytes is less than any write takes, so a shorter gap between two has only sync points.
const leastRecordBytes = wal.RecordHeaderBytes + entryBytes

// Spans is stretches of a segment in which every write was found intact, in order.
type Spans []wal.Location

// add includes a stretch that begins no earlier than the last.
func (s Spans) add(p wal.Location) Spans {
	if last := len(s) - 1; last >= 0 && p.Offset < s[last].End()+leastRecordBytes {
		s[last].Size = max(s[last].End(), p.End()) - s[last].Offset
		return s
	}
	return append(s, p)
}

// Union returns the stretches that are in either.
func (s Spans) Union(other Spans) (both Spans) {
	all := slices.Concat(s, other)
	sort.Slice(all, func(i, j int) bool { return all[i].Offset < all[j].Offset })
	for _, p := range all {
		both = both.add(p)
	}
	return both
}

// Has reports whether the write at an offset is included.
func (s Spans) Has(offset int64) bool {
	i := sort.Search(len(s), func(i int) bool { return s[i].End() > offset })
	return i < len(s) && s[i].Offset <= offset
}

// Unbroken reports whether they leave out no write but those at the end.
func (s Spans) Unbroken() bool {
	return len(s) == 0 || len(s) == 1 && s[0].Offset < wal.HeaderBytes+leastRecordBytes
}

// tail returns the offset beyond which any further write would have bytes.
func (s Spans) tail() int64 {
	if len(s) == 0 {
		return wal.HeaderBytes + leastRecordBytes - 1
	}
	return s[len(s)-1].End() + leastRecordBytes - 1
}

// ReadTail returns what Scanned.Tail would be after some spans. It asks the disk, since the cache may have kept a misreading.
func ReadTail(dir disk.Dir, number uint64, after Spans) (uint64, error) {
	file, err := dir.Open(Name(number))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if cached, ok := file.(disk.Evicter); ok {
		cached.Evict()
	}
	return wal.SumFrom(file, after.tail())
}
