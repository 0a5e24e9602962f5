package placement_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

var policy = placement.Policy{ZoneWait: 5 * time.Minute}.WithDefaults()

// fleet is a placement.Fleet in which moves finish, and rows are copied and released, at once.
type fleet struct {
	placement.Fleet
	movedBytes int64
	// measure, if set, gives the shards their loads before each plan.
	measure func(extent.Range) placement.Load
}

func newNode(i int) placement.Node {
	return placement.Node{ID: quorum.NodeID(fmt.Sprint("n", i)), Zone: string(rune('a' + i%3)), Live: true}
}

func newFleet(nodes int) *fleet {
	f := &fleet{Fleet: placement.Fleet{Rested: time.Hour, Stalled: time.Hour, Window: placement.MaxWindow}}
	var founders []quorum.Node
	for i := range nodes {
		f.Nodes = append(f.Nodes, newNode(i))
		founders = append(founders, quorum.Node{ID: f.Nodes[i].ID, Zone: f.Nodes[i].Zone})
	}
	for _, r := range placement.Form(founders, policy.ShardsPerNode, 1) {
		f.Shards = append(f.Shards, placement.Shard{Record: r, Age: time.Hour, Proven: [3]bool{true, true, true}})
	}
	return f
}

// weigh gives the shards uneven sizes, and rates that only roughly follow them.
func (f *fleet) weigh() {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range f.Shards {
		size := math.Exp(random.NormFloat64() / 2)
		f.Shards[i].Load = steady(int64(size*1e9), int64(size*(600+random.Float64()*600)))
	}
}

func steady(bytes, rowsPerSecond int64) placement.Load {
	return placement.Load{Bytes: bytes, Steady: rowsPerSecond, Recent: rowsPerSecond, Watched: placement.SteadySpan}
}

// spreadOver returns the quantiles of a load that lies evenly on keys.
func spreadOver(keys extent.Range) (quantiles []extent.Key) {
	for i, r := range keys.Split(128) {
		if i%2 == 1 {
			quantiles = append(quantiles, r.First)
		}
	}
	return quantiles
}

func (f *fleet) node(id quorum.NodeID) *placement.Node {
	return &f.Nodes[slices.IndexFunc(f.Nodes, func(n placement.Node) bool { return n.ID == id })]
}

func (f *fleet) silence(id quorum.NodeID, quiet time.Duration) {
	f.node(id).Live, f.node(id).Quiet = quiet == 0, quiet
}

func (f *fleet) seats(id quorum.NodeID) (seats int) {
	for _, s := range f.Shards {
		if s.Member(id) != nil {
			seats++
		}
	}
	return seats
}

func (f *fleet) zones(s placement.Shard) int {
	zones := map[string]bool{}
	for _, m := range s.Members {
		zones[f.node(m.Node).Zone] = true
	}
	return len(zones)
}

func (f *fleet) plan() []placement.Step {
	steps, _ := placement.Plan(f.Fleet, policy)
	return steps
}

// step takes the steps of one plan, and returns them.
func (f *fleet) step(t *testing.T) []placement.Step {
	for i, s := range f.Shards {
		if f.measure != nil {
			f.Shards[i].Load = f.measure(s.Keys)
		} else if s.Quantiles == nil {
			f.Shards[i].Quantiles = spreadOver(s.Keys)
		}
	}
	steps := f.plan()
	for _, step := range steps {
		f.take(t, step)
	}
	return steps
}

// settle takes steps until there are none, and returns them.
func (f *fleet) settle(t *testing.T) (all []placement.Step) {
	for range 200 {
		steps := f.step(t)
		if len(steps) == 0 {
			f.Arrivals = 0 // they fade before the next event
			return all
		}
		all = append(all, steps...)
	}
	require.FailNow(t, "the plans never end")
	return nil
}

func (f *fleet) take(t *testing.T, step placement.Step) {
	i := slices.IndexFunc(f.Shards, func(s placement.Shard) bool { return s.Record == step.Shard })
	require.NotEqual(t, -1, i, "two steps for one shard")
	s := &f.Shards[i]
	s.Record = s.Clone()
	switch step.Action {
	case placement.Join:
		high := f.Shards[i+1]
		require.Same(t, step.With, high.Record, "two steps for one shard")
		s.Record, s.Load = quorum.Join(s.Record, high.Record), s.Plus(high.Load)
		s.Watched = high.Watched
		f.Shards = slices.Delete(f.Shards, i+1, i+2)
	case placement.Begin, placement.Reseat:
		require.Nil(t, s.Member(step.Move.Joining))
		*s.Member(step.Move.Leaving) = quorum.Member{Node: step.Move.Joining, For: step.Move.For}
		f.movedBytes += s.Bytes
		f.Arrivals++
	case placement.Keep:
		s.Member(step.Move.Joining).For = ""
	case placement.Abandon:
		s.Move = nil
	case placement.Split:
		var pieces []placement.Shard
		for _, keys := range step.Pieces() {
			piece := *s
			piece.Record, piece.Load = s.Clone(), s.Share(keys)
			piece.Keys, piece.Watched = keys, s.Watched
			pieces = append(pieces, piece)
		}
		f.Shards = slices.Replace(f.Shards, i, i+1, pieces...)
	}
}

// unevenness returns how far the furthest node is from the mean, as a share of it.
func (f *fleet) unevenness(of func(placement.Shard) int64) (worst float64) {
	loads, mean := map[quorum.NodeID]float64{}, 0.0
	for _, s := range f.Shards {
		for _, m := range s.Members {
			loads[m.Node] += float64(of(s))
			mean += float64(of(s)) / float64(len(f.Nodes))
		}
	}
	for _, n := range f.Nodes {
		worst = max(worst, math.Abs(loads[n.ID]/mean-1))
	}
	return worst
}

func rateOf(s placement.Shard) int64 { return s.Steady }
