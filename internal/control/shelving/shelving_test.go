package shelving_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/health"
	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/control/shelving"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

func (f *fleet) keeps(id quorum.NodeID) (count int) {
	for _, s := range f.Shelves {
		if s.Keeps(id) {
			count++
		}
	}
	return count
}

// fillDisks makes the disks of a size that leaves them so full.
func (f *fleet) fillDisks(share float64) {
	for i := range f.Nodes {
		f.Nodes[i].TotalBytes = int64(f.stored() / float64(len(f.Nodes)) / share)
	}
	f.finish()
}

func TestNothingMovesAmongThreeNodes(t *testing.T) {
	f := newFleet(t, 3, terabyte)
	before := f.Shelves
	f.settle()
	f.wipe("n0")
	require.Empty(t, f.plan().Steps)
	f.silence(policy.ReplaceAfter, "n1")
	f.settle()
	require.Equal(t, before, f.Shelves)
}

func TestALostKeeperIsReplacedFromItsWholeZone(t *testing.T) {
	base := settled(t, 30, terabyte)
	for name, lose := range map[string]func(*fleet){
		"wiped":     func(f *fleet) { f.wipe("n0") },
		"forgotten": func(f *fleet) { f.forget("n0") },
		"quiet":     func(f *fleet) { f.silence(policy.ReplaceAfter, "n0") },
		"failed":    func(f *fleet) { f.node("n0").Health, f.node("n0").Evicted = health.Failed, true },
	} {
		t.Run(name, func(t *testing.T) {
			f := base.clone(t)
			lose(f)
			require.Subset(t, f.plan().Filling, f.zone("a")[1:])
			for _, id := range f.zone("a")[1:] {
				require.InEpsilon(t, terabyte/9.5, f.copied[id], 0.25)
			}
			f.requireZones(3)
			require.LessOrEqual(t, f.keeps("n0"), base.keeps("n0")/7)
		})
	}
}

func TestAKeeperThatIsBrieflyAwayOrSlowIsLeftAlone(t *testing.T) {
	f := settled(t, 30, terabyte)
	f.silence(policy.ReplaceAfter-1, "n0")
	f.node("n3").Health, f.node("n3").Evicted = health.Slow, true
	f.settle()
	require.Zero(t, f.totalCopied())
}

func TestDisksThatFailTogetherAreNotRebuiltUntilFewAreLeft(t *testing.T) {
	f := settled(t, 30, terabyte)
	f.node("n0").Health, f.node("n0").Evicted = health.Failed, true
	f.node("n1").Health, f.node("n2").Health = health.Failed, health.Failed
	f.settle()
	require.Zero(t, f.totalCopied())

	f.node("n1").Health, f.node("n2").Health = health.OK, health.OK
	f.settle()
	require.Zero(t, f.keeps("n0"))
}

func TestAKeeperThatReturnsMidwayKeepsItsShelves(t *testing.T) {
	f := settled(t, 30, terabyte)
	kept := f.keeps("n0")
	f.silence(policy.ReplaceAfter, "n0")
	f.plan()
	require.Zero(t, f.keeps("n0"))
	for i := range f.Nodes { // the successors have yet to report
		f.Nodes[i].Report = &shelving.Report{Holdings: f.Nodes[i].Report.Holdings}
	}
	f.silence(0, "n0")
	f.node("n0").Returned = true
	f.plan()
	require.Equal(t, kept, f.keeps("n0"))
}

func TestKeepersThatReturnTogetherAllGetTheirShelvesBack(t *testing.T) {
	f := settled(t, 6, terabyte)
	f.fillDisks(0.2)
	back, kept := []quorum.NodeID{"n0", "n1", "n2"}, []int{f.keeps("n0"), f.keeps("n1"), f.keeps("n2")}
	f.MendOnly = true
	for _, id := range back {
		f.silence(policy.ReplaceAfter, id)
		f.node(id).WrittenOff = true
		f.settle()
		require.Zero(t, f.keeps(id))
	}
	for _, id := range back {
		f.silence(0, id)
		f.node(id).Returned = true
	}
	f.plan()
	require.Equal(t, kept, []int{f.keeps("n0"), f.keeps("n1"), f.keeps("n2")})
}

