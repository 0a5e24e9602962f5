package query

import (
	"slices"
	"sync"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/query/pushdown"
)

// Sending a row costs several times as much as evaluating it. So a range query that crosses from closed days to
// open ones is cut in two legs, one for the keepers and one for the members. Only a window of rows is borrowed.

// leg is some consecutive steps of a plan.
type leg struct {
	plan *pushdown.Plan
	// first is the number of its first step in the whole plan.
	first int
}

// legWidth is how many legs of a plan are evaluated at once.
const legWidth = 2

// legs cuts a run of steps where the open days begin, and wherever it would have too many steps.
func (r *Reader) legs(req Request, run leg) (legs []leg) {
	plan := run.plan
	cut := r.firstOpenStep(req, plan)
	if cut == 0 && plan.Steps <= pushdown.MaxSteps {
		return []leg{run}
	}
	for from := 0; from < plan.Steps; {
		to := min(from+pushdown.MaxSteps, plan.Steps)
		if from < cut {
			to = min(to, cut)
		}
		legs, from = append(legs, leg{plan.Slice(from, to), run.first + from}), to
	}
	return legs
}

// firstOpenStep returns where to cut a plan between keepers and members, or 0 if that would gain nothing.
func (r *Reader) firstOpenStep(req Request, plan *pushdown.Plan) int {
	open := r.cfg.View.PastDays().Open
	minT, maxT := plan.Times()
	if open <= extent.DayOf(minT) || extent.DayOf(maxT) < open {
		return 0
	}
	line := open.Start()
	closedMillis, openMillis := line-minT, maxT-line
	// Steps whose windows cross the line go with the shorter leg, which has time to spare for borrowing.
	cut := plan.StepsBefore(line)
	if closedMillis < openMillis {
		cut = plan.StepsBefore(line + plan.Window - 1)
	}
	if cut == 0 || cut == plan.Steps || 2*plan.Window > min(closedMillis, openMillis) || r.membersKeep(req.selection().Keys()) {
		return 0
	}
	return cut
}

// membersKeep reports whether each shard on keys has a member that keeps all its closed days there.
func (r *Reader) membersKeep(keys extent.Ranges) bool {
	if len(keys) == 0 {
		return true
	}
	shelves := r.shelvesOn(keys).Shelves
	return !slices.ContainsFunc(r.cfg.View.Shards(keys.Hull()), func(rec *quorum.Record) bool {
		return !slices.ContainsFunc(rec.Voters(), func(n quorum.NodeID) bool { return keepsAll(n, shelves.Overlapping(rec.Keys)) })
	})
}

// seriesTally counts the series of a query's legs, which mostly read the same ones. The leg with most decides.
type seriesTally struct {
	mu    sync.Mutex
	byLeg map[int]int64
	most  int64
}

// charging returns charge as one leg is to call it.
func (t *seriesTally) charging(leg int, charge func(Cost) error) func(Cost) error {
	return func(cost Cost) error {
		cost.Series = t.add(leg, cost.Series)
		return charge(cost)
	}
}

// add notes that a leg has read more series, and returns by how much the query's count has risen.
func (t *seriesTally) add(leg int, series int64) int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byLeg == nil {
		t.byLeg = map[int]int64{}
	}
	t.byLeg[leg] += series
	risen := max(t.byLeg[leg]-t.most, 0)
	t.most += risen
	return risen
}
