package labelfile

import "github.com/corvane-telemetry/stemma/internal/sys/lru"

// A piece takes entryBytes in a Cache beside its contents, and a head pageEntryBytes for each page that it lists.
const entryBytes, pageEntryBytes = 160, 72

// Cache keeps recently used pieces of many files, which it tells apart by their places
// and checksums. It is safe for concurrent use, and a nil Cache keeps nothing.
type Cache = lru.Cache[piece, cached]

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
func NewCache(maxBytes int64) *Cache { return lru.New[piece, cached](maxBytes) }

func (f *File) keep(p piece, entry cached) { f.cache.Put(p, entry, entry.bytes()) }
