package rows

import (
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/sys/fields"
	"github.com/corvane-telemetry/stemma/internal/sys/prefetch"
)

const (
	minTableSlots = 64
	// minRun is the shortest run of series in a known order that is worth
	// following, and maxShortRuns how many shorter ones end the attempt.
	minRun       = 8
	maxShortRuns = 2
	// labelsAhead is how many series ahead of a run's comparison their labels are prefetched.
	labelsAhead = 8
)

// generation is a set of series. One writer may insert while any number read,
// and nothing that was inserted changes. A nil *generation is empty.
type generation struct {
	// series is in order of insertion. The first count are set.
	series []*Series
	count  atomic.Int64
	// slots is a hash table with linear probing, a power of two long and at
	// most three quarters full. A slot is 0, or hash<<32 | index in series + 1.
	slots []atomic.Uint64
}

func (g *generation) isFull() bool { return g == nil || int(g.count.Load()) == len(g.series) }

// candidate returns the index of the next series with this hash from slot
// position on, or -1, and the position at which to go on.
func (g *generation) candidate(hash, position uint32) (index int, next uint32) {
	for ; ; position++ {
		if slot := g.slots[position&uint32(len(g.slots)-1)].Load(); slot == 0 || uint32(slot>>32) == hash {
			return int(uint32(slot)) - 1, position + 1
		}
	}
}

// find returns the index of a series, or -1.
func (g *generation) find(hash uint32, tenant, labels string) int {
	if g == nil {
		return -1
	}
	for index, position := g.candidate(hash, hash); ; index, position = g.candidate(hash, position) {
		if index < 0 || g.series[index].is(tenant, labels) {
			return index
		}
	}
}

// followRuns finds a prefix of the wanted series, and returns its length.
//
// Clients send their series in the same order each time, which is then the
// order of insertion. Finding one series thus gives a guess for all that follow,
// and checking a guess needs no hash and reads memory in order.
func (g *generation) followRuns(tenant string, labels [][]byte, found []*Series) (done int) {
	tenantHash := tenantBits(tenant)
	for shortRuns := 0; g != nil && shortRuns < maxShortRuns && len(labels)-done >= minRun && labels[done] != nil; {
		index := g.find(hashOf(tenantHash, labels[done]), tenant, fields.View(labels[done]))
		if index < 0 {
			break
		}
		guesses := g.series[index:min(int(g.count.Load()), index+len(labels)-done)]
		run := 0
		for ; run < len(guesses) && labels[done] != nil && guesses[run].is(tenant, fields.View(labels[done])); run++ {
			if run == 1 {
				for _, s := range guesses {
					prefetch.Value(s)
				}
				Prefetch(guesses[:min(len(guesses), labelsAhead+1)])
			}
			if run > 0 && run+labelsAhead < len(guesses) {
				prefetch.String(guesses[run+labelsAhead].Labels)
			}
			found[done] = guesses[run]
			done++
		}
		if run < minRun {
			shortRuns++
		}
	}
	return done
}

// findAll sets found for each probe that is present, and returns the others in
// the memory of probes.
//
// A lookup is four dependent cache misses: slot, pointer, series, labels. Each
// pass here takes one of them for every probe, in a loop short enough for the
// processor to have many misses in flight.
func (g *generation) findAll(probes []probe, tenant string, labels [][]byte, found []*Series) []probe {
	if g == nil {
		return probes
	}
	for _, p := range probes {
		prefetch.Value(&g.slots[p.hash&uint32(len(g.slots)-1)])
	}

	var scratch [ChunkSeries]*Series
	candidates := scratch[:0]
	for _, p := range probes {
		if index, _ := g.candidate(p.hash, p.hash); index >= 0 {
			candidates = append(candidates, g.series[index])
		}
	}
	Prefetch(candidates)

	missing := probes[:0]
	for _, p := range probes {
		if index := g.find(p.hash, tenant, fields.View(labels[p.index])); index >= 0 {
			found[p.index] = g.series[index]
		} else {
			missing = append(missing, p)
		}
	}
	return missing
}

// insert adds a series that is absent, to a generation that is not full.
func (g *generation) insert(hash uint32, s *Series) {
	index := g.count.Load()
	g.series[index] = s
	g.count.Store(index + 1)
	g.place(uint64(hash)<<32 | uint64(index+1))
}

func (g *generation) place(slot uint64) {
	for position := uint32(slot >> 32); ; position++ {
		if free := &g.slots[position&uint32(len(g.slots)-1)]; free.Load() == 0 {
			free.Store(slot)
			return
		}
	}
}

// grown returns a copy of g with twice the room.
func (g *generation) grown() *generation {
	if g == nil {
		g = new(generation)
	}
	size := max(2*len(g.slots), minTableSlots)
	larger := &generation{series: make([]*Series, size/4*3), slots: make([]atomic.Uint64, size)}
	larger.count.Store(int64(copy(larger.series, g.series[:g.count.Load()])))
	for i := range g.slots {
		if slot := g.slots[i].Load(); slot != 0 {
			larger.place(slot)
		}
	}
	return larger
}
