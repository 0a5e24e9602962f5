package placement_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// population is sorted keys that each stand for an equal share of a fleet's rate.
type population struct {
	keys          []extent.Key
	rowsPerSecond int64
	// giant is the keys of the tenant that has a third of it.
	giant extent.Range
}

// unevenTenants has one tenant with a third of the load, and others that follow Zipf's law.
func unevenTenants(tenants int, rowsPerSecond int64) *population {
	const keys = 120_000
	random := rand.New(rand.NewPCG(3, 4))
	zipf := rand.NewZipf(random, 1.001, 5, uint64(tenants-2))
	hashes := make([]uint64, tenants)
	for i := range hashes {
		hashes[i] = random.Uint64() << 32
	}
	p := &population{rowsPerSecond: rowsPerSecond, giant: extent.Range{First: extent.Key{Hi: hashes[0]}, Last: extent.Key{Hi: hashes[0] + 1<<32}.Prev()}}
	for i := range keys {
		tenant := hashes[0]
		if i%3 > 0 {
			tenant = hashes[1+zipf.Uint64()]
		}
		p.keys = append(p.keys, extent.Key{Hi: tenant | uint64(random.Uint32())})
	}
	slices.SortFunc(p.keys, extent.Key.Compare)
	return p
}

func (p *population) measure(keys extent.Range) placement.Load {
	from, _ := slices.BinarySearchFunc(p.keys, keys.First, extent.Key.Compare)
	to, _ := slices.BinarySearchFunc(p.keys, keys.Last, extent.Key.Compare)
	load := steady(0, int64(to-from)*p.rowsPerSecond/int64(len(p.keys)))
	for _, key := range p.keys[from:to] {
		bytesPerRow := 1
		if uint32(key.Hi) < 1<<32/20 { // a twentieth of the metrics hardly compress
			bytesPerRow = 12
		}
		load.Bytes += 10_000 * int64(bytesPerRow) * p.rowsPerSecond / int64(len(p.keys))
	}
	for i := 0; i < 64 && from < to; i++ {
		load.Quantiles = append(load.Quantiles, p.keys[from+(to-from)*(2*i+1)/128])
	}
	return load
}

func TestGiantTenantGetsASeatOnEachNodeAndFewMore(t *testing.T) {
	for _, nodes := range []int{24, 99, 399} {
		f, tenants := newFleet(nodes), unevenTenants(30*nodes, 7500*int64(nodes))
		f.measure = tenants.measure
		f.settle(t)
		var giants, cutTenants int
		for _, s := range f.Shards {
			if s.Keys.Overlaps(tenants.giant) {
				giants++
			} else if uint32(s.Keys.First.Hi) != 0 {
				cutTenants++
			}
		}
		t.Logf("%d nodes: %d shards, %d of them the giant's and %d more inside tenants; rate within %.2f of even",
			nodes, len(f.Shards), giants, cutTenants, f.unevenness(rateOf))
		require.Less(t, f.unevenness(rateOf), 0.2)
		require.LessOrEqual(t, giants, nodes/2+4, "a third for its rate, more for the bytes of its costly metrics, and a few to fit")
		require.LessOrEqual(t, giants, 100, "its shards do not grow in number with the fleet")
		require.LessOrEqual(t, len(f.Shards), 10*nodes)
	}
}

func TestAGiantTenantsPiecesShareNodesInASmallFleet(t *testing.T) {
	for _, nodes := range []int{24, 36, 48} {
		f, tenants := newFleet(nodes), unevenTenants(30*nodes, 7500*int64(nodes))
		f.measure = func(keys extent.Range) placement.Load {
			load := tenants.measure(keys)
			load.Bytes = 1000 * load.Steady
			if tenants.giant.Covers(keys) {
				load.Quantiles = nil // as just after a split
			}
			return load
		}
		f.settle(t)
		pieces, sets := 0, map[[quorum.Replicas]quorum.NodeID]bool{}
		for _, s := range f.Shards {
			if s.Keys.Overlaps(tenants.giant) {
				pieces++
				sets[[quorum.Replicas]quorum.NodeID(slices.Sorted(slices.Values(s.Voters())))] = true
			}
		}
		require.LessOrEqual(t, 3*len(sets), 2*pieces)
		require.Less(t, f.unevenness(rateOf), 0.15)
		for _, n := range f.Nodes {
			require.GreaterOrEqual(t, f.seats(n.ID), 5, "a lost node has a stand-in for each")
		}
	}
}

