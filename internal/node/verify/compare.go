package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/node/ask"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// Comparing replicas under live ingest. Keys whose sums agree have equal rows.
// Where they differ, a write may only be in flight, so the replicas show the rows
// themselves and what they then held. One that lacks a row is asked again once it
// holds all of that. Rows only grow, so if the row is still missing its index lies.

const (
	// scanTimeout bounds one replica's read.
	scanTimeout = time.Minute
	// catchUpPatience is how long a replica has to get the rows that another showed.
	catchUpPatience = 10 * time.Second
	// detailRows is about how many rows a replica shows in one reply.
	detailRows = 1 << 19
	// detailBytes is the most memory that they may take.
	detailBytes = 10 << 20
)

var compareMethod = rpc.NewMethod[compareRequest, comparison]("verify.compare")

// compareRequest asks a member to compare Nodes on one day, on as many of Keys as fit in one scan.
type compareRequest struct {
	// Shard is nil for a closed day, whose holders need no seat. Within is the keys that problems name.
	Shard  *quorum.Record
	Within extent.Range
	Day    extent.Day
	Keys   extent.Range
	Nodes  []quorum.NodeID
	// Patience is how long a node has to get the rows that another showed.
	Patience time.Duration
	// Count asks only for the number of rows that the nodes have between them.
	Count bool
}

// comparison covers the keys up to Last, unless it has Failures: then it must be made again.
type comparison struct {
	Last     extent.Key
	Share    float64 // of the work that was asked for
	Rows     int64
	Problems []Problem
	Failures []Problem
}

// comparer makes one comparison.
type comparer struct {
	*Verifier
	comparison
	req *compareRequest
	// stale is set if a replica has left the shard.
	stale error
}

func (v *Verifier) serveCompare(ctx context.Context, req *compareRequest) (*comparison, error) {
	if len(req.Nodes) == 0 {
		return nil, errors.New("the request names no nodes")
	}
	c := &comparer{Verifier: v, req: req}
	if sums, ok := scanAll(ctx, c, sumsMethod, req.Nodes, scanRequest{Keys: extent.Ranges{req.Keys}}); ok {
		shortest := slices.MinFunc(sums, func(a, b *sumsReply) int { return a.Last.Compare(b.Last) })
		if c.Last, c.Share = shortest.Last, shortest.Share; req.Count {
			c.Rows = c.countRows(ctx, sums, c.Last)
		} else {
			c.Rows = c.compareSums(ctx, sums, c.Last)
		}
	}
	return &c.comparison, c.stale
}

// compareSums settles the keys up to last on which the replicas disagree, and returns how many rows they have.
func (c *comparer) compareSums(ctx context.Context, sums []*sumsReply, last extent.Key) (total int64) {
	tallies := tallySums(sums, last)
	maps.DeleteFunc(tallies, func(at keyHour, v votes) bool {
		if c.req.Day.Start()+(at.hour+1)*hourMillis <= extent.LastingRecords { // the cluster's own records are compared, but nobody has sent them
			total += v.rows
		}
		return v.agreeing == len(sums)
	})
	for _, batch := range batchesOf(tallies) {
		if !c.compareRows(ctx, batch) {
			break
		}
	}
	return total
}

// scanAll has the nodes read the comparison's day, and reports whether all did.
func scanAll[Reply any](ctx context.Context, c *comparer, m rpc.Method[scanRequest, Reply], nodes []quorum.NodeID, req scanRequest) ([]*Reply, bool) {
	req.Shard, req.Day = c.req.Shard, c.req.Day
	replies, errs := ask.All(ctx, c.Peers, m, nodes, &req, scanTimeout)
	return replies, c.succeeded(nodes, errs)
}

