package rows

import (
	"runtime"
	"sync/atomic"
	"unsafe"
)

const minTableSlots = 64

// generation is a hash set of series with linear probing. Its length is a
// power of two, and at least a quarter of its slots are empty. One writer may
// insert while any number read. A nil *generation is empty.
type generation []slot

// slot never changes once series is set. Its hash is written before that.
type slot struct {
	series atomic.Pointer[Series]
	hash   uint64
}

func (g generation) at(i uint64) *slot { return &g[i&uint64(len(g)-1)] }

func (g *generation) find(hash uint64, tenant, labels string) *Series {
	if g == nil {
		return nil
	}
	for i := hash; ; i++ {
		slot := g.at(i)
		s := slot.series.Load()
		if s == nil || slot.hash == hash && s.Labels == labels && s.Tenant == tenant {
			return s
		}
	}
}

// findAll sets found for each probe that is present, and returns the others in
// the memory of probes.
//
// A lookup is three dependent cache misses: slot, series, labels. Each pass
// here takes one of them for every probe, in a loop short enough for the
// processor to have many misses in flight.
func (g *generation) findAll(probes []probe, tenant string, labels [][]byte, found []*Series) []probe {
	if g == nil {
		return probes
	}
	slots := *g
	var last *Series
	for _, p := range probes {
		last = slots.at(p.hash).series.Load()
	}
	runtime.KeepAlive(last)

	var candidates [ChunkSeries]*Series
	count := 0
	for _, p := range probes {
		for i := p.hash; ; i++ {
			slot := slots.at(i)
			if s := slot.series.Load(); s == nil {
				break
			} else if slot.hash == p.hash {
				candidates[count] = s
				count++
				break
			}
		}
	}
	Prefetch(candidates[:count])

	missing := probes[:0]
	for _, p := range probes {
		text := labels[p.index]
		if found[p.index] = g.find(p.hash, tenant, unsafe.String(unsafe.SliceData(text), len(text))); found[p.index] == nil {
			missing = append(missing, p)
		}
	}
	return missing
}

func (g generation) insert(hash uint64, s *Series) {
	for i := hash; ; i++ {
		if slot := g.at(i); slot.series.Load() == nil {
			slot.hash = hash
			slot.series.Store(s)
			return
		}
	}
}

// grown returns a copy of g with twice the slots.
func (g *generation) grown() *generation {
	var slots generation
	if g != nil {
		slots = *g
	}
	larger := make(generation, max(2*len(slots), minTableSlots))
	for i := range slots {
		if s := slots[i].series.Load(); s != nil {
			larger.insert(slots[i].hash, s)
		}
	}
	return &larger
}
