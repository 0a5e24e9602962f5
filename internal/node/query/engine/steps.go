package engine

import (
	"cmp"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
)

// grid is the times of some steps, in milliseconds. That of an instant query has no step.
type grid struct {
	start, step int64
	count       int
}

func gridOf(stmt *parser.EvalStmt) grid {
	start, step := engineMillis(stmt.Start), stmt.Interval.Milliseconds()
	return grid{start, step, int((engineMillis(stmt.End)-start)/max(step, 1)) + 1}
}

func (g grid) last() int64          { return g.start + int64(g.count-1)*g.step }
func (g grid) first(count int) grid { return grid{g.start, g.step, min(count, g.count)} }
func (g grid) after(count int) grid {
	return grid{g.start + int64(count)*g.step, g.step, g.count - count}
}

// steps returns so many of them, for an estimate.
func (g grid) steps(count int) steps {
	return steps{count: float64(count), millis: float64(max(g.step, 1))}
}

// ofSubquery returns the steps of a subquery that these steps look at.
func (g grid) ofSubquery(subquery *parser.SubqueryExpr) grid {
	u := use{first: g.start, last: g.last()}
	if u.enter(subquery); u.last < u.first {
		return grid{}
	}
	return grid{u.first, u.step, int((u.last-u.first)/u.step) + 1}
}

// put makes a statement evaluate an expression at these steps.
func (g grid) put(stmt *parser.EvalStmt, expr parser.Expr) {
	stmt.Expr, stmt.Start, stmt.End, stmt.Interval = expr, time.UnixMilli(g.start), time.UnixMilli(g.last()), time.Duration(g.step)*time.Millisecond
}

// cutInto is how many runs of steps, or subsets of series, take the place of one that does not fit.
const cutInto = 4

// verdict is what became of a run of steps.
type verdict struct {
	// unfit has them tried again, in shorter runs.
	unfit bool
	// next, if set, is the length of the runs from here on.
	next int
}

// cut is the one loop that cuts a query by time: into pieces that each read their own rows (pieces.go), into runs that share
// their subqueries (subqueries.go), and into stretches that the engine can hold (stretches.go). It passes try all steps in
// order, count at a time at first, along with those that come after.
func (g grid) cut(count int, try func(some, rest grid) (verdict, error)) error {
	for g.count > 0 {
		some := g.first(count)
		rest := g.after(some.count)
		switch v, err := try(some, rest); {
		case err != nil:
			return err
		case v.unfit:
			count = shorter(some.count)
		default:
			g, count = rest, cmp.Or(v.next, count)
		}
	}
	return nil
}

func shorter(count int) int { return (count + cutInto - 1) / cutInto }
