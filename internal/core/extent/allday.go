package extent

import "math"

// AllDay returns writes with the bounds that are always right: any time of their day.
// They take a hundredth of the room of exact ones.
func AllDay(writes Extent) Known {
	return Known{Extent: writes, Times: Times{}.With(writes.IDs(), math.MinInt64, math.MaxInt64)}
}
