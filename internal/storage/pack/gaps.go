package pack

import (
	"cmp"
	"slices"
)

// Gap is bytes of a pack that belong to no part any more.
type Gap struct{ Offset, Size int64 }

// Gaps returns where deleted parts were, in a pack that has been read. A Partial table shows none.
func (t *Table) Gaps() (gaps []Gap) {
	if t.Partial != nil {
		return nil
	}
	members := slices.SortedFunc(t.Members(), func(a, b Member) int { return cmp.Compare(a.Offset, b.Offset) })
	var from int64
	for _, m := range append(members, Member{Offset: t.marksAt - int64(2*tableBytes)}) {
		if from < m.Offset {
			gaps = append(gaps, Gap{from, m.Offset - from})
		}
		from = max(from, m.Offset+m.Size)
	}
	return gaps
}
