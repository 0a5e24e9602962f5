package shelving_test

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-telemetry/stemma/internal/control/shelving"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// These are what a disk can do in a second, and the shares of it that requests leave to a rebuild.
const diskRate, writeShare, readShare = 150e6, 0.75, 0.8

// A receiver whose sources give it under starvedShare of what it could write says so.
const starvedShare = 0.7

// rebuild is a fluid model of one, under the real planner. Each receiver draws on all the sources of all its shelves.
type rebuild struct {
	*fleet
	// disk has each node's speed, where the usual is 1.
	disk map[quorum.NodeID]float64
	// left has the bytes that are on two copies, by shelf, and sources the nodes that have them.
	left    map[extent.Range]float64
	sources map[extent.Range][]quorum.NodeID
	// speed has what each receiver last did, in bytes a second.
	speed map[quorum.NodeID]float64
	// redealt counts the steps after the first plan, and again the bytes that they leave to be moved once more.
	redealt int
	again   float64
	// halving says that a plan has asked for the middles of shelves.
	halving bool
}

// trouble is what makes a rebuild hard.
type trouble struct {
	uneven                   float64
	slowReceiver, slowSource float64
	// slowPair slows both sources of the largest shelf.
	slowPair  float64
	dealtOnce bool
}

// timeRebuild wipes a node, and returns its rebuild and that one's speed in units of a disk's.
func (f *fleet) timeRebuild(lost quorum.NodeID, with trouble) (*rebuild, float64) {
	const startSeconds, steps = 5, 30
	r := &rebuild{
		fleet: f, disk: map[quorum.NodeID]float64{}, speed: map[quorum.NodeID]float64{},
		left: map[extent.Range]float64{}, sources: map[extent.Range][]quorum.NodeID{},
	}
	random := rand.New(rand.NewPCG(3, 4))
	for _, n := range f.Nodes {
		r.disk[n.ID] = 1 + with.uneven*random.NormFloat64()
	}
	f.finish()
	kept, total := f.Shelves.Involving(lost), 0.0
	for _, s := range kept {
		r.left[s.Keys], total = float64(f.bytes(s.Keys)), total+float64(f.bytes(s.Keys))
		r.sources[s.Keys] = slices.DeleteFunc(s.Owners(), func(id quorum.NodeID) bool { return id == lost })
	}
	f.wipe(lost)
	f.plan()
	f.Rebuilding, f.MendOnly = true, true
	largest := slices.MaxFunc(kept, func(a, b *quorum.Shelf) int { return cmp.Compare(r.left[a.Keys], r.left[b.Keys]) }).Keys
	r.disk[r.receiverOf(largest)] *= cmp.Or(with.slowReceiver, 1)
	r.disk[r.sources[largest][0]] *= cmp.Or(with.slowSource, 1)
	for _, source := range r.sources[largest] {
		r.disk[source] *= cmp.Or(with.slowPair, 1)
	}

	seconds, step := 0.0, total/diskRate/float64(len(f.Nodes)/3)/steps
	for len(r.left) > 0 {
		if seconds += r.copyFor(step); !with.dealtOnce {
			r.replan()
		}
	}
	return r, total / diskRate / (startSeconds + seconds)
}

func (r *rebuild) receiverOf(keys extent.Range) quorum.NodeID {
	return slices.DeleteFunc(r.Shelves.At(keys.First).Owners(), func(id quorum.NodeID) bool { return slices.Contains(r.sources[keys], id) })[0]
}

func (r *rebuild) short() (keys []extent.Range) {
	for k := range r.left {
		keys = append(keys, k)
	}
	slices.SortFunc(keys, func(a, b extent.Range) int { return a.First.Compare(b.First) })
	return keys
}

// copyFor lets some seconds pass, or fewer if all is copied sooner, and returns how many.
func (r *rebuild) copyFor(seconds float64) (passed float64) {
	const ticks = 4
	for ; passed < seconds*0.99 && len(r.left) > 0; passed += seconds / ticks {
		speeds := map[quorum.NodeID]float64{}
		short := r.short()
		for i, rate := range r.fairRates(short) {
			speeds[r.receiverOf(short[i])] += rate
			if r.left[short[i]] -= rate * seconds / ticks; r.left[short[i]] <= 0 {
				delete(r.left, short[i])
			}
		}
		maps.Copy(r.speed, speeds)
	}
	return passed
}

// fairRates returns the bytes a second of each shelf. All streams speed up together, until one of their two disks is full.
func (r *rebuild) fairRates(shelves []extent.Range) []float64 {
	type disk struct{ spare, streams float64 }
	type stream struct {
		shelf    int
		from, to *disk
	}
	disks := map[quorum.NodeID]*disk{}
	use := func(id quorum.NodeID, share float64) *disk {
		disks[id] = cmp.Or(disks[id], &disk{spare: share * diskRate * r.disk[id]})
		disks[id].streams++
		return disks[id]
	}
	var streams []stream
	for i, keys := range shelves {
		for _, source := range r.sources[keys] {
			streams = append(streams, stream{i, use(source, readShare), use(r.receiverOf(keys), writeShare)})
		}
	}
	rates := make([]float64, len(shelves))
	for len(streams) > 0 {
		more := math.Inf(1)
		for _, s := range streams {
			more = min(more, s.from.spare/s.from.streams, s.to.spare/s.to.streams)
		}
		for _, s := range streams {
			rates[s.shelf], s.from.spare, s.to.spare = rates[s.shelf]+more, s.from.spare-more, s.to.spare-more
		}
		streams = slices.DeleteFunc(streams, func(s stream) bool {
			full := min(s.from.spare, s.to.spare) < 1
			if full {
				s.from.streams, s.to.streams = s.from.streams-1, s.to.streams-1
			}
			return full
		})
	}
	return rates
}