// succeeded records the nodes' errors, and reports whether there were none.
func (c *comparer) succeeded(nodes []quorum.NodeID, errs []error) bool {
	for i, err := range errs {
		if _, ok := errors.AsType[*quorum.StaleError](err); ok {
			c.stale = err
		} else if errors.Is(err, errDamaged) {
			c.Failures = append(c.Failures, c.problem(Damaged, nodes[i], 0, err.Error()))
		} else if err != nil {
			c.Failures = append(c.Failures, c.problem(Unchecked, nodes[i], 0, err.Error()))
		}
	}
	return c.stale == nil && len(c.Failures) == 0
}

func (c *comparer) problem(kind ProblemKind, node quorum.NodeID, missing int64, detail string) Problem {
	return Problem{Kind: kind, Node: node, Shard: c.req.Within, Day: c.req.Day, Rows: missing, Detail: detail}
}

type keyHour struct {
	key  extent.Key
	hour int64
}

// votes is what the replicas have of one key and hour.
type votes struct {
	first keySum
	// voters counts those that have any rows, and agreeing those whose sum is the first.
	voters, agreeing int
	// rows is the most that any has.
	rows int64
}

// tallySums joins the replicas' sums up to last.
func tallySums(replies []*sumsReply, last extent.Key) map[keyHour]votes {
	tallies := make(map[keyHour]votes, len(replies[0].Sums))
	for _, reply := range replies {
		for _, sum := range reply.Sums {
			if last.Less(sum.Key) {
				break
			}
			v, ok := tallies[keyHour{sum.Key, sum.Hour}]
			if !ok {
				v.first = sum
			}
			if v.voters++; sum == v.first {
				v.agreeing++
			}
			v.rows = max(v.rows, sum.Rows)
			tallies[keyHour{sum.Key, sum.Hour}] = v
		}
	}
	return tallies
}

// batchesOf returns requests for the rows of some keys and hours.
func batchesOf(tallies map[keyHour]votes) (batches []scanRequest) {
	var room int64
	byHour := func(a, b keyHour) int { return cmp.Or(cmp.Compare(a.hour, b.hour), a.key.Compare(b.key)) }
	for _, at := range slices.SortedFunc(maps.Keys(tallies), byHour) {
		if room <= 0 || batches[len(batches)-1].From != at.hour*hourMillis {
			batches, room = append(batches, scanRequest{From: at.hour * hourMillis, To: (at.hour+1)*hourMillis - 1}), detailRows
		}
		room -= tallies[at].rows + rowsPerSeries
		batch := &batches[len(batches)-1]
		batch.Keys = append(batch.Keys, extent.Range{First: at.key, Last: at.key})
	}
	for i := range batches {
		batches[i].Keys = extent.RangesOf(batches[i].Keys...)
	}
	return batches
}

// halves cuts a request for rows in two: by its keys, or if it has one, by its times.
func (r scanRequest) halves() (first, second scanRequest) {
	first = scanRequest{Keys: r.Keys, From: r.From, To: r.To}
	if second = first; len(r.Keys) > 1 {
		first.Keys, second.Keys = r.Keys[:len(r.Keys)/2], r.Keys[len(r.Keys)/2:]
	} else {
		first.To = (r.From + r.To) / 2
		second.From = first.To + 1
	}
	return first, second
}

func tooMany(shown []*rowsReply) bool {
	return slices.ContainsFunc(shown, func(r *rowsReply) bool { return r.TooMany })
}

func (c *comparer) compareHalves(ctx context.Context, batch scanRequest) bool {
	first, second := batch.halves()
	return c.compareRows(ctx, first) && c.compareRows(ctx, second)
}

