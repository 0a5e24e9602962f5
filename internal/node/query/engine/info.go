package engine

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"github.com/corvane-telemetry/stemma/internal/core/pattern"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/query"
)

// info is unlike other functions. Its second argument looks like a selector, but is a filter. It selects series of its
// own while the engine runs, and finds their time by looking at the selectors within its first argument.

// maxInfoTerms bounds a filter's expression for the metric name. The engine matches that itself, and nothing can stop it.
const maxInfoTerms = 256

// maxFilterTerms bounds a filter's other matchers together. The engine tries those for each series that has no info.
const maxFilterTerms = 1024

// compilingGrowth is the memory that compiling a long list takes, as a multiple of what it keeps.
const compilingGrowth = 4

// identifying is the labels by which info finds a series' target.
var identifying = []string{"instance", "job"}

func isInfo(node parser.Node) bool {
	call, ok := node.(*parser.Call)
	return ok && call.Func.Name == "info"
}

func hasInfo(expr parser.Expr) (found bool) {
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		found = found || isInfo(node)
		return nil
	})
	return found
}

// filterOf returns the matchers of a node's filter, if it is an info that has one.
func filterOf(node parser.Node) []*labels.Matcher {
	if !isInfo(node) || len(node.(*parser.Call).Args) < 2 {
		return nil
	}
	return node.(*parser.Call).Args[1].(*parser.VectorSelector).LabelMatchers
}

// admitInfo checks a filter. It drops an empty one, since selectors are known by their first matchers.
func admitInfo(call *parser.Call) error {
	filter := filterOf(call)
	if len(filter) == 0 {
		call.Args = call.Args[:1]
	}
	terms := 0
	for _, m := range filter {
		if guarded := pattern.Guard(m); m.Name != rows.MetricName {
			terms += guarded.Terms()
		} else if !guarded.IsQuick(pattern.QuickSteps/maxInfoTerms) || guarded.Terms() > maxInfoTerms {
			return fmt.Errorf("info's expression for the metric name must be a bare list of names, or have at most %d terms and no nested wildcards", maxInfoTerms)
		}
	}
	if terms > maxFilterTerms {
		return fmt.Errorf("info's expressions for data labels must be bare lists of values, or have at most %d terms in all", maxFilterTerms)
	}
	return nil
}

// isShiftedInfo reports whether an expression is an info with an offset or an @ within it. No result may take the place of any part of that.
func isShiftedInfo(expr parser.Expr) (shifted bool) {
	if !isInfo(expr) {
		return false
	}
	parser.Inspect(expr.(*parser.Call).Args[0], func(node parser.Node, _ []parser.Node) error {
		switch node := node.(type) {
		case *parser.VectorSelector:
			shifted = shifted || node.OriginalOffset != 0 || node.Timestamp != nil
		case *parser.SubqueryExpr:
			shifted = shifted || node.OriginalOffset != 0 || node.Timestamp != nil
		}
		return nil
	})
	return shifted
}

// passOverFilters gives the filters of a statement no series, since the engine selects them as it does selectors.
func (c *Call) passOverFilters(stmt *parser.EvalStmt) {
	parser.Inspect(stmt.Expr, func(node parser.Node, _ []parser.Node) error {
		if filter := filterOf(node); len(filter) > 0 {
			c.selected[filter[0]] = new(selected)
		}
		return nil
	})
}

// infoReads is what info has read in one run of the engine.
type infoReads struct {
	found []*selected
	// share pays for those, and for what they add to the run's footprint.
	share *share
	// need returns that footprint, of which paid has been charged for.
	need func() float64
	paid int64
}

// selectInfo is Select for info's own series. The query has been admitted without them, so it pays here for the labels that they will add.
func (q *querier) selectInfo(ctx context.Context, hints *storage.SelectHints, matchers []*labels.Matcher) storage.SeriesSet {
	defer q.turn.Pause(q.attempt)()
	reads, found := &q.infoReads, new(selected)
	q.uses[matchers[0]] = use{first: hints.Start + q.lookback - 1, last: hints.End, step: max(hints.Step, 1), width: q.lookback, byInfo: true}
	defer delete(q.uses, matchers[0])
	if slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == q.replicaLabel }) {
		q.apart = append(q.apart, matchers[0])
	}
	req := q.Request(hints.Start, hints.End)
	req.Charge = q.withinPiece(reads.share.charge)
	if err := q.read(withoutPauses(ctx), req, matchers, found); err != nil {
		return storage.ErrSeriesSet(err)
	}
	reads.found = append(reads.found, found)
	more := max(q.atMostAll(reads.need())-reads.paid, 0)
	reads.paid += more
	if err := reads.share.charge(query.Cost{Bytes: more}); err != nil {
		return storage.ErrSeriesSet(err)
	}
	return &seriesSet{selected: found, querier: q, at: -1}
}

