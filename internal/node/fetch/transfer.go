package fetch

import (
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// Any node serves these, proven or not: what they return is verified (rule 3).
var (
	offer       = rpc.NewMethod[offerRequest, offerReply]("repair.offer").On(rpc.Rows)
	fetchBlocks = rpc.NewMethod[blocksRequest, blocksReply]("repair.blocks").On(rpc.Bulk)
	fetchWrites = rpc.NewMethod[writesRequest, writesReply]("repair.writes").On(rpc.Bulk)
	flush       = rpc.NewMethod[flushRequest, store.Offer]("repair.flush")
)

type (
	cellWant struct {
		Day    extent.Day
		Extent extent.Extent
	}
	offerRequest struct {
		Wants    []cellWant
		MaxBytes int64 // of blocks, for each want
	}
	offerReply struct{ Offers []store.Offer }

	blocksRequest struct {
		Day    extent.Day
		Part   lineage.PartID
		Blocks part.Blocks
	}
	blocksReply struct {
		rpc.Payload `cbor:"-"`
	}

	writesRequest struct {
		cellWant
		MaxRows int64
	}
	// writesReply's payload is the writes' batches, encoded one after another and then compressed as one S2 block.
	writesReply struct {
		rpc.Payload `cbor:"-"`
		Writes      []loggedWrite
	}
	loggedWrite struct {
		_    struct{} `cbor:",toarray"`
		ID   extent.WriteID
		Keys extent.Range
		Size int
	}

	// flushRequest asks for a want to be flushed, and then offered.
	flushRequest struct {
		cellWant
		MaxBytes int64
	}
)