// compareRows settles the keys whose sums differ, and reports whether it could.
func (c *comparer) compareRows(ctx context.Context, batch scanRequest) bool {
	// A replica that is behind has been waited for once, and has nothing more to prove.
	nodes := slices.DeleteFunc(slices.Clone(c.req.Nodes), func(n quorum.NodeID) bool { return isBehind(c.Problems, n) })
	shown, ok := scanAll(ctx, c, rowsMethod, nodes, batch)
	if !ok || tooMany(shown) {
		return ok && c.compareHalves(ctx, batch)
	}
	expected, held := unionOfRows(shown)
	var lacking []quorum.NodeID
	for i, reply := range shown {
		if missing, _ := missingRows(reply.unexcused(expected), reply.Series); missing > 0 {
			lacking = append(lacking, nodes[i])
		}
	}
	batch.Await, batch.Patience = held, c.req.Patience
	shown, ok = scanAll(ctx, c, rowsMethod, lacking, batch)
	if !ok || tooMany(shown) {
		return ok && c.compareHalves(ctx, batch)
	}
	for i, reply := range shown {
		missing, example := missingRows(reply.unexcused(expected), reply.Series)
		switch {
		case missing == 0 || c.req.Day < c.View.PurgeLine():
		case reply.Claimed.Contains(held.ClipTo(batch.Keys)):
			claimed := c.claimedRows(ctx, reply.unexcused(expected), batch.Keys.Hull(), reply.Claimed)
			if missing, example = missingRows(claimed, reply.Series); missing > 0 {
				c.Problems = append(c.Problems, c.problem(Mismatch, lacking[i], missing, example))
			}
		default:
			c.Problems = append(c.Problems, c.problem(Behind, lacking[i], missing, example))
		}
	}
	return true
}

func isBehind(problems []Problem, node quorum.NodeID) bool {
	return slices.ContainsFunc(problems, func(p Problem) bool { return p.Kind == Behind && p.Node == node })
}

// unionOfRows returns every row that any replica showed, by series, and all that they held.
func unionOfRows(replies []*rowsReply) (union []seriesRows, held extent.Extent) {
	var all []seriesRows
	for _, reply := range replies {
		all, held = append(all, reply.Series...), held.Union(reply.Held)
	}
	slices.SortStableFunc(all, compareSeries)
	for i, s := range all {
		if i == 0 || compareSeries(all[i-1], s) != 0 {
			union = append(union, seriesRows{Series: s.Series})
		}
		union[len(union)-1].Samples.Merge(&s.Samples)
	}
	return union, held
}

func compareSeries(a, b seriesRows) int { return rows.Compare(&a.Series, &b.Series) }

// missingRows counts the expected rows that got lacks, and describes the first.
func missingRows(expected, got []seriesRows) (missing int64, example string) {
	for _, want := range expected {
		var have rows.Samples
		if i, ok := slices.BinarySearchFunc(got, want, compareSeries); ok {
			have = got[i].Samples
		}
		both := have.Clone()
		both.Merge(&want.Samples)
		if missing += int64(both.Len() - have.Len()); missing == 0 || example != "" {
			continue
		}
		i := 0
		for i < have.Len() && have.Times[i] == both.Times[i] && have.Values[i] == both.Values[i] && have.Extra(i) == both.Extra(i) {
			i++
		}
		// An admin token may not read rows, so the series is named by its key and not by its labels.
		at := time.UnixMilli(both.Times[i]).UTC().Format(time.RFC3339Nano)
		example = fmt.Sprintf("tenant %q: the series with key %v at %s", want.Series.Tenant, want.Series.Key, at)
	}
	return missing, example
}

// Holders of a closed day may each have rows that the others lack, so the count of none is that of all.

// countRows returns how many distinct rows the nodes have up to last, given their sums.
// It reads the rows themselves only where two of them have some and disagree.
func (c *comparer) countRows(ctx context.Context, sums []*sumsReply, last extent.Key) int64 {
	tallies := tallySums(sums, last)
	var total int64
	for at, v := range tallies { // the order makes no difference
		if v.agreeing == v.voters {
			total += v.rows
			delete(tallies, at)
		}
	}
	for batches := batchesOf(tallies); len(batches) > 0; {
		batch := batches[0]
		batches = batches[1:]
		shown, ok := scanAll(ctx, c, rowsMethod, c.req.Nodes, batch)
		if !ok {
			break
		}
		if tooMany(shown) {
			first, second := batch.halves()
			batches = append(batches, first, second)
			continue
		}
		union, _ := unionOfRows(shown)
		for i := range union {
			total += int64(union[i].Samples.Len())
		}
	}
	return total
}
