package ingest

import (
	"sync"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// maxCachedBytes bounds the encodings in a recordCache. At the bound it starts afresh.
const maxCachedBytes = 1 << 20

// recordCache encodes and decodes each shard record once. Every shipment carries the whole records of
// its writes, which seldom change, and coding one costs more than coding the rows of a small write.
// The zero value is ready, and it is safe for concurrent use.
type recordCache struct {
	mu      sync.Mutex
	encoded map[*quorum.Record][]byte
	decoded map[string]*quorum.Record
	bytes   int
}

// encode returns bytes that the caller must not change.
func (c *recordCache) encode(rec *quorum.Record) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	encoded, ok := c.encoded[rec]
	if !ok {
		encoded, _ = rpc.Encode(rec) // a record always encodes
		c.makeRoom(len(encoded))
		c.encoded[rec] = encoded
	}
	return encoded
}

func (c *recordCache) decode(encoded []byte) (*quorum.Record, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if rec, ok := c.decoded[string(encoded)]; ok {
		return rec, nil
	}
	rec, err := rpc.Decode[quorum.Record](encoded)
	if err == nil {
		c.makeRoom(len(encoded))
		c.decoded[string(encoded)] = rec
	}
	return rec, err
}

func (c *recordCache) makeRoom(bytes int) {
	if c.bytes == 0 || c.bytes+bytes > maxCachedBytes {
		c.encoded, c.decoded, c.bytes = map[*quorum.Record][]byte{}, map[string]*quorum.Record{}, 0
	}
	c.bytes += bytes
}
