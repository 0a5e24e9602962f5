package control

import (
	"encoding/binary"
	"errors"

	"github.com/fxamacker/cbor/v2"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Records is a list of records with an encoding of its own. Every node that starts
// is sent all of them, and nearly all are plain: three members and nothing else.
type Records []*quorum.Record

// packedRecords is Records as it is sent.
type packedRecords struct {
	_     struct{} `cbor:",toarray"`
	Nodes []quorum.NodeID
	// Numbers is a run of varints. For each record it has the epoch, or 0 for the
	// next of Others; then the keys; then each member's index in Nodes, Since and Fence.
	Numbers []byte
	Others  []*quorum.Record
}

var errBadRecords = errors.New("malformed list of records")

func plain(r *quorum.Record) bool {
	for _, m := range r.Members {
		if m != (quorum.Member{Node: m.Node, Since: m.Since, Fence: m.Fence}) {
			return false
		}
	}
	return r.Epoch != 0 && r.Move == nil && len(r.Former)+len(r.Doubts)+len(r.Losses) == 0
}

// MarshalCBOR implements cbor.Marshaler.
func (records Records) MarshalCBOR() ([]byte, error) {
	var packed packedRecords
	put := func(numbers ...uint64) {
		for _, n := range numbers {
			packed.Numbers = binary.AppendUvarint(packed.Numbers, n)
		}
	}
	index := map[quorum.NodeID]uint64{}
	for _, r := range records {
		if !plain(r) {
			put(0)
			packed.Others = append(packed.Others, r)
			continue
		}
		put(uint64(r.Epoch), r.Keys.First.Hi, r.Keys.First.Lo, r.Keys.Last.Hi, ^r.Keys.Last.Lo)
		for _, m := range r.Members {
			i, ok := index[m.Node]
			if !ok {
				i, packed.Nodes = uint64(len(packed.Nodes)), append(packed.Nodes, m.Node)
				index[m.Node] = i
			}
			put(i, uint64(m.Since), m.Fence)
		}
	}
	return cbor.Marshal(&packed)
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (records *Records) UnmarshalCBOR(data []byte) error {
	var packed packedRecords
	if err := decoding.Unmarshal(data, &packed); err != nil {
		return err
	}
	whole := true
	next := func() uint64 {
		n, size := binary.Uvarint(packed.Numbers)
		whole, packed.Numbers = whole && size > 0, packed.Numbers[max(size, 0):]
		return n
	}
	for *records = nil; len(packed.Numbers) > 0; {
		epoch := next()
		if epoch == 0 {
			if !whole || len(packed.Others) == 0 || packed.Others[0] == nil {
				return errBadRecords
			}
			*records, packed.Others = append(*records, packed.Others[0]), packed.Others[1:]
			continue
		}
		r := &quorum.Record{Epoch: quorum.Epoch(epoch)}
		r.Keys = extent.Range{First: extent.Key{Hi: next(), Lo: next()}, Last: extent.Key{Hi: next(), Lo: ^next()}}
		for seat := range r.Members {
			i, since, fence := next(), next(), next()
			if !whole || i >= uint64(len(packed.Nodes)) {
				return errBadRecords
			}
			r.Members[seat] = quorum.Member{Node: packed.Nodes[i], Since: quorum.Epoch(since), Fence: fence}
		}
		*records = append(*records, r)
	}
	return nil
}
