package engine

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// The engine counts samples, but not its memory: a histogram's buckets, labels that a query makes, and the room for all
// steps that it gives a series with a single point. So that is estimated from the series read, before it begins.
// The figures are floats, so that no product overflows.

const (
	pointBytes = 16
	// heldSeriesBytes is what an operator holds for each series, beside its labels and points.
	heldSeriesBytes = 256
	// noteBytes is the memory of a warning.
	noteBytes = 512
	// roomSteps is the most steps that the engine makes room for in advance.
	roomSteps = 5000
)

// footprint bounds the result of an expression.
type footprint struct {
	series, points float64
	// histogram is the memory of a point's histogram, and labels that of a series' stored labels, on average.
	histogram, labels float64
	// allBuckets is that of a histogram with all the buckets that its series ever has.
	allBuckets float64
	// largest bounds that for every series, and union is the memory of the buckets that any series has.
	largest, union float64
	// term bounds it too, for each stored series that a series comes from.
	term float64
	// summed says that a histogram may come from a sum of several series.
	summed bool
	// held is the memory of the result, and peak the most that computing it takes.
	held, peak float64

	// sources has the series whose labels the result's come from, and made the longest values of those that are new.
	sources []*selected
	made    map[string]float64
	// informants has the series from which info may have taken labels. Their memory is in labels, and made only names them.
	informants []*selected
	// taken bounds that part of labels, and those that are made. Whatever may repeat a series' labels must clear it.
	taken takenLabels
	// loses, if set, tells the stored labels that may be gone. multiplied says that one stored series may have become several.
	loses      func(name string) bool
	multiplied bool
	// overlapping says that those may have points at the same step, as a window over a subquery gives them.
	overlapping bool
}

// steps are the times at which an expression is evaluated.
type steps struct {
	count, millis float64
	// inSubquery says that a function may give each series a point at all of its own steps, however few it has here.
	// So an average is the greater of that over points and that over series.
	inSubquery bool
}

// ratio returns how many of a's histograms there are for each of b's.
func (at steps) ratio(a, b footprint) float64 {
	ratio := a.points / max(b.points, 1)
	if at.inSubquery {
		return max(ratio, a.series/max(b.series, 1))
	}
	return ratio
}

// estimator finds the footprints of one statement, for different numbers of steps.
type estimator struct {
	*Call
	lookback time.Duration
	// groups has the most series that each aggregation gives.
	groups map[*parser.AggregateExpr]float64
	// splits has how many series each join makes of one.
	splits map[*parser.BinaryExpr]float64
	// matches has the stored series that each join may bring together.
	matches map[*parser.BinaryExpr]map[uint64]match
	// relabellings has the work of each label_replace and label_join.
	relabellings map[*parser.Call]float64
}

func newEstimator(c *Call, lookback time.Duration) *estimator {
	return &estimator{
		Call: c, lookback: lookback, groups: map[*parser.AggregateExpr]float64{},
		splits: map[*parser.BinaryExpr]float64{}, matches: map[*parser.BinaryExpr]map[uint64]match{}, relabellings: map[*parser.Call]float64{},
	}
}

func (e *estimator) of(expr parser.Expr, at steps) footprint {
	switch expr := expr.(type) {
	case *parser.ParenExpr:
		return e.of(expr.Expr, at)
	case *parser.UnaryExpr:
		return e.of(expr.Expr, at)
	case *parser.StepInvariantExpr:
		once := e.of(expr.Expr, steps{count: 1, millis: at.millis})
		f := once
		f.points = once.series * at.count
		f.held += 2 * pointBytes * f.points // they are appended, and share a histogram
		f.peak = max(f.peak, f.held)
		return f
	case *parser.VectorSelector:
		return e.ofSelector(expr, e.lookback, at)
	case *parser.MatrixSelector:
		return e.ofWindow(expr)
	case *parser.SubqueryExpr:
		millis := float64(cmp.Or(expr.Step, defaultSubqueryStep).Milliseconds())
		return e.of(expr.Expr, steps{((at.count-1)*at.millis+float64(expr.Range.Milliseconds()))/millis + 1, millis, true})
	case *parser.Call:
		return e.ofCall(expr, at)
	case *parser.AggregateExpr:
		return e.ofAggregation(expr, at)
	case *parser.BinaryExpr:
		return e.ofOperator(expr, at)
	}
	return footprint{series: 1, points: at.count}.roomy(at)
}

