// Package lru is a cache that is bounded by the bytes of its values.
package lru

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// Cache drops the least recently used values beyond its bound. It is safe for concurrent use, and a nil Cache keeps nothing.
type Cache[K comparable, V any] struct {
	mu              sync.Mutex
	entries         *simplelru.LRU[K, entry[V]]
	bytes, maxBytes int64
}

type entry[V any] struct {
	value V
	bytes int64
}

// New returns a Cache of at most maxBytes.
func New[K comparable, V any](maxBytes int64) *Cache[K, V] {
	entries, _ := simplelru.NewLRU[K, entry[V]](math.MaxInt, nil) // fails only for a size below 1
	return &Cache[K, V]{entries: entries, maxBytes: maxBytes}
}

// Get returns the value of a key, and counts that as a use.
func (c *Cache[K, V]) Get(key K) (value V, ok bool) {
	if c == nil {
		return value, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	e, ok := c.entries.Get(key)
	return e.value, ok
}

// Put replaces the value of a key with one that takes so many bytes. A value that is larger than the whole cache is not kept.
func (c *Cache[K, V]) Put(key K, value V, bytes int64) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.remove(key)
	if bytes > c.maxBytes {
		return
	}
	c.shrink(c.maxBytes - bytes)
	c.entries.Add(key, entry[V]{value, bytes})
	c.bytes += bytes
}

// Remove drops the value of a key.
func (c *Cache[K, V]) Remove(key K) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.remove(key)
}

// Clear drops every value.
func (c *Cache[K, V]) Clear() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.shrink(0)
}

// Bytes returns what the values take.
func (c *Cache[K, V]) Bytes() int64 {
	if c == nil {
		return 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}

// Resize changes the bound, and drops what is then beyond it.
func (c *Cache[K, V]) Resize(maxBytes int64) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.maxBytes = maxBytes
	c.shrink(maxBytes)
}

func (c *Cache[K, V]) remove(key K) {
	if old, ok := c.entries.Peek(key); ok {
		c.entries.Remove(key)
		c.bytes -= old.bytes
	}
}

func (c *Cache[K, V]) shrink(toBytes int64) {
	for c.bytes > toBytes {
		_, old, _ := c.entries.RemoveOldest()
		c.bytes -= old.bytes
	}
}
