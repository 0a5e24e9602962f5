package extent

// Known is the writes that a replica has ever committed or inherited on one day,
// with their time bounds. A write without bounds counts as lying at any time.
type Known struct {
	Extent Extent `json:"extent"`
	Times  Times  `json:"times"`
}

// Union returns what either knows.
func (k Known) Union(o Known) Known {
	return Known{k.Extent.Union(o.Extent), k.Times.Union(o.Times)}
}

// Clip returns the share of k inside keys, with only the bounds that it needs.
func (k Known) Clip(keys Range) Known {
	e := k.Extent.Clip(keys)
	return Known{e, k.Times.Only(e.IDs())}
}

// During returns the share of k that may have rows from minT to maxT. It errs
// towards more.
func (k Known) During(minT, maxT int64) Extent {
	return k.Extent.WithoutIDs(k.Times.bounded().Subtract(k.Times.during(slotOf(minT), slotOf(maxT))))
}

// Unbounded returns the share of k whose writes have no bounds.
func (k Known) Unbounded() Extent { return k.Extent.WithoutIDs(k.Times.bounded()) }

// Bounds returns times within day between which every row of the writes in of
// lies. If of is empty, maxT is before minT.
func (k Known) Bounds(of Extent, day Day) (minT, maxT int64) {
	periods := k.Periods(of, day)
	if len(periods) == 0 {
		return day.End(), day.Start()
	}
	return periods[0].MinTime, periods[len(periods)-1].MaxTime
}

// String returns the extent followed by the bounds.
func (k Known) String() string { return k.Extent.String() + " at " + k.Times.String() }
