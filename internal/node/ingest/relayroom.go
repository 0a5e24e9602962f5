package ingest

import (
	"errors"
	"fmt"

	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/sys/memory"
)

const (
	// DefaultRelayBytes is the value of Config.RelayBytes when that is zero.
	DefaultRelayBytes = 1 << 30
	// relayedRowBytes is what a relay holds for a row apart from its labels: a series, and
	// a place in the columns of its request, its pool and its piece.
	relayedRowBytes = 208
	// relayedCopies is how many times over it holds a request's own bytes, which have any histograms.
	relayedCopies = 3
)

var (
	// errRelayFull has a router try the other relays, and then wait. Relays fill up together,
	// so if it wrote to the shards by itself, every other router would too.
	errRelayFull = fmt.Errorf("%w: overloaded: the rows that it relays are at their share of --memory-bytes", errUnsaved)
	// errTooLarge has a router write by itself, since waiting would not help.
	errTooLarge = errors.New("the request is too large for the relay's memory")
)

// newRelayRequest spells a batch, which must be of one tenant.
func newRelayRequest(batch *rows.Batch) *relayRequest {
	req := &relayRequest{Tenant: batch.Series[0].Tenant(), Rows: batch.Len()}
	req.Bytes = batch.Pack().AppendSpelled(nil)
	for _, s := range batch.Series {
		req.LabelBytes += s.LabelBytes()
	}
	return req
}

// memory returns what a relay holds for the request. It is known before anything is decoded.
func (req *relayRequest) memory() int64 {
	return int64(req.Rows*relayedRowBytes + req.LabelBytes + relayedCopies*len(req.Bytes))
}

// relayRoom bounds the memory of the rows that pass through a relay. Each router's window bounds only
// its own share, and hundreds of routers send to one relay, where rows pile up behind a slow shard.
type relayRoom struct{ *memory.Class }

// take charges a tenant for bytes, or fails and charges nothing.
func (r relayRoom) take(tenant string, bytes int64) error {
	switch {
	case bytes > r.Ceiling()/2:
		return errTooLarge
	case !r.Take(tenant, 0, bytes):
		return errRelayFull
	}
	return nil
}

// RelayedBytes returns the memory of the rows that this node is relaying.
func (r *Router) RelayedBytes() int64 { return r.relayRoom.Held() }