// roomy completes the footprint of a result in which each series has room for all steps.
func (f footprint) roomy(at steps, inputs ...footprint) footprint {
	return f.holding(max(f.series*min(at.count, roomSteps), f.points), inputs)
}

// packed completes that of a selector or a function of a range, whose series take the room that the one before has left.
func (f footprint) packed(at steps, inputs ...footprint) footprint {
	return f.holding(min(f.series*at.count, 2*f.points+at.count), inputs)
}

// holding completes a footprint that has room for so many points. Its inputs are computed in order, and all held meanwhile.
func (f footprint) holding(room float64, inputs []footprint) footprint {
	f.held, f.peak = room*pointBytes+f.points*f.histogram+f.series*heldSeriesBytes+f.allLabelBytes(), 0
	var earlier float64
	for _, in := range inputs {
		f.peak, earlier = max(f.peak, earlier+in.peak), earlier+in.held
	}
	f.peak = max(f.peak, earlier+f.held)
	return f
}

func (e *estimator) ofSelector(selector *parser.VectorSelector, width time.Duration, at steps) footprint {
	source := e.selected[selector.LabelMatchers[0]]
	all := source.series
	f := footprint{series: float64(len(all)), union: source.bucketsBytes, sources: []*selected{source}}
	var labelBytes, histograms, allBuckets, oneEach, allBucketsEach float64
	for i := range all {
		s, points := &all[i], at.count
		if selector.Timestamp == nil {
			_, millis := s.span()
			points = min(points, (millis+float64(width.Milliseconds()))/at.millis+1)
		}
		f.points, histograms, labelBytes = f.points+points, histograms+points*s.histogramBytes, labelBytes+float64(s.labels.ByteSize())
		allBuckets += points * max(s.histogramBytes, s.allBucketsBytes)
		oneEach, allBucketsEach = oneEach+s.histogramBytes, allBucketsEach+max(s.histogramBytes, s.allBucketsBytes)
		f.largest = max(f.largest, s.histogramBytes, s.allBucketsBytes)
	}
	f.term = f.largest
	f.histogram, f.allBuckets, f.labels = histograms/max(f.points, 1), allBuckets/max(f.points, 1), labelBytes/max(f.series, 1)
	if at.inSubquery {
		f.histogram, f.allBuckets = max(f.histogram, oneEach/max(f.series, 1)), max(f.allBuckets, allBucketsEach/max(f.series, 1))
	}
	return f.packed(at)
}

// span returns the number of rows, and the time from the first to the last.
func (s *series) span() (count int, millis float64) {
	if s.computed == nil {
		if times := s.samples.Times; len(times) > 0 {
			return len(times), float64(times[len(times)-1] - times[0])
		}
		return 0, 0
	}
	first, last := int64(math.MaxInt64), int64(math.MinInt64)
	if points := s.computed.Floats; len(points) > 0 {
		first, last = points[0].T, points[len(points)-1].T
	}
	if points := s.computed.Histograms; len(points) > 0 {
		first, last = min(first, points[0].T), max(last, points[len(points)-1].T)
	}
	return len(s.computed.Floats) + len(s.computed.Histograms), float64(last - first)
}

// decodedBytes returns the memory of the rows in so long a time, as points.
func (s *series) decodedBytes(width time.Duration) float64 {
	count, millis := s.span()
	return float64(count) * min(1, float64(width.Milliseconds()+1)/(millis+1)) * (pointBytes + s.histogramBytes)
}

