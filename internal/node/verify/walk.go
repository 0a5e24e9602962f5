package verify

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

const (
	// nodesPerVerifier is how many nodes the cluster has for each shard that is verified at once.
	nodesPerVerifier = 3
	// daysWidth is how many shards are asked for their days at once.
	daysWidth   = 256
	daysTimeout = time.Second
	// verifyAttempts is how often in a row a step may fail before a node, or the shard, is given up.
	verifyAttempts = 5
	verifyBackoff  = 200 * time.Millisecond
	compareTimeout = 10 * time.Minute
	// maxProblems is the length at which the list of problems is cut short.
	maxProblems = 1000
)

// Run compares the rows of every shard's members. It calls progress, which must not block, after each step.
// Replicas that all lack a row agree with each other, so at the end it adds the problems that count returns, given those so far.
func (v *Verifier) Run(ctx context.Context, progress func(Result), count func(context.Context, []Problem) []Problem) Result {
	shards := v.View.Table()
	r := &run{Verifier: v, progress: progress, turn: sched.NewSemaphore(v.Runtime, 1), result: Result{Shards: len(shards)}}
	if !shards.Complete() {
		r.note(Problem{Kind: Unchecked, Shard: extent.All, Detail: "the cluster has not formed"})
	}
	walks := make([]walk, len(shards))
	v.Each(len(shards), daysWidth, func(i int) {
		walks[i] = walk{run: r, keys: shards[i].Keys}
		walks[i].findDays(ctx)
	})
	for _, w := range walks {
		for _, writes := range w.days {
			r.writes += writes
		}
	}
	nodes := slices.DeleteFunc(v.View.Nodes(), func(n quorum.Node) bool { return n.Forgotten })
	v.Each(len(shards), 1+len(nodes)/nodesPerVerifier, func(i int) { walks[i].compare(ctx) })
	r.note(count(ctx, r.problems)...)

	result := r.result
	result.Done, result.OK, result.Fraction = true, len(r.problems) == 0, 1
	result.Problems = append([]Problem{}, r.problems...)
	slices.SortStableFunc(result.Problems, func(a, b Problem) int {
		return cmp.Or(a.Shard.First.Compare(b.Shard.First), cmp.Compare(a.Day, b.Day), cmp.Compare(a.Node, b.Node))
	})
	return result
}

// run gathers the results of all shards.
type run struct {
	*Verifier
	progress func(Result)
	// writes is the number in all cells. Progress is the share of them that has been compared.
	writes int64

	// turn guards result, and keeps the calls of progress in order. Those may not be made under a mutex.
	turn   *sched.Semaphore
	result Result

	mu       sync.Mutex
	problems []Problem
}

// note records problems, adding up those of one kind on one node, shard and day.
func (r *run) note(problems ...Problem) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range problems {
		i := slices.IndexFunc(r.problems, func(o Problem) bool {
			return o.Kind == p.Kind && o.Node == p.Node && o.Shard == p.Shard && o.Day == p.Day
		})
		if i >= 0 {
			r.problems[i].Rows += p.Rows
		} else if len(r.problems) < maxProblems {
			r.problems = append(r.problems, p)
		}
	}
}

func (r *run) advance(rows, writes int64) {
	_ = r.turn.Acquire(context.Background()) // no holder blocks
	defer r.turn.Release()
	r.result.Rows += rows
	r.result.Fraction = min(r.result.Fraction+float64(writes)/float64(max(r.writes, 1)), 1)
	r.progress(r.result)
}

// walk verifies what was one shard when the run began. The shard may move or
// split meanwhile, so each step looks its record up afresh.
type walk struct {
	*run
	keys extent.Range
	// days has the number of writes on each day that any member knows.
	days map[extent.Day]int64
	// left is how many writes of the present day have yet to count as progress.
	left int64
	// excused are the nodes that were found behind or silent. They are not asked again.
	excused []quorum.NodeID
}

// findDays finds the days to compare.
func (w *walk) findDays(ctx context.Context) {
	w.days = map[extent.Day]int64{}
	ok := w.sweep(ctx, func(r *quorum.Record, nodes []quorum.NodeID, keys extent.Range) (*comparison, error) {
		c := &comparer{Verifier: w.Verifier, req: &compareRequest{Shard: r, Within: r.Keys}, comparison: comparison{Last: keys.Last}}
		replies, errs := ask.All(ctx, w.Peers, daysMethod, nodes, &scanRequest{Shard: r, Keys: extent.Ranges{keys}}, daysTimeout)
		if c.succeeded(nodes, errs) {
			for _, reply := range replies {
				for _, d := range *reply {
					w.days[d.Day] = max(w.days[d.Day], d.Writes)
				}
			}
		}
		return &c.comparison, c.stale
	})
	if !ok {
		clear(w.days)
	}
}

