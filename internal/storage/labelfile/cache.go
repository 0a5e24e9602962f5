package labelfile

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// entryBytes is the memory that a piece takes in a Cache, beside its contents.
const entryBytes = 160

// Cache keeps recently used pieces of many files, which it tells apart by their places
// and checksums. It is safe for concurrent use, and a nil Cache keeps nothing.
type Cache struct {
	mu              sync.Mutex
	pieces          *simplelru.LRU[piece, []byte]
	bytes, maxBytes int64
}

// NewCache returns a Cache that drops the least recently used pieces beyond maxBytes.
func NewCache(maxBytes int64) *Cache {
	c := &Cache{maxBytes: maxBytes}
	dropped := func(_ piece, plain []byte) { c.bytes -= entryBytes + int64(cap(plain)) }
	c.pieces, _ = simplelru.NewLRU(math.MaxInt, dropped) // fails only for a size below 1
	return c
}

// Bytes returns the memory that the pieces take.
func (c *Cache) Bytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}

func (c *Cache) get(p piece) ([]byte, bool) {
	if c == nil {
		return nil, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pieces.Get(p)
}

func (c *Cache) put(p piece, plain []byte) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pieces.Contains(p) {
		return
	}
	c.pieces.Add(p, plain)
	for c.bytes += entryBytes + int64(cap(plain)); c.bytes > c.maxBytes; {
		c.pieces.RemoveOldest()
	}
}
