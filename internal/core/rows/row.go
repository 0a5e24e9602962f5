package rows

import (
	"cmp"
	"sort"
	"strings"
)

// Row is one of some Samples.
type Row struct {
	Time  int64
	Value uint64
	Extra string
}

// Compare orders rows as they are when normalized.
func (r Row) Compare(other Row) int {
	if r.Time != other.Time {
		return cmp.Compare(r.Time, other.Time)
	}
	return cmp.Or(cmp.Compare(r.Value, other.Value), strings.Compare(r.Extra, other.Extra))
}

// Row returns sample i.
func (s *Samples) Row(i int) Row { return Row{s.Times[i], s.Values[i], s.Extra(i)} }

// Search returns how many of the normalized samples come before r.
func (s *Samples) Search(r Row) int {
	return sort.Search(s.Len(), func(i int) bool { return s.Row(i).Compare(r) >= 0 })
}

// Prefix returns the first n samples, in the memory of s.
func (s *Samples) Prefix(n int) Samples {
	return Samples{Times: s.Times[:n], Values: s.Values[:n], Extras: s.Extras[:min(n, len(s.Extras))]}
}

// DropPrefix removes the first n samples.
func (s *Samples) DropPrefix(n int) { s.remove(0, n) }

// A time and a value take floatBytes, and the string that has an extra stringBytes.
const floatBytes, stringBytes = 16, 16

// RowBytes returns the memory of sample i, as if it shared its extra with no other.
func (s *Samples) RowBytes(i int) int64 {
	if len(s.Extras) == 0 {
		return floatBytes
	}
	return int64(floatBytes + stringBytes + len(s.Extras[i]))
}

// Bytes returns the sum of RowBytes.
func (s *Samples) Bytes() int64 {
	bytes := floatBytes*s.Len() + stringBytes*len(s.Extras)
	for _, extra := range s.Extras {
		bytes += len(extra)
	}
	return int64(bytes)
}
