package labelfile

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// A piece takes entryBytes in a Cache beside its contents, and a head pageEntryBytes for each page that it lists.
const entryBytes, pageEntryBytes = 160, 72

// Cache keeps recently used pieces of many files, which it tells apart by their places
// and checksums. It is safe for concurrent use, and a nil Cache keeps nothing.
type Cache struct {
	mu              sync.Mutex
	pieces          *simplelru.LRU[piece, cached]
	bytes, maxBytes int64
}

// cached is an expanded piece, and the head that it decodes to if it is one.
type cached struct {
	plain []byte
	head  *head
}

func (c cached) bytes() int64 {
	bytes := entryBytes + cap(c.plain)
	if c.head != nil {
		bytes += pageEntryBytes * (cap(c.head.keyPages) + cap(c.head.termPages))
	}
	return int64(bytes)
}

// NewCache returns a Cache that drops the least recently used pieces beyond maxBytes.
func NewCache(maxBytes int64) *Cache {
	c := &Cache{maxBytes: maxBytes}
	dropped := func(_ piece, old cached) { c.bytes -= old.bytes() }
	c.pieces, _ = simplelru.NewLRU(math.MaxInt, dropped) // fails only for a size below 1
	return c
}

// Bytes returns the memory that the pieces take.
func (c *Cache) Bytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}

func (c *Cache) get(p piece) (cached, bool) {
	if c == nil {
		return cached{}, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pieces.Get(p)
}

func (c *Cache) put(p piece, entry cached) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pieces.Remove(p)
	c.pieces.Add(p, entry)
	for c.bytes += entry.bytes(); c.bytes > c.maxBytes; {
		c.pieces.RemoveOldest()
	}
}
