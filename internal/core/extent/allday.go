package extent

import (
	"math"
	"slices"
)

// AllDay returns writes with the bounds that are always right: any time of their day.
// They take a hundredth of the room of exact ones.
func AllDay(writes Extent) Known {
	return Known{Extent: writes, Times: Times{}.With(writes.IDs(), math.MinInt64, math.MaxInt64)}
}

// IsAllDay reports whether t has no bounds but those of AllDay.
func (t Times) IsAllDay() bool {
	return !slices.ContainsFunc(t.streams, func(st streamTimes) bool { return st.slots[len(st.slots)-1].index != anySlot })
}
