package memo

import (
	"cmp"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

const (
	// metadataLifetime is how long metadata is kept after it was last sent.
	metadataLifetime = 10 * time.Minute
	// These bound what is kept for one tenant.
	maxMetadata, maxExemplars = 20_000, 100_000
	// replyBytes bounds what one holder returns.
	replyBytes = 6 << 20
)

// store has what a node keeps. When it is full, the tenants with the most lose their oldest.
type store struct {
	maxBytes int64
	bytes    atomic.Int64

	mu      sync.Mutex
	tenants map[string]*kept
}

// kept is one tenant's.
type kept struct {
	// metadata has the time at which each entry was last sent.
	metadata map[Metadata]int64
	// exemplars are in order of arrival. An element never changes, so that a search needs no lock.
	exemplars []Exemplar
	// hashes has theirs. Clients repeat a series' last exemplar with every scrape.
	hashes map[uint64]struct{}
	// undone is that of the last batch. Nothing from before it is kept.
	undone quorum.Epoch
	// dropped counts the exemplars before those, which their array still holds.
	dropped int
	bytes   int64
}

func newKept() *kept {
	return &kept{metadata: map[Metadata]int64{}, hashes: map[uint64]struct{}{}}
}

var hashSeed = maphash.MakeSeed()

func (s *store) charge(k *kept, bytes int) {
	k.bytes += int64(bytes)
	s.bytes.Add(int64(bytes))
}

// add keeps a batch. One from after a deletion that was undone ends all that is from before.
func (s *store) add(tenant string, b *Batch, now int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	k := s.tenants[tenant]
	if k == nil {
		k = newKept()
	}
	if b.Undone != nil {
		if *b.Undone > k.undone {
			s.bytes.Add(-k.bytes)
			k = newKept()
		}
		k.undone = *b.Undone
	}
	s.tenants[tenant] = k
	for _, m := range b.Metadata {
		if _, known := k.metadata[m]; !known {
			if len(k.metadata) >= maxMetadata {
				continue
			}
			s.charge(k, m.Bytes())
		}
		k.metadata[m] = now
	}
	for _, e := range b.Exemplars {
		hash := maphash.Comparable(hashSeed, e)
		if _, repeated := k.hashes[hash]; repeated {
			continue
		}
		k.hashes[hash] = struct{}{}
		if k.exemplars = append(k.exemplars, e); len(k.exemplars) > maxExemplars {
			s.dropOldest(k)
		}
		s.charge(k, e.Bytes())
	}
	if s.bytes.Load() > s.maxBytes {
		s.level(s.maxBytes / 8 * 7)
	}
}

// release accounts for an exemplar that is being dropped.
func (s *store) release(k *kept, e Exemplar) {
	s.charge(k, -e.Bytes())
	delete(k.hashes, maphash.Comparable(hashSeed, e))
}

func (s *store) dropOldest(k *kept) {
	s.release(k, k.exemplars[0])
	if k.exemplars, k.dropped = k.exemplars[1:], k.dropped+1; k.dropped > len(k.exemplars)/8 {
		k.exemplars, k.dropped = append([]Exemplar(nil), k.exemplars...), 0
		k.hashes = maps.Collect(maps.All(k.hashes)) // a map never shrinks
	}
}

// level cuts the largest tenants down to one size, at which all together fit in so many bytes. Exemplars go first.
func (s *store) level(bytes int64) {
	all := slices.SortedFunc(maps.Values(s.tenants), func(a, b *kept) int { return cmp.Compare(a.bytes, b.bytes) })
	for i, k := range all {
		share := bytes / int64(len(all)-i)
		for k.bytes > share && len(k.exemplars) > 0 {
			s.dropOldest(k)
		}
		if k.bytes > share {
			s.forget(k, func(int64) bool { return k.bytes > share })
		}
		bytes -= k.bytes
	}
}

func (s *store) forget(k *kept, gone func(sent int64) bool) {
	for m, sent := range k.metadata {
		if gone(sent) {
			delete(k.metadata, m)
			s.charge(k, -m.Bytes())
		}
	}
}

func (s *store) names() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.tenants))
}

// expire drops a tenant's metadata that is no longer sent, all from before a time, and the exemplars that are deleted.
func (s *store) expire(tenant string, from, now int64, deleted func(Exemplar) bool) {
	goes := func(e Exemplar) bool { return e.Time < from || deleted(e) }
	s.mu.Lock()
	defer s.mu.Unlock()
	k := s.tenants[tenant]
	s.forget(k, func(sent int64) bool { return sent < max(from, now-metadataLifetime.Milliseconds()) })
	if slices.ContainsFunc(k.exemplars, goes) {
		k.exemplars = slices.DeleteFunc(slices.Clone(k.exemplars), func(e Exemplar) bool {
			gone := goes(e)
			if gone {
				s.release(k, e)
			}
			return gone
		})
	}
	if k.bytes == 0 {
		delete(s.tenants, tenant)
	}
}

// find answers a query with what is from a time on, the latest exemplars first.
func (s *store) find(q *Query, from int64) *found {
	f, bytes := new(found), 0
	fits := func(more int) bool {
		bytes += more
		f.Cut = bytes > replyBytes
		return !f.Cut
	}
	var exemplars []Exemplar
	s.mu.Lock()
	k := s.tenants[q.Tenant]
	if k != nil {
		f.Batch.Undone = new(k.undone)
	}
	if k != nil && len(q.Series) > 0 {
		exemplars = k.exemplars
	} else if k != nil {
		for m, sent := range k.metadata {
			if sent >= from && (q.Metric == "" || q.Metric == m.Metric) && fits(m.Bytes()) {
				f.Batch.Metadata = append(f.Batch.Metadata, m)
			}
		}
	}
	s.mu.Unlock()
	for _, e := range slices.Backward(exemplars) {
		if e.Time < from || e.Time > q.MaxTime || !slices.ContainsFunc(q.Series, func(wanted string) bool { return hasLabels(e.Series, wanted) }) {
			continue
		}
		if !fits(e.Bytes()) {
			break
		}
		f.Batch.Exemplars = append(f.Batch.Exemplars, e)
	}
	return f
}

func hasLabels(series, wanted string) bool {
	for name, value := range rows.AllLabels(wanted) {
		if rows.LabelValue(series, name) != value {
			return false
		}
	}
	return true
}