func (w *walk) compare(ctx context.Context) {
	history := w.View.PastDays()
	var closed int64
	for day, writes := range w.days { // the order makes no difference
		if history.Closed(day) {
			closed += writes
		}
	}
	if closed > 0 {
		w.comparePast(ctx, history.Open, closed)
	}
	for _, day := range slices.Sorted(maps.Keys(w.days)) {
		if history.Closed(day) {
			continue
		}
		w.left = w.days[day]
		ok := w.sweep(ctx, func(r *quorum.Record, nodes []quorum.NodeID, keys extent.Range) (*comparison, error) {
			return w.compareOn(ctx, &compareRequest{Shard: r, Within: r.Keys, Day: day, Keys: keys, Nodes: nodes, Patience: catchUpPatience})
		})
		if !ok {
			return
		}
		w.advance(0, w.left)
	}
}

// compareOn has one of the nodes do the comparing, so that sums travel only among them.
func (w *walk) compareOn(ctx context.Context, req *compareRequest) (*comparison, error) {
	lead := req.Nodes[max(slices.IndexFunc(req.Nodes, func(n quorum.NodeID) bool { return !w.View.Suspect(n) }), 0)]
	return ask.One(ctx, w.Peers, compareMethod, lead, req, compareTimeout)
}

// sweep repeats step until it has covered the walk's keys, and reports whether it got there.
func (w *walk) sweep(ctx context.Context, step func(*quorum.Record, []quorum.NodeID, extent.Range) (*comparison, error)) bool {
	for rest, failures := w.keys, 0; ; {
		r := w.View.Table().At(rest.First)
		keys, _ := rest.Intersect(r.Keys)
		c, err := (*comparison)(nil), errors.New("no member is left to ask")
		if nodes := w.members(r); len(nodes) > 0 {
			c, err = step(r, nodes, keys)
		}
		if err == nil && len(c.Failures) == 0 {
			if keys != rest { // the shard has split, and nothing says how its rows divide
				c.Share = 0
			}
			w.record(c)
			if c.Last == rest.Last {
				return true
			}
			rest.First, failures = c.Last.Next(), 0
			continue
		}

		failures++
		if stale, ok := errors.AsType[*quorum.StaleError](err); ok {
			w.View.Adopt(stale.Records...)
		}
		if w.View.Table().At(rest.First).Epoch > r.Epoch {
			failures = 0 // a shard that changes is no fault of its members
		}
		switch {
		case ctx.Err() != nil || err != nil && failures >= verifyAttempts:
			w.note(Problem{Kind: Unchecked, Shard: r.Keys, Detail: cmp.Or(err, ctx.Err()).Error()})
			return false
		case err == nil && w.blame(c.Failures, failures >= verifyAttempts):
			failures = 0
		default:
			sched.Sleep(ctx, w.Runtime, verifyBackoff)
		}
	}
}

func (w *walk) members(r *quorum.Record) []quorum.NodeID {
	var nodes []quorum.NodeID
	for _, m := range r.Members {
		if !m.Forgotten {
			nodes = append(nodes, m.Node)
		}
	}
	return w.askable(nodes)
}

// askable returns those of the nodes that are neither excused nor forgotten.
func (w *walk) askable(nodes []quorum.NodeID) []quorum.NodeID {
	return slices.DeleteFunc(nodes, func(n quorum.NodeID) bool { return slices.Contains(w.excused, n) || w.View.Forgotten(n) })
}

func (w *walk) record(c *comparison) {
	c.Problems = w.faults(c.Problems)
	w.note(c.Problems...)
	done := int64(c.Share * float64(w.left))
	w.left -= done
	w.advance(c.Rows, done)
	for _, p := range c.Problems {
		if p.Kind == Behind {
			w.excused = append(w.excused, p.Node)
		}
	}
}

// blame notes damage at once, and on the last attempt excuses the nodes that
// failed. It reports whether it excused any.
func (w *walk) blame(failures []Problem, lastAttempt bool) bool {
	for _, p := range failures {
		if p.Kind == Damaged || lastAttempt {
			w.note(p)
		}
		if lastAttempt {
			w.excused = append(w.excused, p.Node)
		}
	}
	return lastAttempt
}
