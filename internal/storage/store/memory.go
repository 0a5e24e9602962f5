package store

import "github.com/corvane-telemetry/stemma/internal/sys/memory"

// CountIn has a pool count the store's heads, and resize its cache.
func (s *Store) CountIn(pool *memory.Pool) {
	pool.Cache("blocks", 2*s.cfg.CacheBytes, s.cache.Bytes, s.cache.Resize)
	pool.Count("heads", s.cfg.MaxHeadBytes, func() (bytes int64) {
		s.locked(func() { bytes = s.headBytes })
		return bytes
	})
}
