package compact

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
)

// Planning is pure: it takes one day's parts and returns jobs.
//
// It cannot loop. A merge takes parts that overlap, or cross shards, and leaves none that do.
// A split takes a part over the size limit, or across shards, and leaves narrower
// ones. A join takes several parts and leaves one that is neither. A trim leaves fewer bytes.
// Two parts that turn out not to be copies are not tried again.

const (
	// fanIn is the fewest layers that an ordinary merge takes.
	fanIn = 8
	// maxFanIn is the most layers that any merge takes, which bounds its memory.
	maxFanIn = 32
	// maxJoinParts bounds the files that one join has open.
	maxJoinParts = 256
	// minGrowth is how many times its largest layer an ordinary merge takes in all.
	// A row is therefore rewritten only a logarithmic number of times.
	minGrowth = 4
	// finalShare spares a finished day's largest layer until the rest add up to
	// this fraction of it, so that each late row does not rewrite the day.
	finalShare = 8

	// coarseBytes is the size of 16 blocks.
	coarseBytes = 1 << 20

	// The barrier gives way in a cell of more than maxLayers, and for a
	// part older than maxBarrierTime.
	maxLayers      = 64
	maxBarrierTime = 12 * time.Hour

	// fetchedRest is how long a fetched part is left alone, since repair is
	// probably still fetching its neighbours.
	fetchedRest = time.Minute
	// finishedRest is how long a past day's cell must get no new part to count as finished.
	finishedRest = 15 * time.Minute
)

// candidate is what planning knows of a live part.
type candidate struct {
	id     lineage.PartID
	extent extent.Extent
	keys   extent.Ranges // the extent's; not empty
	bytes  int64
	// longest is the size of its longest block, or 0 until a merge has been refused for that.
	longest int64
	// minTime and maxTime bound its rows.
	minTime, maxTime int64
	// apart has the parts that it has been found not to be a copy of.
	apart []lineage.PartID

	fetched     bool
	shrunk      bool          // some of the file's keys have been released
	indivisible bool          // a split or a trim was tried, and would not help
	age         time.Duration // since the compactor first saw it
	lacking     uint32        // the partners that lack some of it
}

func (c *candidate) hull() extent.Range { return c.keys.Hull() }

// policy is what planning knows beside the parts.
type policy struct {
	maxPartBytes int64
	maxJobBytes  int64 // the room on the disk
	// maxSeriesBytes bounds the sum of the longest blocks of a merge's layers, and so what it can make of one series.
	maxSeriesBytes int64
	shards         []extent.Range // disjoint
	pastDay        bool
	effort         effort
}

// effort is how much of what can be done is done.
type effort uint8

const (
	thrifty    effort = iota // what pays
	thorough                 // all that the barrier allows
	regardless               // all
)

// targetBytes is the size that outputs aim for. It leaves room below the limit
// for errors of estimate.
func (p policy) targetBytes() int64 { return max(p.maxPartBytes-p.maxPartBytes/4, 1) }

// job is a set of parts to rewrite together.
type job struct {
	kind   jobKind
	inputs []*candidate  // sorted by first key
	urgent bool          // compaction has fallen behind, and queries pay for it
	copies bool          // the inputs fit in one part only if they have rows in common
	purges tenant.Purges // the rows that an erase leaves out
}

func (j job) hull() extent.Range {
	hull := j.inputs[0].hull()
	for _, c := range j.inputs {
		if last := c.hull().Last; hull.Last.Less(last) {
			hull.Last = last
		}
	}
	return hull
}

func (j job) bytes() (bytes int64) {
	for _, c := range j.inputs {
		bytes += c.bytes
	}
	return bytes
}

type jobKind string

const (
	merge jobKind = "merge" // overlapping parts
	split jobKind = "split" // one part
	join  jobKind = "join"  // small neighbours
	trim  jobKind = "trim"  // one part, much of which has been released
)

// plan returns jobs that share no input.
func (p policy) plan(parts []*candidate) (jobs []job) {
	parts = slices.Clone(parts)
	slices.SortStableFunc(parts, byFirstKey)
	zones := zonesOf(p.shards)
	cells := make([][]*candidate, len(zones))
	for _, group := range overlapping(parts) {
		var crossing []*candidate
		for _, c := range group {
			zone := sort.Search(len(zones), func(i int) bool { return !zones[i].Last.Less(c.hull().First) })
			switch {
			case zones[zone].Covers(c.hull()):
				cells[zone] = append(cells[zone], c)
			case p.effort != thrifty || len(group) > 1 || p.oversized(c) || p.coarse(c):
				// Otherwise shards share it, so that splitting one does not rewrite its history.
				crossing = append(crossing, c)
			}
		}
		jobs = append(jobs, p.planCrossing(crossing)...)
	}
	for zone, cell := range cells {
		if len(cell) > 0 {
			jobs = append(jobs, p.planCell(cell, slices.Contains(p.shards, zones[zone]))...)
		}
	}
	return slices.DeleteFunc(append(jobs, p.trims(parts, jobs)...), func(j job) bool { return j.bytes() > p.maxJobBytes })
}