// ofWindow is for a range that is the whole query.
func (e *estimator) ofWindow(window *parser.MatrixSelector) (f footprint) {
	for _, s := range e.selected[window.VectorSelector.(*parser.VectorSelector).LabelMatchers[0]].series {
		f.held += heldSeriesBytes + s.decodedBytes(window.Range)
	}
	f.peak = f.held
	return f
}

func (e *estimator) ofCall(call *parser.Call, at steps) footprint {
	f := footprint{series: 1, points: at.count}
	var inputs []footprint
	ranged := false
	args := call.Args
	if isInfo(call) {
		args = args[:1]
	}
	for _, arg := range args {
		if invariant, ok := arg.(*parser.StepInvariantExpr); ok && arg.Type() == parser.ValueTypeMatrix {
			arg = invariant.Expr
		}
		if window, ok := arg.(*parser.MatrixSelector); ok {
			f, ranged = e.ofSelector(window.VectorSelector.(*parser.VectorSelector), window.Range, at), true
			var largest float64 // one series' window is held at a time, in the iterator's buffer and as points
			for _, s := range f.sources[0].series {
				largest = max(largest, 2*s.decodedBytes(window.Range))
			}
			inputs = append(inputs, footprint{held: largest, peak: largest})
			continue
		}
		in := e.of(arg, at)
		switch inputs = append(inputs, in); arg.Type() {
		case parser.ValueTypeMatrix:
			f, ranged = in, true
			f.points, f.overlapping = in.series*at.count, in.multiplied
		case parser.ValueTypeVector:
			f = in
		case parser.ValueTypeScalar:
			if _, fixed := constant(arg); !fixed && strings.Contains(call.Func.Name, "quantile") { // each bad one gets a warning of its own
				inputs = append(inputs, footprint{held: at.count * noteBytes})
			}
		}
	}
	switch name := nameOf(call); {
	case call.Type() == parser.ValueTypeScalar:
		f = footprint{series: 1, points: at.count}
	case strings.HasPrefix(name, "absent"):
		f = absentOf(call, at)
	case name == "label_join" || name == "label_replace":
		return e.ofRelabelling(f, call, at)
	case name == "info":
		f, inputs = e.ofInfo(f, call), append(inputs, ofInfoSelector(f))
	case name == "histogram_quantiles":
		f = f.withQuantiles(call)
	case strings.HasPrefix(name, "histogram_") || slices.Contains([]string{"count_over_time", "present_over_time", "resets", "changes", "timestamp"}, name):
		f = f.floats()
	case f.histogram > 0 && slices.Contains(addingFunctions, name):
		f.histogram = max(f.histogram, f.allBuckets)
	}
	if ranged {
		return f.packed(at, inputs...)
	}
	return f.roomy(at, inputs...)
}

func (e *estimator) ofAggregation(expr *parser.AggregateExpr, at steps) footprint {
	in := e.of(expr.Expr, at)
	f, inputs := in, []footprint{in}
	if expr.Param != nil {
		inputs = []footprint{e.of(expr.Param, at), in}
	}
	switch expr.Op {
	case parser.TOPK, parser.BOTTOMK, parser.LIMITK, parser.LIMIT_RATIO:
	case parser.COUNT_VALUES:
		if _, known := e.groups[expr]; !known {
			e.groups[expr] = min(in.series, in.countGroups(expr)) * e.countValues(expr.Expr, at)
		}
		f = f.losing(expr.Grouping, !expr.Without).making(literal(expr.Param), in.valueTextBytes())
		f = f.floats()
		f.series, f.multiplied, f.taken = min(in.points, e.groups[expr]), true, takenLabels{}
	default:
		if _, known := e.groups[expr]; !known {
			e.groups[expr] = in.countGroups(expr)
		}
		f = f.losing(expr.Grouping, !expr.Without)
		f.series = min(in.series, e.groups[expr])
		f.points = min(in.points, f.series*at.count)
		if expr.Op == parser.SUM || expr.Op == parser.AVG {
			f = f.summing(in, at)
		} else {
			f = f.floats()
		}
	}
	return f.roomy(at, inputs...)
}

