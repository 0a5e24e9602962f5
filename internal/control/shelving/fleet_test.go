package shelving_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/control/shelving"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

const terabyte = 1e12

var policy = placement.Policy{}.WithDefaults()

// world is where the closed bytes lie. One tenant has a third, and the sizes of the others follow Zipf's law.
type world struct {
	spots []shelving.Spot
	// before has the bytes of all earlier spots.
	before []int64
}

func newWorld(nodes int, total float64, seed uint64) *world {
	random, tenants, w := rand.New(rand.NewPCG(seed, 1)), 30*nodes, &world{}
	var zipf float64
	for rank := 1; rank < tenants; rank++ {
		zipf += 1 / float64(rank+4)
	}
	for rank := range tenants {
		bytes := total * 2 / 3 / zipf / float64(rank+4)
		if rank == 0 {
			bytes = total / 3
		}
		tenant, count := random.Uint64()<<32, math.Ceil(bytes/total*float64(1500*nodes))
		for range int(count) {
			key := extent.Key{Hi: tenant | random.Uint64N(1000)<<22, Lo: random.Uint64()}
			w.spots = append(w.spots, shelving.Spot{Key: key, Bytes: int64(bytes / count)})
		}
	}
	slices.SortFunc(w.spots, func(a, b shelving.Spot) int { return a.Key.Compare(b.Key) })
	w.before = make([]int64, len(w.spots)+1)
	for i, s := range w.spots {
		w.before[i+1] = w.before[i] + s.Bytes
	}
	return w
}

func (w *world) span(keys extent.Range) (from, to int) {
	from = sort.Search(len(w.spots), func(i int) bool { return !w.spots[i].Key.Less(keys.First) })
	return from, sort.Search(len(w.spots), func(i int) bool { return keys.Last.Less(w.spots[i].Key) })
}

func (w *world) bytes(keys extent.Range) int64 {
	from, to := w.span(keys)
	return w.before[to] - w.before[from]
}

// fleet is a shelving.Fleet in which the copies of one plan are finished before the next.
type fleet struct {
	shelving.Fleet
	*world
	t     testing.TB
	limit int64
	// copied is the bytes that each node has been given.
	copied map[quorum.NodeID]int64
	// other is the bytes on each disk that are not shelves.
	other map[quorum.NodeID]int64
}

// newFleet returns one whose shelves are still copies of its shards, as after an upgrade. Its disks are half full.
func newFleet(t testing.TB, nodes int, nodeBytes float64) *fleet {
	f := &fleet{t: t, world: newWorld(nodes, nodeBytes*float64(nodes)/3, 1), copied: map[quorum.NodeID]int64{}, other: map[quorum.NodeID]int64{}}
	for range nodes {
		f.add(string(rune('a'+len(f.Nodes)%3)), 2*nodeBytes)
	}
	f.Rested, f.Steady, f.Shards = time.Hour, time.Hour, f.formed()
	f.placeSeats()
	f.Shelves = shelvesOf(f.Shards)
	return f
}

// formed returns the shards with which the fleet began.
func (f *fleet) formed() quorum.Table {
	var founders []quorum.Node
	for _, n := range f.Nodes {
		founders = append(founders, quorum.Node{ID: n.ID, Zone: n.Zone})
	}
	return placement.Form(founders, policy.ShardsPerNode, 1)
}

func shelvesOf(shards quorum.Table) (shelves quorum.Shelves) {
	for _, r := range shards {
		shelves = append(shelves, &quorum.Shelf{Keys: r.Keys, Version: 1, Keepers: [3]quorum.NodeID(r.Voters())})
	}
	return shelves
}

// settled returns a fleet that has come to rest.
func settled(t testing.TB, nodes int, nodeBytes float64) *fleet {
	f := newFleet(t, nodes, nodeBytes)
	f.settle()
	clear(f.copied)
	return f
}

func (f *fleet) clone(t testing.TB) *fleet {
	c := *f
	c.t, c.Nodes, c.copied, c.other = t, slices.Clone(f.Nodes), map[quorum.NodeID]int64{}, map[quorum.NodeID]int64{}
	return &c
}

