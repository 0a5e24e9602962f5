package shelving_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/control/shelving"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// rebuildSpeed wipes a node, and returns how fast the plan lets its shelves be copied, in units of one
// disk's speed, of which requests take a third. Each copy is drawn from its two sources as they are free.
// With slowPartner, one source has a twentieth of its speed.
func (f *fleet) rebuildSpeed(lost quorum.NodeID, slowPartner bool) float64 {
	const spare, sips = 2.0 / 3, 50
	f.finish()
	kept := f.Shelves.Involving(lost)
	f.wipe(lost)
	f.plan()
	busy, cost := map[quorum.NodeID]float64{}, map[quorum.NodeID]float64{}
	sources := func(s *quorum.Shelf) []quorum.NodeID {
		return slices.DeleteFunc(s.Owners(), func(id quorum.NodeID) bool { return id == lost })
	}
	if slowPartner {
		cost[sources(kept[0])[0]] = 19
	}
	var total float64
	for range sips {
		for _, s := range kept {
			sip, from := float64(f.bytes(s.Keys))/sips, sources(s)
			after := func(id quorum.NodeID) float64 { return busy[id] + sip*(1+cost[id]) }
			if after(from[1]) < after(from[0]) {
				from[0] = from[1]
			}
			busy[from[0]] = after(from[0])
			busy[f.Shelves.At(s.Keys.First).Keepers[slices.Index(s.Keepers[:], lost)]] += sip
			total += sip
		}
	}
	return spare * total / slices.Max(slices.Collect(maps.Values(busy)))
}

// rebuildSpeeds returns those of some nodes, slowest first.
func (f *fleet) rebuildSpeeds(count int, slowPartner bool) (speeds []float64) {
	for i := range count {
		speeds = append(speeds, f.clone(f.t).rebuildSpeed(f.Nodes[i*len(f.Nodes)/count].ID, slowPartner))
	}
	slices.Sort(speeds)
	f.t.Logf("a rebuild takes the work of %.1f disks", speeds)
	return speeds
}

// lossOfFour returns the chance that four random nodes include a set, or the members of a shard. Each trio is in
// nodes-3 groups of four. A group that has two trios, which then share a pair, would be counted twice.
func (f *fleet) lossOfFour() float64 {
	var nodes []quorum.Node
	for _, n := range f.Nodes {
		if n.Serves() {
			nodes = append(nodes, quorum.Node{ID: n.ID, Zone: n.Zone})
		}
	}
	trios := f.sets()
	for _, r := range placement.Form(nodes, policy.ShardsPerNode, 2) { // seats have long since moved
		members := [3]quorum.NodeID{r.Members[0].Node, r.Members[1].Node, r.Members[2].Node}
		slices.Sort(members[:])
		trios[members] = true
	}
	groups, pairs := len(trios)*(len(nodes)-3), map[[2]quorum.NodeID]int{}
	for t := range trios {
		for _, pair := range [][2]quorum.NodeID{{t[0], t[1]}, {t[0], t[2]}, {t[1], t[2]}} {
			groups -= pairs[pair]
			pairs[pair]++
		}
	}
	n := float64(len(nodes))
	chance := float64(groups) / (n * (n - 1) * (n - 2) * (n - 3) / 24)
	f.t.Logf("%d sets: four nodes lose something %.3f%% of the time", len(f.sets()), 100*chance)
	return chance
}

func TestFourHundredNodes(t *testing.T) {
	const nodes, nodeBytes = 400, 5 * terabyte
	base := newFleet(t, nodes, nodeBytes)
	base.settle()
	t.Logf("%d shelves on a node; spreading them copied %.2f of all bytes", 3*len(base.Shelves)/nodes, base.totalCopied()/base.stored())

	run := func(name string, test func(t *testing.T, f *fleet)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, base.clone(t))
		})
	}
	run("the layout", func(t *testing.T, f *fleet) {
		require.InEpsilon(t, 250, 3*len(f.Shelves)/nodes, 0.2)
		require.LessOrEqual(t, f.unevenness(), 0.05)
		require.LessOrEqual(t, f.lossOfFour(), 0.005)
		f.requireZones(3)
	})
	run("a lost disk", func(t *testing.T, f *fleet) {
		require.Greater(t, f.rebuildSpeeds(9, false)[0], 70.0)
		require.Greater(t, f.rebuildSpeeds(3, true)[0], 40.0)
	})
	run("balance restores the sets", func(t *testing.T, f *fleet) {
		sets := len(f.sets())
		for _, id := range []quorum.NodeID{"n0", "n1", "n5"} {
			f.finish()
			f.wipe(id)
			f.plan()
			require.Greater(t, len(f.sets()), sets+100)
			f.settle()
		}
		t.Logf("%d sets became %d, and %.2f disks were copied", sets, len(f.sets()), f.totalCopied()/nodeBytes)
		require.Less(t, len(f.sets()), 9650, "72 for each node")
		require.Less(t, f.totalCopied(), 3*2.05*nodeBytes, "each disk is copied out and back, and no more")
		require.LessOrEqual(t, f.unevenness(), 0.05)
	})
	run("sets are gathered if no node comes", func(t *testing.T, f *fleet) {
		f.forget("n0", "n1", "n2", "n3")
		f.settle()
		require.Less(t, f.totalCopied(), 4*1.1*nodeBytes)
		scattered := len(f.sets())
		f.Rested = policy.ReplaceAfter
		f.settle()
		t.Logf("%d sets became %d, and %.2f disks were copied", scattered, len(f.sets()), f.totalCopied()/nodeBytes)
		require.LessOrEqual(t, f.lossOfFour(), 0.005)
	})
	run("growth by a quarter", func(t *testing.T, f *fleet) {
		for i := range nodes / 4 {
			f.add(string(rune('a'+(i+1)%3)), 2*nodeBytes)
		}
		f.settle()
		least := f.stored() / 5
		t.Logf("%.3f times the least was copied", f.totalCopied()/least)
		require.Less(t, f.totalCopied(), 1.1*least)
		require.LessOrEqual(t, f.unevenness(), 0.05)
		require.Greater(t, f.rebuildSpeeds(5, false)[0], 55.0)
		f.lossOfFour()
	})
}

func TestSixtySmallNodes(t *testing.T) {
	f := settled(t, 60, 25e6)
	t.Logf("%d shelves on a node", 3*len(f.Shelves)/60)
	require.Less(t, 3*len(f.Shelves)/60, 50, "more would only make smaller parts")
	require.Greater(t, f.rebuildSpeeds(12, false)[0], 11.0)
}

func BenchmarkAPlanForFourHundredNodes(b *testing.B) {
	f := settled(b, 400, 5*terabyte)
	for b.Loop() {
		shelving.Decide(f.Fleet, policy)
	}
}
