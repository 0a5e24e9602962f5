package rows

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"github.com/prometheus/prometheus/model/value"
)

// Samples holds rows without their series, in columns. The zero value is empty.
//
// Samples are normalized when they are sorted by time, value and extra, and no
// two are identical. One time may still have several values.
type Samples struct {
	// Times are milliseconds since the Unix epoch.
	Times []int64
	// Values are the bits of a float64, so every NaN keeps its payload. A
	// native histogram's value is the bits of its sum.
	Values []uint64
	// Extras is empty, or as long as Times. Each is "" for a plain float, or
	// the result of EncodeExtra.
	Extras []string
}

// Len returns the number of samples.
func (s *Samples) Len() int { return len(s.Times) }

// Extra returns the encoded extra of sample i, or "" if it has none.
func (s *Samples) Extra(i int) string {
	if len(s.Extras) == 0 {
		return ""
	}
	return s.Extras[i]
}

// Append adds one sample.
func (s *Samples) Append(t int64, v uint64, extra string) {
	if extra != "" || len(s.Extras) > 0 {
		s.padExtras()
		s.Extras = append(s.Extras, extra)
	}
	s.Times = append(s.Times, t)
	s.Values = append(s.Values, v)
}

// AppendAll adds every sample of other.
func (s *Samples) AppendAll(other *Samples) {
	if len(other.Extras) > 0 {
		s.padExtras()
		s.Extras = append(s.Extras, other.Extras...)
	}
	s.Times = append(s.Times, other.Times...)
	s.Values = append(s.Values, other.Values...)
	if len(s.Extras) > 0 {
		s.padExtras()
	}
}

func (s *Samples) padExtras() {
	s.Extras = append(s.Extras, make([]string, len(s.Times)-len(s.Extras))...)
}

// Reset empties s and keeps the memory of its times and values.
func (s *Samples) Reset() {
	s.Times, s.Values, s.Extras = s.Times[:0], s.Values[:0], nil
}

// Clone returns a copy that shares no columns with s.
func (s *Samples) Clone() Samples {
	return Samples{Times: slices.Clone(s.Times), Values: slices.Clone(s.Values), Extras: slices.Clone(s.Extras)}
}

// Normalize sorts the samples and drops identical ones. It takes one quick
// pass if times already increase.
func (s *Samples) Normalize() {
	i := 1
	for i < len(s.Times) && s.Times[i-1] < s.Times[i] {
		i++
	}
	if i >= len(s.Times) {
		return
	}
	if !s.insertStragglers(i) {
		sort.Sort((*sampleOrder)(s))
	}
	kept := 1
	for i := 1; i < len(s.Times); i++ {
		if s.Times[kept-1] != s.Times[i] || compareSamples(s, kept-1, s, i) != 0 {
			s.set(kept, s, i)
			kept++
		}
	}
	s.keep(0, kept)
}

// insertStragglers sorts samples that are nearly in order, as retries and late
// rows leave them. Those before from are sorted. It gives up, and reports
// false, once it has moved more than a general sort would.
func (s *Samples) insertStragglers(from int) bool {
	const movesPerSample = 32
	moves := movesPerSample * s.Len()
	for i := from; i < s.Len(); i++ {
		if s.Times[i-1] < s.Times[i] {
			continue
		}
		to := sort.Search(i, func(j int) bool { return s.Times[j] >= s.Times[i] && compareSamples(s, j, s, i) > 0 })
		if moves -= i - to; moves < 0 {
			return false
		}
		moveBack(s.Times, i, to)
		moveBack(s.Values, i, to)
		if len(s.Extras) > 0 {
			moveBack(s.Extras, i, to)
		}
	}
	return true
}

func moveBack[T any](column []T, from, to int) {
	item := column[from]
	copy(column[to+1:], column[to:from])
	column[to] = item
}

// Merge makes s the union of s and other. Both must be normalized, and the
// result is. It shares no columns with other.
func (s *Samples) Merge(other *Samples) {
	i, j := s.Len()-1, other.Len()-1
	s.AppendAll(other)
	if i < 0 || j < 0 || s.Times[i] < other.Times[0] {
		return
	}
	// Fill from the back, where the room is. Each identical pair leaves one
	// unused place between what stays in front and what was filled.
	filled := s.Len()
	for j >= 0 {
		order := -1
		if i >= 0 {
			order = compareSamples(s, i, other, j)
		}
		filled--
		if order > 0 {
			s.set(filled, s, i)
		} else {
			s.set(filled, other, j)
			j--
		}
		if order >= 0 {
			i--
		}
	}
	s.remove(i+1, filled)
}

// Trim drops the samples outside [minT, maxT]. They must be sorted by time.
func (s *Samples) Trim(minT, maxT int64) {
	from, _ := slices.BinarySearch(s.Times, minT)
	to := sort.Search(len(s.Times), func(i int) bool { return s.Times[i] > maxT })
	s.keep(from, max(from, to))
}

// Remove drops the samples from minT to maxT, inclusive. s must be sorted.
func (s *Samples) Remove(minT, maxT int64) {
	from, _ := slices.BinarySearch(s.Times, minT)
	to := sort.Search(len(s.Times), func(i int) bool { return s.Times[i] > maxT })
	s.remove(from, max(from, to))
}

// OnePerTime leaves the one sample per time that PromQL sees: the last in
// normalized order that is not a stale marker, or failing that the last. The
// choice does not depend on the order of arrival. s must be normalized.
func (s *Samples) OnePerTime() {
	kept := 0
	for i, t := range s.Times {
		switch {
		case kept == 0 || s.Times[kept-1] != t:
			s.set(kept, s, i)
			kept++
		case s.Values[i] != value.StaleNaN || s.Values[kept-1] == value.StaleNaN:
			s.set(kept-1, s, i)
		}
	}
	s.keep(0, kept)
}

// set overwrites sample i with sample j of from.
func (s *Samples) set(i int, from *Samples, j int) {
	s.Times[i], s.Values[i] = from.Times[j], from.Values[j]
	if len(s.Extras) > 0 {
		s.Extras[i] = from.Extra(j)
	}
}

// keep leaves only samples [from, to).
func (s *Samples) keep(from, to int) {
	s.remove(to, s.Len())
	s.remove(0, from)
}

// remove drops samples [from, to).
func (s *Samples) remove(from, to int) {
	if from == to {
		return
	}
	s.Times = append(s.Times[:from], s.Times[to:]...)
	s.Values = append(s.Values[:from], s.Values[to:]...)
	if len(s.Extras) > 0 {
		s.Extras = slices.Delete(s.Extras, from, to)
	}
}

func compareSamples(a *Samples, i int, b *Samples, j int) int {
	if c := cmp.Compare(a.Times[i], b.Times[j]); c != 0 {
		return c
	}
	if c := cmp.Compare(a.Values[i], b.Values[j]); c != 0 {
		return c
	}
	return strings.Compare(a.Extra(i), b.Extra(j))
}

// sampleOrder sorts the columns together.
type sampleOrder Samples

func (s *sampleOrder) Len() int { return len(s.Times) }

func (s *sampleOrder) Less(i, j int) bool {
	return compareSamples((*Samples)(s), i, (*Samples)(s), j) < 0
}

func (s *sampleOrder) Swap(i, j int) {
	s.Times[i], s.Times[j] = s.Times[j], s.Times[i]
	s.Values[i], s.Values[j] = s.Values[j], s.Values[i]
	if len(s.Extras) > 0 {
		s.Extras[i], s.Extras[j] = s.Extras[j], s.Extras[i]
	}
}
