package parse

import (
	"hash/maphash"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// An extra label takes the place of what a series was sent with, so it can make two series equal. The later one is refused.

const (
	// maxRelabelledSeries bounds the series that a request remembers, since an import may have any number.
	maxRelabelledSeries = 1 << 18
	// relabelledSeriesBytes is the memory of each.
	relabelledSeriesBytes = 40
	// forgettableBytes is the least memory for which they are forgotten.
	forgettableBytes = 256 << 10
)

var relabelSeed = maphash.MakeSeed()

// origin is a hash of the labels that the extra ones have replaced in a series. It is 0 if they replaced none.
type origin uint64

// relabelled has the origins of a request's series.
type relabelled struct {
	// byLabels is keyed by a hash of the labels that are stored. Should two collide, a series is at worst refused.
	byLabels map[uint64]origin
	// Once that is full, the further series must all have one origin, which is rest if hasRest is set.
	rest    origin
	hasRest bool
	// first is the origin of the first series, and mixed says that another has been accepted.
	first origin
	mixed bool
	// forgotten is set once byLabels has been dropped. It ends a request that goes on to another origin.
	forgotten error
}

// SetExtraLabels gives every series these labels, in place of any of the same names that it was sent with.
func (c *Collector) SetExtraLabels(extra []labels.Label) {
	if c.extraLabels = extra; len(extra) > 0 {
		c.relabelled.byLabels = map[uint64]origin{}
	}
}

// KeptBytes returns the memory that was charged for and that Clear does not free.
func (c *Collector) KeptBytes() int64 {
	return int64(len(c.relabelled.byLabels)) * relabelledSeriesBytes
}

// Owe makes the next reservation at least so large. It is for KeptBytes that were refused, and are held all the same.
func (c *Collector) Owe(bytes int64) { c.unreserved = max(c.unreserved, int(bytes)) }

// ForgetSeries frees KeptBytes if those are many and all series have had one origin, since then no two
// were made equal. A series of another origin could no longer be checked, and stops the parser with why.
func (c *Collector) ForgetSeries(why error) (forgot bool) {
	r := &c.relabelled
	if r.mixed || c.KeptBytes() < forgettableBytes {
		return false
	}
	r.byLabels, r.forgotten, c.unreserved = nil, why, 0
	return true
}

// applyExtraLabels sets the extra labels in c.pairs.
func (c *Collector) applyExtraLabels() (from origin) {
	// After an overflow some labels were left out, so the series must stay too large to be accepted.
	if len(c.extraLabels) == 0 || c.labelsOverflow() {
		return 0
	}
	c.pairs = slices.DeleteFunc(c.pairs, func(l labels.Label) bool {
		replaced := slices.ContainsFunc(c.extraLabels, func(extra labels.Label) bool { return extra.Name == l.Name })
		if replaced {
			c.pairBytes -= labelBytes(l.Name, l.Value)
			from += origin(maphash.Comparable(relabelSeed, l))
		}
		return replaced
	})
	for _, extra := range c.extraLabels {
		c.addLabel(extra.Name, extra.Value)
	}
	return from
}

// checkOrigin refuses a series that the extra labels may have made equal to an earlier one of the request.
func (c *Collector) checkOrigin(encoded string, from origin) (Reason, func() string) {
	r, key := &c.relabelled, maphash.String(relabelSeed, encoded)
	if len(r.byLabels) == 0 && r.forgotten == nil {
		r.first = from
	}
	switch earlier, known := r.byLabels[key]; {
	case r.forgotten != nil && from != r.first:
		c.err = r.forgotten
		return refuse(BadLabels, "%v", c.err)
	case r.forgotten != nil:
	case known && earlier != from:
		return refuse(BadLabels, "extra_label replaces or removes the label that tells this series from another of the request")
	case known:
	case len(r.byLabels) < maxRelabelledSeries:
		r.byLabels[key] = from
		c.charge(relabelledSeriesBytes)
	case r.hasRest && r.rest != from:
		return refuse(BadLabels, "past %d series, extra_label must replace the same values in all, or it could make two equal: send smaller requests", maxRelabelledSeries)
	default:
		r.rest, r.hasRest = from, true
	}
	r.mixed = r.mixed || from != r.first
	return accepted, nil
}