// planCrossing plans for sorted parts that must be cut at the edges of zones. Small ones are merged as they are cut.
// Split one by one, each flush of late rows would become a file for every shelf, and thousands would pile up.
func (p policy) planCrossing(parts []*candidate) (jobs []job) {
	var small []*candidate
	for _, c := range parts {
		if c.bytes < min(coarseBytes, p.maxJobBytes/maxFanIn) && c.longest <= p.maxSeriesBytes/maxFanIn {
			small = append(small, c)
		} else {
			jobs = append(jobs, job{kind: split, inputs: []*candidate{c}})
		}
	}
	classes := [][]*candidate{small}
	if p.effort != regardless {
		classes = barrier(small)
	}
	for _, class := range classes {
		for inputs := range slices.Chunk(class, maxFanIn) {
			switch {
			case p.awaitsMore(inputs):
			case len(inputs) == 1:
				jobs = append(jobs, job{kind: split, inputs: inputs})
			default:
				jobs = append(jobs, job{kind: merge, inputs: inputs})
			}
		}
	}
	return jobs
}

// awaitsMore reports whether small parts of a past day are too few to be worth cutting while late rows still come.
func (p policy) awaitsMore(parts []*candidate) bool {
	overdue := func(c *candidate) bool { return c.age >= finishedRest || p.oversized(c) }
	return p.effort == thrifty && p.pastDay && len(parts) < fanIn && !slices.ContainsFunc(parts, overdue)
}

// trims returns a job for each shrunk part that no other job takes. Without it, a shard that
// moves away would free none of the parts that it shared.
func (p policy) trims(parts []*candidate, others []job) (jobs []job) {
	for _, c := range parts {
		if c.shrunk && !p.shrinking(c) && !c.indivisible && !slices.ContainsFunc(others, func(j job) bool { return slices.Contains(j.inputs, c) }) {
			jobs = append(jobs, job{kind: trim, inputs: []*candidate{c}})
		}
	}
	return jobs
}

// shrinking reports whether a part has just lost keys and is about to lose more, as one does while its day is handed over.
func (p policy) shrinking(c *candidate) bool {
	return p.effort == thrifty && c.age < fetchedRest && len(c.keys.Subtract(extent.RangesOf(p.shards...))) > 0
}

// coarse reports whether a finished day's part has so few blocks that the shelves in it share most of them.
// Blocks are fetched whole, so a rebuild would copy each several times.
func (p policy) coarse(c *candidate) bool {
	return p.pastDay && c.age >= finishedRest && c.bytes < coarseBytes && !c.indivisible
}

func (p policy) oversized(c *candidate) bool { return c.bytes > p.maxPartBytes && !c.indivisible }

// isFull reports whether a part has so much of one series that it takes no more, but for copies. Any two others can be merged.
func (p policy) isFull(c *candidate) bool { return c.longest > p.maxSeriesBytes/2 }

// planCell plans for the sorted parts of one zone. A zone that is not one of
// this node's shards may hold several of other nodes', so nothing is joined there.
func (p policy) planCell(cell []*candidate, isShard bool) (jobs []job) {
	finished := p.effort != thrifty || p.pastDay && !slices.ContainsFunc(cell, func(c *candidate) bool { return c.age < finishedRest })
	open := slices.DeleteFunc(slices.Clone(cell), p.isFull)
	crowded := len(open) > maxLayers && len(layersOf(open)) > maxLayers
	taken := map[*candidate]bool{}
	take := func(kind jobKind, inputs []*candidate) {
		jobs = append(jobs, job{kind: kind, inputs: inputs, urgent: crowded})
		for _, c := range inputs {
			taken[c] = true
		}
	}
	classes := func(parts []*candidate) [][]*candidate {
		if p.effort == thorough {
			return barrier(parts)
		} else if p.effort == thrifty && !crowded {
			return barrier(slices.DeleteFunc(slices.Clone(parts), func(c *candidate) bool { return c.fetched && c.age < fetchedRest }))
		}
		return [][]*candidate{parts}
	}
	for _, class := range classes(open) {
		layers, planned := layersOf(class), len(jobs)
		for _, group := range overlapping(partsOf(p.choose(layers, finished))) {
			if len(group) > 1 {
				take(merge, group)
			}
		}
		if len(layers) == 1 && len(jobs) == planned && finished && isShard {
			for _, group := range smallNeighbours(class, p.targetBytes()) {
				if p.effort != thrifty || !isPatch(group) {
					take(join, group)
				}
			}
		}
	}
	if finished && len(open) < len(cell) {
		for _, class := range classes(slices.DeleteFunc(slices.Clone(cell), func(c *candidate) bool { return taken[c] })) {
			for _, pair := range p.likelyCopies(class) {
				take(merge, pair)
				jobs[len(jobs)-1].copies = true
			}
		}
	}
	for _, c := range cell {
		if p.oversized(c) && !taken[c] {
			take(split, []*candidate{c})
		}
	}
	return jobs
}

