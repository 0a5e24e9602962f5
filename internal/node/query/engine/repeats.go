package engine

import (
	"math"

	"github.com/prometheus/prometheus/promql/parser"
)

// An operator copies histograms of its other side, and group_left and group_right may repeat one for many series.

// combine returns f with the sizes of the histograms that an operator makes of its own and the other side's.
func (e *estimator) combine(f, other footprint, expr *parser.BinaryExpr, at steps) footprint {
	if expr.Op == parser.LAND || expr.Op == parser.LUNLESS {
		return f
	}
	f.summed = f.summed || other.summed
	both := math.Max
	switch expr.Op {
	case parser.LOR:
		// The average is taken for each point, or behind a subquery or @ for each series.
		share := func(own, others float64) float64 { return others / max(own+others, 1) }
		ofPoints, ofSeries := share(f.points, other.points), share(f.series, other.series)
		average := func(a, b float64) float64 { return a + max(ofPoints*(b-a), ofSeries*(b-a)) }
		f.histogram, f.allBuckets = average(f.histogram, other.histogram), average(f.allBuckets, other.allBuckets)
		f.largest, f.term, f.union = max(f.largest, other.largest), max(f.term, other.term), f.union+other.union
		return f
	case parser.ADD, parser.SUB:
		both = func(a, b float64) float64 { return a + b }
	}
	if m := expr.VectorMatching; m != nil && other.largest > 0 {
		// In the course of time a series may take histograms from every series that matches it.
		ever := other
		ever.largest = max(other.largest, other.term+2*other.union)
		var repeated float64
		if other.largest, repeated = e.takenBytes(f, other, expr); m.Card == parser.CardOneToOne { // each is copied once at most
			other.histogram *= min(1, at.ratio(other, f))
		} else {
			other.histogram = min(other.largest, repeated*at.count/max(f.points, 1))
			largest, all := e.takenBytes(f, ever, expr)
			other.allBuckets = min(largest, all*at.count/max(f.points, 1))
		}
	}
	f.histogram, f.allBuckets = both(f.histogram, other.histogram), both(f.allBuckets, other.allBuckets)
	f.largest, f.term, f.union = both(f.largest, other.largest), both(f.term, other.largest), f.union+other.union
	return f
}

// repeatedSums returns the place of the side that a join repeats, if that may have sums of histograms.
// The bound on those can be a hundred times their size, since a sum has the coarsest scale among its terms.
func (e *estimator) repeatedSums(join *parser.BinaryExpr) *parser.Expr {
	m, one := join.VectorMatching, &join.RHS
	if m == nil || m.Card != parser.CardManyToOne && m.Card != parser.CardOneToMany {
		return nil
	} else if m.Card == parser.CardOneToMany {
		one = &join.LHS
	}
	if e.of(*one, steps{count: 1, millis: 1}).summed {
		return one
	}
	return nil
}

// takenBytes bounds the histograms that a join takes from its one side at one step: the largest, and those for all series of the other side.
func (e *estimator) takenBytes(many, one footprint, expr *parser.BinaryExpr) (largest, all float64) {
	if e.matches[expr] == nil {
		e.matches[expr] = findMatches(many, one, expr.VectorMatching)
	}
	for _, m := range e.matches[expr] {
		bytes := one.largest
		if !one.overlapping {
			bytes = min(bytes, one.term*max(m.one, 1))
		}
		largest, all = max(largest, bytes), all+m.many*bytes
	}
	if many.overlapping { // the stored series do not tell how many there are
		return largest, many.series * largest
	}
	return largest, all + largest // a series may come from no stored one
}

// match counts the stored series behind each side of a join that have the same matching labels.
type match struct{ many, one float64 }

// findMatches returns the matches by the hash of their labels. Those that a side has not kept are left out, which can only make one match of several.
func findMatches(many, one footprint, matching *parser.VectorMatching) map[uint64]match {
	hash := hasherOf(matching, func(name string) bool { return many.keeps(name) && one.keeps(name) })
	matches := map[uint64]match{}
	count := func(side footprint, each match) {
		for _, source := range side.sources {
			for i := range source.series {
				key := hash(source.series[i].labels)
				matches[key] = match{matches[key].many + each.many, matches[key].one + each.one}
			}
		}
	}
	count(many, match{many: 1})
	count(one, match{one: 1})
	return matches
}