func TestTwinsDoNotKeepALoneTenantsFirstNodesSwamped(t *testing.T) {
	for _, nodes := range []int{12, 24, 48} {
		f, tenants := newFleet(nodes), unevenTenants(30*nodes, 7500*int64(nodes))
		tenants.keys = slices.DeleteFunc(tenants.keys, func(k extent.Key) bool { return !tenants.giant.Contains(k) })
		f.measure, f.Rested = tenants.measure, 0 // so that only relief moves anything
		f.settle(t)
		loads := map[quorum.NodeID]int64{}
		for _, s := range f.Shards {
			for _, n := range s.Voters() {
				loads[n] += s.Recent
			}
		}
		require.Less(t, slices.Max(slices.Collect(maps.Values(loads))), int64(2*3*7500), "%d nodes", nodes)
	}
}

func TestWhereAShardIsCut(t *testing.T) {
	key := func(tenant, series uint64) extent.Key { return extent.Key{Hi: tenant<<32 | series} }
	quantiles := func(tenants ...uint64) (keys []extent.Key) {
		for i, tenant := range tenants {
			keys = append(keys, key(tenant, uint64(i)))
		}
		return keys
	}
	for name, c := range map[string]struct {
		rowsPerSecond   int64 // the mean node counts as having 1,000
		quantiles, want []extent.Key
	}{
		"light":                     {100, quantiles(1, 2, 3, 4, 5, 6), nil},
		"between tenants":           {200, quantiles(1, 2, 3, 4, 5, 6), []extent.Key{key(4, 0)}},
		"at a tenant's start":       {200, quantiles(1, 2, 3, 3, 3, 3), []extent.Key{key(3, 0)}},
		"at a tenant's end":         {200, quantiles(1, 1, 1, 1, 2, 3), []extent.Key{key(2, 0)}},
		"not to shed a sliver":      {150, quantiles(1, 1, 1, 1, 1, 2), nil},
		"not inside a tenant":       {380, quantiles(1, 1, 1, 1, 1, 1), nil},
		"unless that is too heavy":  {600, quantiles(1, 1, 1, 1, 1, 1), []extent.Key{key(1, 3)}},
		"into many pieces at once":  {1000, quantiles(1, 1, 1, 1, 1, 1), []extent.Key{key(1, 2), key(1, 4)}},
		"never inside a hot series": {1000, slices.Repeat(quantiles(1), 6), nil},
	} {
		f := newFleet(30)
		f.Rested, f.Shards[0].Load = 0, steady(0, c.rowsPerSecond)
		f.Shards[0].Quantiles = c.quantiles
		var got []extent.Key
		for _, step := range f.plan() {
			got = append(got, step.At...)
		}
		require.Equal(t, c.want, got, name)
	}
}

func TestAWobbleSplitsNothingAndASurgeDoesAtOnce(t *testing.T) {
	f := newFleet(30)
	s := &f.Shards[0]
	f.Rested, s.Load = 0, steady(0, 100)
	s.Quantiles, s.Recent = spreadOver(s.Keys), 160
	require.Empty(t, f.plan())
	s.Recent = 240
	require.Equal(t, placement.Split, f.plan()[0].Action)
}

func TestShardThatFitsNowhereIsSplit(t *testing.T) {
	f := newFleet(6)
	f.Shards = f.Shards[:5] // each zone has two nodes, and one of them three of these
	tenants := &population{rowsPerSecond: 50_000}
	for _, s := range f.Shards {
		for i := range uint64(100) {
			tenants.keys = append(tenants.keys, extent.Key{Hi: s.Keys.First.Hi + i})
		}
	}
	f.measure = tenants.measure
	f.settle(t)
	require.Less(t, f.unevenness(rateOf), 0.13)
	require.LessOrEqual(t, len(f.Shards), 5+3, "at most one split for each zone")
}

// Hundreds of pieces on the same three nodes would overload them before any could move.
func TestAGiantTenantThatArrivesAtOnceIsMovedWhileItIsCut(t *testing.T) {
	const nodes = 399
	f, tenants := newFleet(nodes), unevenTenants(30*nodes, 7500*nodes)
	f.measure = func(keys extent.Range) placement.Load {
		if keys.First == (extent.Key{}) { // once for each plan
			seats := map[quorum.NodeID]int{}
			for _, s := range f.Shards {
				for _, m := range s.Members {
					seats[m.Node]++
				}
			}
			require.Less(t, slices.Max(slices.Collect(maps.Values(seats))), 100)
		}
		return tenants.measure(keys)
	}
	f.settle(t)
	require.Less(t, f.unevenness(rateOf), 0.2)
}
