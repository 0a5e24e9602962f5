package rows

import (
	"bytes"
	"cmp"
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
)

// Conflicts counts the values that [Samples.OnePerTime] drops in favour of a different one.
// The zero value is none.
type Conflicts struct {
	Count int64 `cbor:"1,keyasint"`
	// Labels and Time are an example: the least, so that it does not depend on the order of reading.
	Labels []byte `cbor:"2,keyasint"`
	Time   int64  `cbor:"3,keyasint"`
}

// FindConflicts returns the conflicts among a series' normalized samples. A stale marker is no
// value. All other NaNs are one value, as are both zeros, and a histogram in any of its encodings. Start timestamps and reset hints are no part of one.
func FindConflicts(labels string, s *Samples) (found Conflicts) {
	for i := 1; i < len(s.Times); i++ {
		if s.Times[i] != s.Times[i-1] || s.Values[i] == value.StaleNaN {
			continue
		}
		before := i - 1
		for before >= 0 && s.Times[before] == s.Times[i] && s.Values[before] == value.StaleNaN {
			before--
		}
		if before < 0 || s.Times[before] != s.Times[i] || s.sameValue(before, i) {
			continue
		}
		if found.Count++; found.Count == 1 {
			found.Labels, found.Time = []byte(labels), s.Times[i]
		}
	}
	return found
}

func (s *Samples) sameValue(i, j int) bool {
	a, b := math.Float64frombits(s.Values[i]), math.Float64frombits(s.Values[j])
	if a != b && (!math.IsNaN(a) || !math.IsNaN(b)) {
		return false
	}
	if !IsHistogram(s.Extra(i)) && !IsHistogram(s.Extra(j)) {
		return true
	}
	first, second := bucketsOf(s.Extra(i)), bucketsOf(s.Extra(j))
	return first != nil && first.Equals(second)
}

// bucketsOf returns a histogram without its sum, which is its row's value, and without empty buckets. It is nil if there is none.
func bucketsOf(encoded string) *histogram.FloatHistogram {
	extra, err := DecodeForQuery(encoded)
	h := extra.FloatHistogram
	if extra.Histogram != nil {
		h = extra.Histogram.ToFloat(nil)
	}
	if err != nil || h == nil {
		return nil // whoever reads the sample reports an error
	}
	h.Sum = 0
	return h.Compact(0)
}

// Merge adds other conflicts.
func (c *Conflicts) Merge(other Conflicts) {
	if other.Count == 0 {
		return
	}
	if c.Count == 0 || cmp.Or(bytes.Compare(other.Labels, c.Labels), cmp.Compare(other.Time, c.Time)) < 0 {
		c.Labels, c.Time = other.Labels, other.Time
	}
	c.Count += other.Count
}
