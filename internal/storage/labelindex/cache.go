package labelindex

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// Cache keeps the recently used indexes within a memory limit. It is safe for concurrent use.
type Cache struct {
	maxBytes int64

	mu      sync.Mutex
	entries *simplelru.LRU[Scope, *entry]
	bytes   int64 // the sum of the entries' charges
}

type entry struct {
	index   *Index // nil until the second use, and once it has proved too large
	charged int64
	tooBig  bool
}

// NewCache returns a Cache that drops the least recently used indexes beyond maxBytes.
func NewCache(maxBytes int64) *Cache {
	c := &Cache{maxBytes: maxBytes}
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ Scope, e *entry) { c.bytes -= e.charged }) // fails only for a size below 1
	return c
}

// Get returns the index of a scope, or nil if the caller should scan: filling an
// index costs several scans, so a scope gets one only when it is read a second time.
func (c *Cache) Get(scope Scope) *Index {
	c.mu.Lock()
	defer c.mu.Unlock()
	e, seen := c.entries.Get(scope)
	if !seen {
		e = &entry{}
		c.entries.Add(scope, e)
		c.charge(e, indexBytes)
	} else if e.index == nil && !e.tooBig {
		e.index = newIndex(scope)
	}
	return e.index
}

// Keep accounts for an index's growth, and reports whether it may grow on. One
// that alone exceeds the limit is dropped, and its scope is scanned from then on.
func (c *Cache) Keep(x *Index) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	e, ok := c.entries.Get(x.scope)
	if !ok || e.index != x {
		return false
	}
	if size := x.Bytes(); size <= c.maxBytes {
		c.charge(e, size)
		return true
	}
	e.index, e.tooBig = nil, true
	c.charge(e, indexBytes)
	return false
}

// On returns the indexes of one day, without counting as a use of them.
func (c *Cache) On(day extent.Day) (indexes []*Index) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range c.entries.Values() {
		if e.index != nil && e.index.scope.Day == day {
			indexes = append(indexes, e.index)
		}
	}
	return indexes
}

// Bytes estimates the memory that the indexes take.
func (c *Cache) Bytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}

func (c *Cache) charge(e *entry, size int64) {
	c.bytes, e.charged = c.bytes+size-e.charged, size
	for c.bytes > c.maxBytes && c.entries.Len() > 1 {
		c.entries.RemoveOldest()
	}
}
