package part

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/corvane-telemetry/stemma/internal/core/lineage"
)

// Cache keeps recently used blocks of many parts. It is safe for concurrent
// use, and a nil Cache keeps nothing.
type Cache struct {
	mu              sync.Mutex
	blocks          *simplelru.LRU[blockID, *Contents]
	bytes, maxBytes int64
}

type blockID struct {
	part   lineage.PartID
	offset int64
}

// NewCache returns a Cache that drops the least recently used blocks beyond maxBytes.
func NewCache(maxBytes int64) *Cache {
	c := &Cache{maxBytes: maxBytes}
	c.blocks, _ = simplelru.NewLRU(math.MaxInt, func(_ blockID, old *Contents) { c.bytes -= old.memory() }) // fails only for a size below 1
	return c
}

func (c *Cache) get(id blockID) (*Contents, bool) {
	if c == nil {
		return nil, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.blocks.Get(id)
}

func (c *Cache) put(id blockID, contents *Contents) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.blocks.Contains(id) {
		return
	}
	c.blocks.Add(id, contents)
	c.bytes += contents.memory()
	for c.bytes > c.maxBytes && c.blocks.Len() > 0 {
		c.blocks.RemoveOldest()
	}
}
