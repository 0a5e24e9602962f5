package shelving_test

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// drift changes each tenant's size by a random factor, apart from the largest's.
func (f *fleet) drift(sigma float64) {
	w := &world{spots: slices.Clone(f.spots), before: make([]int64, len(f.before))}
	spots := map[uint64]int{}
	for _, s := range w.spots {
		spots[s.Key.Hi>>32]++
	}
	for i, s := range w.spots {
		if tenant := s.Key.Hi >> 32; spots[tenant] < len(w.spots)/4 {
			w.spots[i].Bytes = int64(float64(s.Bytes) * math.Exp(sigma*rand.New(rand.NewPCG(tenant, 1)).NormFloat64()-sigma*sigma/2))
		}
		w.before[i+1] = w.before[i] + w.spots[i].Bytes
	}
	f.world = w
}

// largestSets returns the sizes of the sets as multiples of the mean, largest first.
func (f *fleet) largestSets() []float64 {
	bySet, mean := map[[3]quorum.NodeID]float64{}, f.stored()/3/float64(len(f.sets()))
	for _, s := range f.Shelves {
		bySet[[3]quorum.NodeID(slices.Sorted(slices.Values(s.Keepers[:])))] += float64(f.bytes(s.Keys)) / mean
	}
	sizes := slices.Sorted(maps.Values(bySet))
	slices.Reverse(sizes)
	return sizes
}

// aged returns 400 nodes whose tenants have drifted, and of which some have been replaced.
func aged(t testing.TB) *fleet {
	f := settled(t, 400, 5*terabyte)
	f.drift(0.4)
	for _, id := range []quorum.NodeID{"n0", "n1", "n2", "n3"} {
		f.forget(id)
		f.plan()
		f.finish()
		f.add(f.node(id).Zone, 10*terabyte)
	}
	f.settle()
	return f
}

// worstBySources returns the least speed that any node's sources allow its rebuild, if each shelf's two share it equally.
func (f *fleet) worstBySources() float64 {
	supply := map[[2]quorum.NodeID]float64{}
	for _, s := range f.Shelves {
		for _, lost := range s.Keepers {
			for _, source := range s.Keepers {
				supply[[2]quorum.NodeID{lost, source}] += float64(f.bytes(s.Keys)) / 2
			}
		}
	}
	loads, speeds := f.loads(), map[quorum.NodeID]float64{}
	for pair, bytes := range supply {
		if speed := readShare * float64(loads[pair[0]]) / bytes; pair[0] != pair[1] {
			speeds[pair[0]] = min(cmp.Or(speeds[pair[0]], speed), speed)
		}
	}
	return slices.Min(slices.Collect(maps.Values(speeds)))
}

func TestAnAgedFleetIsTidied(t *testing.T) {
	t.Parallel()
	f := aged(t)
	before := f.worstBySources()
	clear(f.copied)
	f.Rested = policy.ReplaceAfter
	f.settle()
	require.Greater(t, f.worstBySources(), 1.4*before)
	require.Less(t, f.totalCopied(), 0.05*f.stored())
	require.LessOrEqual(t, f.lossOfFour(), 0.005)
	require.LessOrEqual(t, f.unevenness(), 0.05)
	f.requireZones(3)
}

func TestNoHugeSetIsLeftWhenTheOthersAreFull(t *testing.T) {
	f := newFleet(t, 90, 5*terabyte)
	f.Shelves = shelvesOf(f.formed())
	f.settle()
	require.Less(t, f.largestSets()[0], 1.6)
}

func TestAFirstDealIsEven(t *testing.T) {
	t.Parallel()
	base := aged(t)
	for _, lost := range []quorum.NodeID{"n10", "n11", "n12"} {
		f := base.clone(t)
		f.forget(lost)
		var most, sum int64
		shares := f.plan().Shares
		for _, share := range shares {
			most, sum = max(most, share.Bytes), sum+share.Bytes
		}
		require.Less(t, float64(most), 1.12*float64(sum)/float64(len(shares)))
		f.requireZones(3)
	}
}