func TestAZoneThatIsAwayKeepsItsHistory(t *testing.T) {
	f := settled(t, 30, terabyte)
	f.silence(10*policy.ReplaceAfter, f.zone("a")...)
	f.settle()
	require.Zero(t, f.totalCopied())

	t.Run("and a shelf with one keeper left gets another", func(t *testing.T) {
		f := f.clone(t)
		f.silence(policy.StandInAfter, "n1")
		require.Empty(t, f.plan().Steps, "it may only be restarting")
		f.silence(time.Minute, "n1")
		f.settle()
		require.Zero(t, f.keeps("n1"))
		require.InEpsilon(t, terabyte, f.totalCopied(), 0.1)
		f.requireZones(3)
	})
	f.silence(0, f.zone("a")...)
	f.settle()
	require.Zero(t, f.totalCopied())
}

func TestTheHistoryOfAZoneThatIsGoneGoesStraightToNewNodes(t *testing.T) {
	base := settled(t, 30, terabyte)
	base.fillDisks(0.75)
	old := base.zone("a")
	addNodes := func(f *fleet) {
		for range old {
			f.add("d", terabyte/0.75)
			f.finish()
			f.plan()
		}
		f.settle()
	}
	forgetAll := func(f *fleet) {
		for _, id := range old {
			f.forget(id)
			f.settle()
		}
	}
	for name, steps := range map[string][]func(*fleet){"new nodes first": {addNodes, forgetAll}, "forgotten first": {forgetAll, addNodes}} {
		t.Run(name, func(t *testing.T) {
			f := base.clone(t)
			f.silence(2*policy.ReplaceAfter, old...)
			f.settle()
			steps[0](f)
			require.Zero(t, f.totalCopied())
			steps[1](f)
			for _, id := range slices.Concat(f.zone("b"), f.zone("c")) {
				require.Less(t, float64(f.copied[id]), 0.1*terabyte, id)
			}
			require.Less(t, f.totalCopied(), 1.15*f.stored()/3)
			f.requireZones(3)
		})
	}
}

func TestAFormerKeeperWithTheLastCopyInItsZoneIsSeatedAgain(t *testing.T) {
	f := settled(t, 12, terabyte)
	sound, crowded := f.Shelves[0], f.Shelves[0].Clone()
	zone := f.zone(f.node(sound.Keepers[1]).Zone)
	crowded.Keepers[0] = zone[slices.IndexFunc(zone, func(id quorum.NodeID) bool { return !sound.Keeps(id) })]
	f.Shelves[0] = crowded
	f.finish()
	crowded.Former = []quorum.NodeID{sound.Keepers[0]}
	f.plan()
	f.requireZones(3)
	require.True(t, f.Shelves[0].Keeps(sound.Keepers[0]))
}

func TestTwoZonesWithRoomTakeTheCopiesOfALostOne(t *testing.T) {
	f := settled(t, 12, terabyte)
	f.forget(f.zone("a")...)
	require.Empty(t, f.settle().Stuck)
	f.requireZones(2)
	for range 4 {
		f.add("a", 2*terabyte)
	}
	f.settle()
	f.requireZones(3)
}

func TestARebuildLeavesRoomForWrites(t *testing.T) {
	f := settled(t, 6, terabyte)
	f.fillDisks(0.8)
	f.forget("n0")
	require.Equal(t, map[quorum.NodeID]string{"": placement.NoRoom}, f.settle().Stuck)
	require.Positive(t, f.totalCopied())
	for _, n := range f.Nodes[1:] {
		require.False(t, n.Cramped(), n.ID)
	}
}

func TestANewControllerMovesNothingOfUnknownSize(t *testing.T) {
	f := settled(t, 12, terabyte)
	f.forget("n0")
	f.node("n1").Draining = true
	for i := range f.Nodes {
		f.Nodes[i].Report, f.Nodes[i].Live = nil, i > 0 && i < 8
	}
	require.Empty(t, f.plan().Steps)
}

func TestADrainCopiesOnlyTheNodesShelves(t *testing.T) {
	f := settled(t, 30, terabyte)
	kept, successor := f.loads()["n0"], f.add("a", 2*terabyte).ID
	f.node("n0").Draining = true
	f.settle()
	require.Empty(t, f.Shelves.Involving("n0"))
	require.InEpsilon(t, kept, f.copied[successor], 0.1)
	require.Less(t, f.totalCopied(), 1.1*float64(kept))
	f.requireZones(3)
}