// barrier groups parts by the partners that lack them. Merging only within a
// group lets a returning partner fetch little beyond what it missed.
func barrier(cell []*candidate) [][]*candidate {
	return groupBy(cell, func(c *candidate) uint32 {
		if c.age >= maxBarrierTime {
			return 0
		}
		return c.lacking
	})
}

// choose picks the layers to merge, from layers sorted by size.
func (p policy) choose(layers []layer, finished bool) []layer {
	for bytesOf(layers) > p.maxJobBytes {
		layers = layers[:len(layers)-1]
	}
	most := p.mergeable(layers)
	chosen := p.chooseSmallest(layers, most, finished)
	if len(chosen) > 1 || most == min(len(layers), maxFanIn) || (!finished && len(layers) < fanIn) {
		return chosen
	}
	// Long series allow only small merges. Those of like layers still rewrite a row a logarithmic number of times.
	for i := 1; i < len(layers); i++ {
		if 2*layers[i-1].bytes >= layers[i].bytes {
			return layers[i-1 : i+1]
		}
	}
	return nil
}

// chooseSmallest picks at most so many of the first layers.
func (p policy) chooseSmallest(layers []layer, most int, finished bool) []layer {
	if finished {
		n := most
		for p.effort == thrifty && n > 1 && bytesOf(layers[:n-1])*finalShare < layers[n-1].bytes {
			n--
		}
		return layers[:n]
	}
	// Take as many as the rule of growth allows.
	for n := most; n >= fanIn; n-- {
		if bytesOf(layers[:n]) >= minGrowth*layers[n-1].bytes {
			return layers[:n]
		}
	}
	if len(layers) > maxFanIn && most >= fanIn {
		return layers[:most]
	}
	return nil
}

// mergeable returns how many of the first layers one merge may take.
func (p policy) mergeable(layers []layer) (n int) {
	for room := p.maxSeriesBytes; n < min(len(layers), maxFanIn); n++ {
		if room -= layers[n].longest(); room < 0 {
			break
		}
	}
	return n
}

// smallNeighbours returns runs of sorted, disjoint parts that fit in maxBytes together.
func smallNeighbours(parts []*candidate, maxBytes int64) (runs [][]*candidate) {
	for len(parts) > 0 {
		n, size := 1, parts[0].bytes
		for n < len(parts) && n < maxJoinParts && size+parts[n].bytes <= maxBytes {
			size += parts[n].bytes
			n++
		}
		if n > 1 {
			runs = append(runs, parts[:n])
		}
		parts = parts[n:]
	}
	return runs
}

// isPatch reports whether parts are one and a few crumbs, such as the blocks that mended it, and so not worth joining.
func isPatch(parts []*candidate) bool {
	largest := slices.MaxFunc(parts, func(a, b *candidate) int { return cmp.Compare(a.bytes, b.bytes) }).bytes
	return len(parts) < fanIn && (job{inputs: parts}.bytes()-largest)*finalShare < largest
}

// zonesOf tiles the key space with the shards and the gaps between them.
func zonesOf(shards []extent.Range) []extent.Range {
	zones := slices.Concat(shards, extent.Ranges{extent.All}.Subtract(extent.RangesOf(shards...)))
	slices.SortFunc(zones, func(a, b extent.Range) int { return a.First.Compare(b.First) })
	return zones
}

func byFirstKey(a, b *candidate) int { return a.keys[0].First.Compare(b.keys[0].First) }

func bySize(a, b layer) int { return cmp.Compare(a.bytes, b.bytes) }
