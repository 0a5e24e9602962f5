package parse

import (
	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// A request is saved as one write for each day, and each of those may spell out its series' labels.

// labelCopies is how many times such labels are held: for each of two peers, and for the log.
const labelCopies = 3

// RepeatedLabelBytes returns the bytes of labels that the good rows so far have on other days than their first.
func (c *Collector) RepeatedLabelBytes() int { return c.repeatedLabelBytes }

// chargeDays charges for the labels of the pending series that are kept, on each day but that of the batch's first row.
func (c *Collector) chargeDays(kept [][]byte) {
	if c.batch.Len() == 0 {
		return
	}
	first, rest := extent.DayOf(c.batch.Times[0]), c.batch.Times[len(c.batch.Series):]
	for i, labels := range kept {
		bytes := len(labels) * otherDays(rest[:c.pending.rows[i]], first)
		rest = rest[c.pending.rows[i]:]
		c.repeatedLabelBytes += bytes
		c.charge(labelCopies * bytes)
	}
}

// otherDays bounds the days that times lie in, apart from one. It is exact if they are in order.
func otherDays(times []int64, apart extent.Day) int {
	changes, previous, low, high := 0, apart, apart, apart
	for _, t := range times {
		if day := extent.DayOf(t); day != previous && day != apart {
			changes, previous, low, high = changes+1, day, min(low, day), max(high, day)
		}
	}
	return min(changes, int(high-low))
}