func TestADrainThatIsStuckSaysWhy(t *testing.T) {
	f := settled(t, 6, terabyte)
	f.node("n0").Draining = true
	f.silence(time.Minute, "n3")
	require.Equal(t, map[quorum.NodeID]string{"n0": placement.NoNode}, f.settle().Stuck)
	f.silence(0, "n3")
	f.other["n3"] = 0.85 * terabyte
	require.Equal(t, map[quorum.NodeID]string{"n0": placement.NoRoom}, f.settle().Stuck)

	f.node("n3").RemoteBucket = true
	require.Empty(t, f.settle().Stuck, "a disk does not limit what is in a bucket")
	require.Empty(t, f.Shelves.Involving("n0"))
}

func TestDisksFillInProportionToTheirSize(t *testing.T) {
	f := newFleet(t, 36, terabyte)
	for i := range f.Nodes {
		f.Nodes[i].TotalBytes = int64(terabyte * []float64{0.7, 2.8}[i%2])
	}
	f.settle()
	require.Less(t, f.unevenness(), 0.08)
}

func TestAFullDiskShedsOnlyEnough(t *testing.T) {
	f := settled(t, 30, terabyte)
	f.other["n0"] = f.node("n0").FreeBytes - 0.08*terabyte
	f.settle()
	free := float64(f.node("n0").FreeBytes) / float64(f.node("n0").TotalBytes)
	require.InDelta(t, 0.075, free, 0.025)
	require.Less(t, f.totalCopied(), 0.15*terabyte)
}

func TestShelvesDoNotMultiplyAsTenantsComeAndGo(t *testing.T) {
	f := settled(t, 12, terabyte)
	for seed := range uint64(12) {
		f.world = newWorld(12, 4*terabyte, seed+2)
		f.settle()
		require.Less(t, 3*len(f.Shelves)/12, 100, "on each node")
		require.True(t, f.Shelves.Keys().Covers(extent.All))
	}
}

func TestCutsFallBetweenTenantsWhereTheyCan(t *testing.T) {
	var spots []shelving.Spot
	for tenant, series := range []int{48, 52, 200} {
		for i := range series {
			spots = append(spots, shelving.Spot{Key: extent.Key{Hi: uint64(tenant+1)<<32 | 7, Lo: uint64(i + 1)}, Bytes: 10})
		}
	}
	cuts := shelving.CutsFor(spots, 700)
	require.Len(t, cuts, 5)
	require.Equal(t, []extent.Key{{Hi: 2 << 32}, {Hi: 3 << 32}, {Hi: 3<<32 | 7, Lo: 51}}, cuts[:3])
	require.Empty(t, shelving.CutsFor(spots[:1], 1), "one series cannot be cut")
}

// Zones and disks are of any size, and nodes come and go. settle fails if the plans never end.
func TestAnyFleetComesToRest(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			f, zones := newFleet(t, 4+random.IntN(1+random.IntN(45)), terabyte), 1+random.IntN(5)
			zone := func() string { return string(rune('a' + random.IntN(zones))) }
			disk := func() float64 { return terabyte * []float64{2, 2, 4, 9}[random.IntN(1+int(seed%4))] }
			for i := range f.Nodes {
				f.Nodes[i].Zone, f.Nodes[i].TotalBytes = zone(), int64(disk())
			}
			f.Rested = policy.ReplaceAfter
			for _, victim := range random.Perm(len(f.Nodes))[:4] {
				f.settle()
				f.add(zone(), disk())
				switch n := &f.Nodes[victim]; random.IntN(4) {
				case 0:
					f.forget(n.ID)
				case 1:
					n.Draining = true
				case 2:
					f.wipe(n.ID)
					f.plan()
				}
			}
			if stuck := f.settle().Stuck; len(stuck) == 0 {
				for keepers := range f.sets() {
					for _, id := range keepers {
						require.True(t, id != "" && f.node(id).Serves(), "%v", keepers)
					}
				}
			}
		})
	}
}

var seeds = flag.Int("seeds", 60, "how many random fleets to settle")

func TestOneOddCopyChangesNothing(t *testing.T) {
	f := settled(t, 12, terabyte)
	for i := range f.node("n0").Report.Holdings {
		h := &f.node("n0").Report.Holdings[i]
		h.Closed, h.Cuts = h.Closed*3/2, []extent.Key{h.Keys.Last}
	}
	require.Empty(t, f.plan().Steps)
}

func TestBalanceWaitsUntilTheBytesAreSteady(t *testing.T) {
	f := settled(t, 30, terabyte)
	f.add("a", 2*terabyte)
	f.Steady = 0
	f.settle()
	require.Zero(t, f.totalCopied())
}
