package fetch

import (
	"errors"
	"strings"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
	"github.com/corvane-telemetry/stemma/internal/storage/part"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
)

// Any node serves these, proven or not: what they return is verified (rule 3).
var (
	offer       = rpc.NewMethod[offerRequest, offerReply]("repair.offer").On(rpc.Rows)
	fetchBlocks = rpc.NewMethod[blocksRequest, blocksReply]("repair.blocks").On(rpc.Bulk)
	fetchWrites = rpc.NewMethod[writesRequest, writesReply]("repair.writes").On(rpc.Bulk)
	manifests   = rpc.NewMethod[manifestRequest, []store.Manifest]("repair.manifests").On(rpc.Bulk)
	fetchParcel = rpc.NewMethod[parcelRequest, parcelReply]("repair.parcel").On(rpc.Bulk)
	verifyBlock = rpc.NewMethod[read, struct{}]("repair.verify").On(rpc.Bulk)
	flush       = rpc.NewMethod[flushRequest, store.Offer]("repair.flush")
)

type (
	cellWant struct {
		Day    extent.Day
		Extent extent.Extent
		// Unvouched spares the offer its bounds on times.
		Unvouched bool `cbor:",omitempty"`
		// Held is what the asker already has on those keys, when it asks for an offer.
		Held extent.Extent
	}
	offerRequest struct {
		Wants []cellWant
		Terms store.Terms // for each want
		// Packed is always set. Without it, release 0.7.1 would not give the offers as the reply's payload.
		Packed bool `cbor:",omitempty"`
	}
	offerReply struct {
		rpc.Payload `cbor:"-"`
		Offers      []store.Offer
		// Shippable is empty, or has the field of that name for each offer.
		Shippable []store.Shippable `cbor:",omitempty"`
		// Exact has the field of that name for each offered part in turn, as a bit.
		Exact []byte `cbor:",omitempty"`
	}

	blocksRequest struct {
		Reads   []read
		Urgency Urgency
		// Tenants is the Mark of the asker's policies for tenants.
		Tenants *tenant.Policies `cbor:",omitempty"`
		// AsStored asks for bytes that the source has not verified, with the footers of whole parts.
		AsStored bool `cbor:",omitempty"`
	}
	// read is adjacent blocks of an offered part, or the whole of its file.
	read struct {
		_      struct{} `cbor:",toarray"`
		Day    extent.Day
		Part   lineage.PartID
		Blocks part.Blocks
		Whole  bool
		Sieve  *store.Sieve
		// Range, if set, asks for only some of one long block.
		Range *byteRange
	}
	byteRange struct {
		_          struct{} `cbor:",toarray"`
		From, Size int64
	}
	// blocksReply's payload is the bytes of the reads, one after another.
	blocksReply struct {
		rpc.Payload `cbor:"-"`
		Results     []result // one for each read
		// Files, unless it is empty, has for each read that is answered with a whole file the id in its footer, and 0 for the others.
		Files []lineage.PartID `cbor:",omitempty"`
		// Tenants has the policies that the asker lacks, if any. A purge may have erased
		// rows of these blocks, and whoever holds them must be able to tell a backup so.
		Tenants *tenant.News `cbor:",omitempty"`
		// Took is how long the call waited for the source's disk.
		Took time.Duration `cbor:",omitempty"`
	}
	result struct {
		_    struct{} `cbor:",toarray"`
		Size int64
		// Blocks, and Tenants too for a whole part, are set if the offer did not have the real ones.
		Blocks  part.Blocks
		Tenants []string
		// Failure is the text of an error, or empty.
		Failure string
	}

	writesRequest struct {
		Wants    []cellWant
		MaxBytes int64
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
		Day  extent.Day
		Size int
	}

	manifestRequest struct {
		Wants       extent.ByDay
		ParcelBytes int64
	}
	parcelRequest struct {
		Order   store.ParcelOrder
		Urgency Urgency
		// Policies is the Mark of the asker's policies for tenants.
		Policies tenant.Policies `cbor:"Rules"`
		// Bytes is the size that the manifest gave.
		Bytes int64 `cbor:",omitempty"`
	}
	// parcelReply's payload is the Bytes of a segment.Parcel.
	parcelReply struct {
		rpc.Payload `cbor:"-"`
		Tenants     []string `cbor:",omitempty"`
		// News has the policies that the asker lacks, if any.
		News *tenant.News `cbor:",omitempty"`
		// Computing is that of the Parcel.
		Computing time.Duration `cbor:",omitempty"`
	}

	// flushRequest asks for a want to be flushed, and then offered.
	flushRequest struct {
		cellWant
		Terms   store.Terms
		Urgency Urgency
		// Piece asks for only the want's keys to be written. A source that does not know it flushes whole heads.
		Piece bool `cbor:",omitempty"`
	}
)

// asked returns a want, which must not be empty, as a source is told it.
func (f *Fetcher) asked(w *Want) cellWant {
	return cellWant{w.Day, w.Extent, w.Unvouched, f.store.Held(w.Extent.Hull(), w.Day, w.Day).On(w.Day)}
}

func (r *blocksRequest) bytes() (size int64) {
	for _, read := range r.Reads {
		size += read.bytes()
	}
	return size
}

func (r read) bytes() int64 {
	if r.Range != nil {
		return r.Range.Size
	}
	return part.Bytes(r.Blocks)
}

// excerpt returns where the bytes of a read are stored.
func (r read) excerpt() store.Excerpt {
	e := store.Excerpt{Day: r.Day, Part: r.Part, Size: r.bytes()}
	if len(r.Blocks) > 0 {
		e.Offset = r.Blocks[0].Offset
	}
	if r.Range != nil {
		e.Offset += r.Range.From
	}
	return e
}

// answers reports whether the reply has the shape that req calls for.
func (r *blocksReply) answers(req *blocksRequest) bool {
	left := int64(len(r.Bytes))
	for _, result := range r.Results {
		if result.Size < 0 || result.Size > left {
			return false
		}
		left -= result.Size
	}
	return left == 0 && len(r.Results) == len(req.Reads) && (len(r.Files) == 0 || len(r.Files) == len(req.Reads))
}

func failed(err error) result { return result{Failure: strings.ToValidUTF8(err.Error(), "?")} }

func (r *result) err() error {
	if r.Failure == "" {
		return nil
	}
	return errors.New(r.Failure)
}