// floats returns f without histograms.
func (f footprint) floats() footprint {
	f.histogram, f.allBuckets, f.largest, f.union, f.term, f.summed = 0, 0, 0, 0, 0, false
	return f
}

// summing returns f, each of whose histograms has the buckets of some of in's.
func (f footprint) summing(in footprint, at steps) footprint {
	// bound is for a sum of terms of one size. Some of the union's buckets may take a span each, and its slices grow as they are added.
	bound := func(term, terms float64) float64 { return min(term*terms, max(4*term, term+2*in.union)) }
	f.histogram = bound(in.histogram, at.ratio(in, f))
	f.allBuckets = bound(max(in.histogram, in.allBuckets), in.series/max(f.series, 1))
	f.largest = bound(in.largest, in.series)
	f.summed = in.summed || f.largest > in.largest
	return f
}

// countGroups returns the most series that an aggregation of f gives.
func (f footprint) countGroups(expr *parser.AggregateExpr) float64 {
	for name := range f.made {
		if slices.Contains(expr.Grouping, name) != expr.Without {
			return math.Inf(1)
		}
	}
	if len(expr.Grouping) == 0 && !expr.Without {
		return 1
	}
	hash, names, seen := labels.Labels.HashForLabels, slices.Sorted(slices.Values(expr.Grouping)), map[uint64]struct{}{}
	if expr.Without {
		hash = labels.Labels.HashWithoutLabels
	}
	var sum uint64
	var buf []byte
	for _, source := range f.sources {
		for i := range source.series {
			sum, buf = hash(source.series[i].labels, buf, names...)
			seen[sum] = struct{}{}
		}
	}
	return float64(len(seen) + 1)
}

func (e *estimator) ofOperator(expr *parser.BinaryExpr, at steps) footprint {
	left, right := e.of(expr.LHS, at), e.of(expr.RHS, at)
	f, other := left, right
	if expr.LHS.Type() == parser.ValueTypeScalar || expr.VectorMatching != nil && expr.VectorMatching.Card == parser.CardOneToMany {
		f, other = right, left
	}
	f = e.combine(f, other, expr, at)
	switch {
	case expr.Op == parser.LOR:
		f.taken = takenLabels{}
		f.labels = (f.series*f.labels + other.series*other.labels) / max(f.series+other.series, 1)
		if f.informants == nil {
			f.informants = other.informants
		}
		f.series, f.points, f.sources = f.series+other.series, f.points+other.points, slices.Concat(f.sources, other.sources)
		for name, length := range other.made {
			f = f.making(name, length)
		}
		f.multiplied, f.overlapping = f.multiplied || other.multiplied, f.overlapping || other.overlapping
		f.loses = func(name string) bool { return !left.keeps(name) || !right.keeps(name) }
	case expr.VectorMatching != nil && expr.VectorMatching.Card == parser.CardOneToOne:
		f = f.losing(expr.VectorMatching.MatchingLabels, expr.VectorMatching.On)
	case expr.VectorMatching != nil && len(expr.VectorMatching.Include) > 0:
		// A series is split where what it takes from the other side changes.
		if _, known := e.splits[expr]; !known {
			e.splits[expr] = other.splits(expr.VectorMatching)
		}
		f.series = max(f.series+min(other.series, f.series), min(f.series*min(e.splits[expr], other.series), f.points))
		f.multiplied, f.taken = true, takenLabels{}
		for _, name := range expr.VectorMatching.Include {
			f = f.making(name, other.longest(name))
		}
	}
	return f.roomy(at, left, right)
}
