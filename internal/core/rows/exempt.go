package rows

import (
	"encoding/binary"
	"slices"
)

// A row that is written while a deletion of series covers it names that deletion in its extra: it is exempt. So it differs from
// the deleted row that it may replace, even if their values are equal. Exemptions are stored for good, and no client sees one.
//
// They follow the extra's first byte, as a count in one byte and then each id in eight, little-endian and ascending.

const (
	exemptionBytes = 8
	// MaxExemptions is the most that one row can have.
	MaxExemptions = 255
)

// cutExemptions splits an extra, after its first byte, into its ids and the rest. A malformed one has no ids.
func cutExemptions(extra string) (ids, rest string) {
	if len(extra) < 2 || extra[0]&extraExempt == 0 {
		return "", ""
	}
	end := 2 + exemptionBytes*int(extra[1])
	if end > len(extra) {
		return "", ""
	}
	return extra[2:end], extra[end:]
}

// WithExemptions returns an extra that has no exemptions yet, with the first MaxExemptions of some ids. It sorts them.
func WithExemptions(extra string, ids []uint64) string {
	if len(ids) == 0 {
		return extra
	}
	slices.Sort(ids)
	ids = ids[:min(len(ids), MaxExemptions)]
	buf := append(make([]byte, 0, 2+exemptionBytes*len(ids)+len(extra)), extraExempt, byte(len(ids)))
	for _, id := range ids {
		buf = binary.LittleEndian.AppendUint64(buf, id)
	}
	if extra != "" {
		buf[0] |= extra[0]
		buf = append(buf, extra[1:]...)
	}
	return string(buf)
}

// IsExempt reports whether an extra names a deletion.
func IsExempt(extra string, id uint64) bool {
	for ids, _ := cutExemptions(extra); ids != ""; ids = ids[exemptionBytes:] {
		if binary.LittleEndian.Uint64([]byte(ids[:exemptionBytes])) == id {
			return true
		}
	}
	return false
}

// Exemptions returns the deletions that an extra names.
func Exemptions(extra string) (all []uint64) {
	for ids, _ := cutExemptions(extra); ids != ""; ids = ids[exemptionBytes:] {
		all = append(all, binary.LittleEndian.Uint64([]byte(ids[:exemptionBytes])))
	}
	return all
}

// AsSent returns an extra without its exemptions.
func AsSent(extra string) string {
	ids, rest := cutExemptions(extra)
	switch {
	case ids == "":
		return extra
	case extra[0] == extraExempt && rest == "":
		return ""
	}
	return string([]byte{extra[0] &^ extraExempt}) + rest
}

// ForgetExemptions leaves normalized samples as they were sent, and each once.
func (s *Samples) ForgetExemptions() {
	var last, sent string
	changed, plain := false, true
	for i, extra := range s.Extras {
		if extra != "" && extra[0]&extraExempt != 0 {
			if extra != last {
				last, sent = extra, AsSent(extra)
			}
			s.Extras[i], changed = sent, true
		}
		plain = plain && s.Extras[i] == ""
	}
	if !changed {
		return
	}
	if plain {
		s.Extras = nil
	}
	s.Normalize()
}

// RemoveUnlessExempt is Remove for the samples that do not name a deletion.
func (s *Samples) RemoveUnlessExempt(minT, maxT int64, id uint64) {
	kept, _ := slices.BinarySearch(s.Times, minT)
	next := kept
	for ; next < s.Len() && s.Times[next] <= maxT; next++ {
		if IsExempt(s.Extra(next), id) {
			s.set(kept, s, next)
			kept++
		}
	}
	s.remove(kept, next)
}
