package rows

import (
	"bytes"
	"cmp"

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
// value, and samples that differ only in their start timestamps agree.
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
	return s.Values[i] == s.Values[j] && withoutStart(s.Extra(i)) == withoutStart(s.Extra(j))
}

func withoutStart(encoded string) string {
	extra, err := DecodeExtra(encoded)
	if err != nil {
		return encoded // whoever reads the sample reports this
	}
	extra.Start = 0
	return EncodeExtra(extra)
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
