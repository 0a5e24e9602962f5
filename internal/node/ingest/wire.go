package ingest

import (
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/control/calendar"
	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

var (
	// forward asks a member to coordinate writes, which have no ids yet.
	forward = rpc.NewMethod[shipment, receipt]("ingest.forward", rows.ErrUnknownSeries, errBusy)
	// replicate asks a member to commit writes that the caller coordinates.
	replicate = rpc.NewMethod[shipment, receipt]("ingest.replicate", rows.ErrUnknownSeries)
)

// shipment is the writes that were waiting for one peer. The payload is their encoded batches.
type shipment struct {
	rpc.Payload `cbor:"-"`
	// Session names the sending process, whose series numbers the batches use.
	Session uint64 `cbor:"1,keyasint"`
	// Records has the encoding of each shard record that the items name.
	Records [][]byte `cbor:"2,keyasint"`
	Items   []item   `cbor:"3,keyasint"`
	// Gap says that the sender has dropped writes that were meant for the receiver.
	Gap bool `cbor:"4,keyasint,omitempty"`
	// Reshaped has the items whose keys are not their records', since their shards have been split or joined.
	Reshaped []reshaped `cbor:"5,keyasint,omitempty"`
	// Line is the tenant in whose line a forwarded shipment waits.
	Line string `cbor:"6,keyasint,omitempty"`
	// Lines are the sender's, by which a write may be of a day that the receiver still hides.
	Lines calendar.Lines `cbor:"20,keyasint"`
	// Tenants is the Mark of the sender's policies for tenants.
	Tenants *tenant.Policies `cbor:"21,keyasint,omitempty"`
}

// item is one write of a shipment.
type item struct {
	_      struct{} `cbor:",toarray"`
	Record int      // an index into Records
	Day    extent.Day
	Stream extent.StreamID
	Seq    uint32
	Size   int // of its batch in the payload
}

// reshaped gives the keys of one item.
type reshaped struct {
	Item int          `cbor:"1,keyasint"`
	Keys extent.Range `cbor:"2,keyasint"`
}

// receipt lists the items that failed. All others are committed, or saved if forwarded.
type receipt struct {
	Failures []failure `cbor:"1,keyasint,omitempty"`
	// Tenants has the policies that the sender lacks, if any. Two members have stored any command that succeeded, so one of
	// the two that saved a write has it. Each hop takes this before it reports the write saved, and so passes it on.
	Tenants *tenant.News `cbor:"2,keyasint,omitempty"`
	// Crowded says that the coordinator is bundling the pieces of the shipment's Line.
	Crowded bool `cbor:"3,keyasint,omitempty"`
}

// tenantNews returns the policies that a sender lacks.
func (t *transit) tenantNews(theirs *tenant.Policies) *tenant.News {
	if theirs == nil {
		return nil
	}
	return t.view.TenantNews(*theirs)
}

type failure struct {
	Item  int              `cbor:"1,keyasint"`
	Text  string           `cbor:"2,keyasint"`
	Stale []*quorum.Record `cbor:"3,keyasint,omitempty"`
}

func (r *receipt) fail(item int, err error) {
	if err == nil {
		return
	}
	f := failure{Item: item, Text: err.Error()}
	if stale, ok := errors.AsType[*quorum.StaleError](err); ok {
		f.Stale = stale.Records
	}
	r.Failures = append(r.Failures, f)
}

func (r *receipt) outcome(peer quorum.NodeID, item int) error {
	at := slices.IndexFunc(r.Failures, func(f failure) bool { return f.Item == item })
	switch {
	case at < 0:
		return nil
	case len(r.Failures[at].Stale) > 0:
		return &quorum.StaleError{Records: r.Failures[at].Stale}
	default:
		return fmt.Errorf("%s: %s", peer, r.Failures[at].Text)
	}
}

// pack encodes parcels, and returns the series that the encoding defines.
func pack(labels *rows.Encoder, cache *recordCache, parcels []*parcel) (*shipment, []rows.Defined) {
	const usualRowBytes = 12
	size := 0
	for _, p := range parcels {
		size += (p.write.Batch.Len() + 2) * usualRowBytes
	}
	msg := &shipment{Items: make([]item, len(parcels))}
	msg.Bytes = rpc.NewBuffer(size)[:0]
	defined := make([]rows.Defined, len(parcels))
	var records []*quorum.Record
	for i, p := range parcels {
		record := slices.Index(records, p.record)
		if record < 0 {
			record, records = len(records), append(records, p.record)
			msg.Records = append(msg.Records, cache.encode(p.record))
		}
		if p.write.Keys != p.record.Keys {
			msg.Reshaped = append(msg.Reshaped, reshaped{i, p.write.Keys})
		}
		start := len(msg.Bytes)
		msg.Bytes, defined[i] = labels.Append(msg.Bytes, p.write.Batch)
		msg.Items[i] = item{Record: record, Day: p.write.Day, Stream: p.write.ID.Stream, Seq: p.write.ID.Seq, Size: len(msg.Bytes) - start}
	}
	return msg, defined
}

// unpack is the inverse of pack. The parcels have no done function.
func unpack(labels *rows.Decoder, cache *recordCache, msg *shipment) ([]parcel, error) {
	parcels := make([]parcel, len(msg.Items))
	rest := msg.Bytes
	for i, it := range msg.Items {
		if it.Record < 0 || it.Record >= len(msg.Records) || it.Size < 0 || it.Size > len(rest) {
			return nil, fmt.Errorf("malformed shipment: item %d", i)
		}
		batch, err := labels.Decode(rest[:it.Size])
		if err != nil {
			return nil, err
		}
		record, err := cache.decode(msg.Records[it.Record])
		if err != nil {
			return nil, err
		}
		id := extent.WriteID{Stream: it.Stream, Seq: it.Seq}
		parcels[i] = parcel{record: record, write: rows.Write{ID: id, Keys: record.Keys, Day: it.Day, Batch: batch}}
		rest = rest[it.Size:]
	}
	for _, other := range msg.Reshaped {
		if other.Item < 0 || other.Item >= len(parcels) || !other.Keys.Overlaps(parcels[other.Item].record.Keys) {
			return nil, fmt.Errorf("malformed shipment: the keys of item %d", other.Item)
		}
		parcels[other.Item].write.Keys = other.Keys
	}
	return parcels, nil
}