// replan has the nodes report, and takes the steps of one plan.
func (r *rebuild) replan() {
	for i, n := range r.Nodes {
		r.Nodes[i].Copying = shelving.Copying{Seen: math.MaxUint32, BytesPerSecond: int64(r.speed[n.ID])}
		r.Nodes[i].Copying.Starved = r.speed[n.ID] > 0 && r.speed[n.ID] < starvedShare*writeShare*diskRate*r.disk[n.ID]
		r.Nodes[i].Report = cmp.Or(n.Report, &shelving.Report{})
	}
	for _, keys := range r.short() {
		copying := &r.node(r.receiverOf(keys)).Copying
		copying.Shelves = append(copying.Shelves, shelving.Short{Keys: keys, Share: float32(r.left[keys] / float64(r.bytes(keys)))})
		r.weigh(keys)
	}
	plan := r.plan()
	r.halving = r.halving || plan.NeedsMiddles
	for _, step := range plan.Steps {
		old := step.Old[0].Keys
		share, sources, before := r.left[old]/float64(r.bytes(old)), r.sources[old], step.Old[0].Keepers
		delete(r.left, old)
		for _, s := range step.New {
			r.left[s.Keys], r.sources[s.Keys] = share*float64(r.bytes(s.Keys)), sources
			if s.Keepers != before {
				r.redealt, r.again = r.redealt+1, r.again+(1-share)*float64(r.bytes(s.Keys))
			}
		}
	}
}

// weigh has the sources of a shelf report its size, and its middle if that has been asked for.
func (r *rebuild) weigh(keys extent.Range) {
	from, to := r.span(keys)
	h := shelving.Holding{Keys: keys, Closed: r.bytes(keys)}
	if r.halving {
		h.Cuts = shelving.CutsFor(slices.Clone(r.spots[from:to]), r.bytes(keys))
	}
	for _, id := range r.sources[keys] {
		report := r.node(id).Report
		report.Holdings = append(slices.DeleteFunc(report.Holdings, func(o shelving.Holding) bool { return o.Keys.Overlaps(keys) }), h)
	}
}

// medianRebuild returns the median speed at which some nodes are rebuilt.
func (f *fleet) medianRebuild(count int, with trouble) float64 {
	var speeds []float64
	var redealt, again float64
	for i := range count {
		r, speed := f.clone(f.t).timeRebuild(f.Nodes[i*len(f.Nodes)/count].ID, with)
		speeds, redealt, again = append(speeds, speed), redealt+float64(r.redealt), again+r.again
		r.requireZones(3)
	}
	slices.Sort(speeds)
	f.t.Logf("%+v: %.1f disks' speed; %.0f shelves are dealt again, and %.2f of a disk is moved afterwards",
		with, speeds, redealt/float64(count), again/float64(count)/(f.stored()/float64(len(f.Nodes))))
	return speeds[count/2]
}

func TestNoSlowReceiverSetsTheTimeOfARebuild(t *testing.T) {
	f, limit := settled(t, 60, 5*terabyte), 19*writeShare
	require.Less(t, f.medianRebuild(3, trouble{uneven: 0.1, slowReceiver: 0.33, dealtOnce: true}), 0.4*limit)
	require.Greater(t, f.medianRebuild(3, trouble{uneven: 0.1, slowReceiver: 0.33}), 0.9*limit)
}

func TestNoShelfIsDealtAgainForItsSlowSources(t *testing.T) {
	f := settled(t, 60, 5*terabyte)
	r, _ := f.timeRebuild(f.Nodes[0].ID, trouble{slowPair: 0.15})
	require.Zero(t, r.redealt)
}

func TestSourcesAreAskedForMiddlesOnlyOnceAReceiverIsLate(t *testing.T) {
	f := settled(t, 60, 5*terabyte)
	for with, needed := range map[trouble]bool{{slowPair: 0.15}: false, {slowReceiver: 0.33}: true} {
		r, _ := f.clone(t).timeRebuild(f.Nodes[0].ID, with)
		require.Equal(t, needed, r.halving, "%+v", with)
	}
}

// Run it with -v -benchtime 1x.
func BenchmarkAModelOfALostDiskAmongFourHundredNodes(b *testing.B) {
	f := settled(b, 400, 5*terabyte)
	for _, with := range []trouble{{}, {uneven: 0.1}, {uneven: 0.1, slowReceiver: 0.33}, {uneven: 0.1, slowSource: 0.05}, {uneven: 0.1, slowPair: 0.3}} {
		for _, with.dealtOnce = range []bool{true, false} {
			f.medianRebuild(5, with)
		}
	}
}