func (f *fleet) add(zone string, diskBytes float64) *shelving.Node {
	id := quorum.NodeID(fmt.Sprint("n", len(f.Nodes)))
	f.Nodes = append(f.Nodes, shelving.Node{Node: placement.Node{ID: id, Zone: zone, Live: true, TotalBytes: int64(diskBytes)}})
	return &f.Nodes[len(f.Nodes)-1]
}

func (f *fleet) node(id quorum.NodeID) *shelving.Node {
	return &f.Nodes[slices.IndexFunc(f.Nodes, func(n shelving.Node) bool { return n.ID == id })]
}

func (f *fleet) zone(name string) (ids []quorum.NodeID) {
	for _, n := range f.Nodes {
		if n.Zone == name && !n.Forgotten {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

func (f *fleet) silence(quiet time.Duration, ids ...quorum.NodeID) {
	for _, id := range ids {
		f.node(id).Live, f.node(id).Quiet = quiet == 0, quiet
	}
}

func (f *fleet) forget(ids ...quorum.NodeID) {
	f.silence(time.Minute, ids...)
	f.Shelves = slices.Clone(f.Shelves)
	for _, id := range ids {
		f.node(id).Forgotten = true
		for i, s := range f.Shelves {
			if s.Involves(id) {
				s = s.Clone()
				s.Former = slices.DeleteFunc(s.Former, func(n quorum.NodeID) bool { return n == id })
				if place := slices.Index(s.Keepers[:], id); place >= 0 {
					s.Keepers[place] = ""
				}
				f.Shelves[i] = s
			}
		}
	}
}

func (f *fleet) wipe(id quorum.NodeID) {
	n := f.node(id)
	n.Wiped, n.Report, n.FreeBytes = true, nil, n.TotalBytes
}

// finish has the keepers complete their copies, and the live former ones delete theirs. The live nodes then report.
func (f *fleet) finish() {
	live, reports := map[quorum.NodeID]bool{}, map[quorum.NodeID]*shelving.Report{}
	for _, n := range f.Nodes {
		live[n.ID], reports[n.ID] = n.Live, &shelving.Report{Seen: math.MaxUint32}
	}
	f.Shelves = slices.Clone(f.Shelves)
	for i, s := range f.Shelves {
		if len(s.Former) > 0 {
			f.Shelves[i] = s.Clone()
			f.Shelves[i].Former = slices.DeleteFunc(f.Shelves[i].Former, func(id quorum.NodeID) bool { return live[id] })
		}
		h := shelving.Holding{Keys: s.Keys, Closed: f.bytes(s.Keys)}
		if from, to := f.span(s.Keys); f.limit > 0 && h.Closed > f.limit {
			h.Cuts = shelving.CutsFor(f.spots[from:to], f.limit)
		}
		for _, id := range s.Owners() {
			reports[id].Holdings = append(reports[id].Holdings, h)
		}
	}
	loads := f.loads()
	for i := range f.Nodes {
		if n := &f.Nodes[i]; n.Live {
			n.Report, n.FreeBytes = reports[n.ID], n.TotalBytes-loads[n.ID]-f.other[n.ID]
		}
	}
}

// plan makes one plan, and takes its steps.
func (f *fleet) plan() shelving.Plan {
	plan := shelving.Decide(f.Fleet, policy)
	var changed quorum.Shelves
	version := slices.MaxFunc(f.Shelves, func(a, b *quorum.Shelf) int { return int(a.Version) - int(b.Version) }).Version + 1
	seen := map[*quorum.Shelf]bool{}
	for _, step := range plan.Steps {
		require.Equal(f.t, step.Old.Keys(), step.New.Keys())
		for _, old := range step.Old {
			require.False(f.t, seen[old], "two steps for one shelf")
			seen[old] = true
			f.account(old, step.New[0])
		}
		for _, s := range step.New {
			s.Version, changed = version, append(changed, s)
		}
	}
	f.Shelves, f.limit = f.Shelves.Adopt(changed...), plan.Limit
	for i := range f.Nodes {
		f.Nodes[i].Wiped, f.Nodes[i].Returned = false, false
	}
	return plan
}

// account checks that a shelf's next record drops no holder (rule H8), and counts what its new keepers copy.
func (f *fleet) account(old, next *quorum.Shelf) {
	holders := next.Holders()
	if slices.ContainsFunc(old.Holders(), func(id quorum.NodeID) bool { return !next.Involves(id) }) ||
		len(slices.Compact(slices.Sorted(slices.Values(holders)))) != len(holders) {
		require.FailNow(f.t, "a holder is lost or listed twice", "%+v became %+v", *old, *next)
	}
	for _, id := range next.Owners() {
		if !old.Involves(id) {
			f.copied[id] += f.bytes(old.Keys)
		}
	}
}

// settle takes steps until there are none, and returns the last plan.
func (f *fleet) settle() shelving.Plan {
	for range 300 {
		f.finish()
		limit := f.limit
		if plan := f.plan(); len(plan.Steps) == 0 && limit == f.limit {
			return plan
		}
	}
	require.FailNow(f.t, "the plans never end")
	return shelving.Plan{}
}

func (f *fleet) loads() map[quorum.NodeID]int64 {
	loads := map[quorum.NodeID]int64{}
	for _, s := range f.Shelves {
		bytes := f.bytes(s.Keys)
		for _, id := range s.Owners() {
			loads[id] += bytes
		}
	}
	return loads
}

func (f *fleet) totalCopied() (total float64) {
	for _, bytes := range f.copied {
		total += float64(bytes)
	}
	return total
}

// stored returns the bytes of all three copies.
func (f *fleet) stored() float64 { return 3 * float64(f.bytes(extent.All)) }

// unevenness returns how far the furthest disk is from being as full as its zone, as a share of that.
func (f *fleet) unevenness() (worst float64) {
	loads, load, size := f.loads(), map[string]float64{}, map[string]float64{}
	nodes := slices.DeleteFunc(slices.Clone(f.Nodes), func(n shelving.Node) bool { return !n.Serves() })
	for _, n := range nodes {
		load[n.Zone], size[n.Zone] = load[n.Zone]+float64(loads[n.ID]), size[n.Zone]+float64(n.TotalBytes)
	}
	for _, n := range nodes {
		worst = max(worst, math.Abs(float64(loads[n.ID])/float64(n.TotalBytes)/(load[n.Zone]/size[n.Zone])-1))
	}
	return worst
}

// sets returns the different trios of keepers.
func (f *fleet) sets() map[[3]quorum.NodeID]bool {
	sets := map[[3]quorum.NodeID]bool{}
	for _, s := range f.Shelves {
		keepers := s.Keepers
		slices.Sort(keepers[:])
		sets[keepers] = true
	}
	return sets
}

// requireZones checks that every shelf has three keepers, in some number of zones.
func (f *fleet) requireZones(want int) {
	f.t.Helper()
	zoneOf := map[quorum.NodeID]string{}
	for _, n := range f.Nodes {
		zoneOf[n.ID] = n.Zone
	}
	for keepers := range f.sets() {
		zones := map[string]bool{zoneOf[keepers[0]]: true, zoneOf[keepers[1]]: true, zoneOf[keepers[2]]: true}
		require.NotContains(f.t, keepers, quorum.NodeID(""))
		require.Len(f.t, zones, want, "%v", keepers)
	}
}

// placeSeats cuts the shards into pieces of at most 40% of a node, and seats them evenly.
func (f *fleet) placeSeats() {
	most := int64(0.4 * f.stored() / float64(len(f.Nodes)))
	for i := 0; i < len(f.Shards); {
		r := f.Shards[i]
		from, to := f.span(r.Keys)
		if f.bytes(r.Keys) <= most {
			i++
			continue
		}
		rest := r.Clone()
		rest.Keys.First = f.spots[(from+to)/2].Key
		r.Keys.Last = rest.Keys.First.Prev()
		f.Shards = slices.Insert(f.Shards, i+1, rest)
	}
	load, random := make([]float64, len(f.Nodes)), rand.New(rand.NewPCG(7, 7))
	for _, r := range slices.SortedFunc(slices.Values(f.Shards), func(a, b *quorum.Record) int { return int(f.bytes(b.Keys) - f.bytes(a.Keys)) }) {
		for zone := range r.Members {
			best, least := 0, math.Inf(1)
			for n := zone; n < len(f.Nodes); n += 3 {
				if score := load[n] + random.Float64()*float64(most)/4; score < least {
					best, least = n, score
				}
			}
			r.Members[zone].Node, load[best] = f.Nodes[best].ID, load[best]+float64(f.bytes(r.Keys))
		}
	}
}