// ofInfo returns f with the labels that info may add, of the series that it has read so far.
func (e *estimator) ofInfo(f footprint, call *parser.Call) footprint {
	const matchBytes = 128 // for each series and each metric that it may take labels from
	var wanted []string
	for _, m := range filterOf(call) {
		if m.Name != rows.MetricName {
			wanted = append(wanted, m.Name)
		}
	}
	made, largest, versions := map[string]float64{}, map[string]float64{}, map[uint64]float64{}
	largestData, data := map[string]float64{}, map[uint64]float64{}
	var mostVersions float64
	for _, found := range e.infoReads.found {
		for i := range found.series {
			set, bytes, dataBytes := found.series[i].labels, float64(matchBytes), 0.0
			set.Range(func(l labels.Label) {
				if slices.Contains(identifying, l.Name) {
					bytes += f.longest(l.Name)
				} else if l.Name != rows.MetricName && (len(wanted) == 0 || slices.Contains(wanted, l.Name)) {
					made[l.Name], dataBytes = 0, dataBytes+2*float64(len(l.Name)+len(l.Value)+2) // they are built again at each step
				}
			})
			target, _ := set.HashForLabels(nil, identifying...)
			versions[target]++
			metric := set.Get(rows.MetricName)
			largest[metric], mostVersions = max(largest[metric], bytes), max(mostVersions, versions[target])
			largestData[metric], data[target] = max(largestData[metric], dataBytes), data[target]+dataBytes
		}
	}
	var each float64
	for metric, bytes := range largest {
		f.labels, each = f.labels+bytes+largestData[metric], each+largestData[metric]
	}
	more := f.series * mostVersions
	f.taken = takenLabels{}
	if len(versions) > 0 && f.hasStoredTargets() {
		var allVersions float64
		var target uint64
		var buf []byte
		for _, source := range f.sources {
			for i := range source.series {
				target, buf = source.series[i].labels.HashForLabels(buf, identifying...)
				allVersions += versions[target]
				f.taken.all += (versions[target] + 1) * min(data[target], each)
			}
		}
		f.taken.each, more = each, min(more, allVersions)
	}
	maps.Copy(made, f.made)
	f.made, f.informants = made, e.infoReads.found
	f.series, f.multiplied = max(f.series, min(f.series+more, f.points)), true
	return f
}

// takenLabels bounds new labels over all series, so that one long value is not charged for each.
type takenLabels struct {
	// each and all are the memory of those that info added: for any one series, and for all together.
	each, all float64
	// totals has the length of all the values together, for some labels that are made.
	totals map[string]float64
}

// excess returns how much too much it is to charge each of some series for the largest.
func (t takenLabels) excess(series float64) float64 { return max(series*t.each-t.all, 0) }

// hasStoredTargets reports whether each series that has a target has it from a stored series of its own.
func (f footprint) hasStoredTargets() bool {
	return !f.multiplied && !slices.ContainsFunc(identifying, func(name string) bool {
		_, made := f.made[name]
		return made || !f.keeps(name)
	})
}

// ofInfoSelector is for the regular expression in which info lists the targets of its argument.
func ofInfoSelector(in footprint) footprint {
	var f footprint
	for _, name := range identifying {
		values := min(in.series, in.countGroups(&parser.AggregateExpr{Grouping: []string{name}}))
		bytes := pattern.TermBytes * (values + min(values*in.longest(name), in.totalLength(name)))
		if f.held += bytes; in.mayNeedEscapes(name) { // a bare list is not compiled
			bytes *= compilingGrowth
		}
		f.peak += bytes
	}
	return f
}

func (f footprint) mayNeedEscapes(name string) bool {
	_, made := f.made[name]
	return made || slices.ContainsFunc(f.sources, func(source *selected) bool {
		return slices.ContainsFunc(source.series, func(s series) bool {
			value := s.labels.Get(name)
			return regexp.QuoteMeta(value) != value
		})
	})
}
