package rows

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/corvane-telemetry/stemma/internal/sys/prefetch"
)

const (
	// A full page is dropped when no more than sparseShare of its series, by its denominator, are in use.
	// Those are interned again when they next come, in pages that they fill.
	sparseShare = 8
	// A table at its bound drops evictedShare of that, by its denominator.
	evictedShare = 4
)

// open numbers a new page and lists it in the directory.
func (t *SeriesTable) open(p *header) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.freeIDs) == 0 {
		old := t.directory()
		grown := make([]atomic.Pointer[header], 2*len(old))
		for id := range old {
			grown[id].Store(old[id].Load())
			t.freeIDs = append(t.freeIDs, uint32(len(grown)-1-id))
		}
		t.pages.Store(&grown)
	}
	last := len(t.freeIDs) - 1
	p.id, t.freeIDs = t.freeIDs[last], t.freeIDs[:last]
	p.firstRef = t.nextRef()
	p.lastUsed.Store(t.opened.Add(1))
	t.directory()[p.id].Store(p)
}

// nextRef returns the first ref of the next page.
func (t *SeriesTable) nextRef() uint64 { return t.opened.Load()*pageRefs + 1 }

func (t *SeriesTable) directory() []atomic.Pointer[header] { return *t.pages.Load() }

// memory returns what a page takes, with its share of the index.
func (p *header) memory() int64 { return int64(p.bytes.Load()) + slotBytes*int64(p.count.Load()) }

// Age drops the series that were not used since the previous call, but for those that share a page with
// enough that were. Call it every few minutes, so that series that have ended stop taking memory.
func (t *SeriesTable) Age() {
	t.evictions.Store(t.evictions.Load() >> 1)
	t.drop(func(pages []*header) []*header {
		return slices.DeleteFunc(pages, func(p *header) bool {
			few := 0
			if p.bytes.Load() >= pageBytes && t.unwelcomeFrom.Load() == 0 { // a ration would take those few for new series
				few = int(p.count.Load()) / sparseShare
			}
			return p.takeUsed() > few
		})
	})
}

// Overflows reports whether the table has lately dropped series for want of room. Whoever holds those keeps their pages alive.
func (t *SeriesTable) Overflows() bool { return t.evictions.Load() != 0 }

// evict drops the pages that were used least recently.
func (t *SeriesTable) evict() {
	t.evictions.Store(0b11)
	t.drop(func(pages []*header) []*header {
		lastUsed := make(map[*header]uint64, len(pages)) // which must hold still for the sort
		for _, p := range pages {
			lastUsed[p] = p.lastUsed.Load()
		}
		slices.SortStableFunc(pages, func(a, b *header) int { return cmp.Compare(lastUsed[b], lastUsed[a]) })
		for room := t.maxBytes - t.maxBytes/evictedShare; len(pages) > 0 && pages[0].memory() <= room; pages = pages[1:] {
			room -= pages[0].memory()
		}
		return pages
	})
}

// drop takes the chosen pages out of the table, unless another call is at work. It holds one lock at a time, and none for long.
func (t *SeriesTable) drop(choose func(all []*header) []*header) {
	if !t.dropping.CompareAndSwap(false, true) {
		return
	}
	defer t.dropping.Store(false)
	var pages []*header
	directory, drift := t.directory(), t.bytes.Load()
	for id := range directory {
		if p := directory[id].Load(); p != nil {
			pages, drift = append(pages, p), drift-p.memory()
		}
	}
	t.bytes.Add(-drift) // a writer may have added to a page as it was dropped
	if pages = choose(pages); len(pages) == 0 {
		return
	}
	dropped := make([]bool, len(directory))
	for _, p := range pages {
		dropped[p.id] = true
		p.dropped.Store(true)
		t.bytes.Add(-p.memory())
	}
	for i := range t.shards {
		s := &t.shards[i]
		s.mu.Lock()
		if s.count > 0 {
			s.rebuild(dropped)
		}
		s.mu.Unlock()
	}
	// A slot that such a writer adds later leads to no page, or to another's series, and a lookup checks what it finds.
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range pages {
		t.directory()[p.id].Store(nil)
		t.freeIDs = append(t.freeIDs, p.id)
	}
}

// sightingBits is how many bits a sightings has for each hash that it remembers.
// Up to one new hash in that many passes for one that was seen.
const sightingBits = 32

// sightings remembers roughly which hashes came lately, in four bytes for each.
type sightings struct {
	capacity, count int
	words           []uint64 // nil until the first hash
}

func (s *sightings) word(hash uint32) *uint64 {
	if s.words == nil {
		s.words = make([]uint64, s.capacity*sightingBits/64+1)
	}
	return &s.words[uint64(hash)*uint64(len(s.words))>>32]
}

// prefetch starts to load what repeats will need.
func (s *sightings) prefetch(hash uint32) { prefetch.Value(s.word(hash)) }

// repeats notes a hash, and reports whether it came before.
func (s *sightings) repeats(hash uint32) bool {
	word, bit := s.word(hash), uint64(1)<<(hash%64)
	if *word&bit != 0 {
		return true
	}
	if s.count++; s.count > s.capacity {
		clear(s.words)
		s.count = 1
	}
	*word |= bit
	return false
}
