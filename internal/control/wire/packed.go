package wire

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/fxamacker/cbor/v2"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// Every node that starts is sent all the records of shards and of shelves. Nearly all are
// plain: three nodes and nothing else. So both lists have an encoding of their own.

// Records is a list of shards' records.
type Records []*quorum.Record

// Shelves is a list of shelves.
type Shelves []*quorum.Shelf

// packed is such a list as it is sent.
type packed[T any] struct {
	_     struct{} `cbor:",toarray"`
	Nodes []quorum.NodeID
	// Numbers is a run of varints. For each record it has the epoch, or 0 for the next of Others; then
	// the keys; then for each of the three nodes its index in Nodes, and for a member also Since and Fence.
	// A shard's record ends with its Era.
	Numbers []byte
	Others  []*T

	index map[quorum.NodeID]uint64
}

var errBadRecords = errors.New("malformed list of records")

func (p *packed[T]) put(numbers ...uint64) {
	for _, n := range numbers {
		p.Numbers = binary.AppendUvarint(p.Numbers, n)
	}
}

func (p *packed[T]) putOther(record *T) {
	p.put(0)
	p.Others = append(p.Others, record)
}

func (p *packed[T]) putRef(ref quorum.Ref) {
	p.put(uint64(ref.Epoch), ref.Keys.First.Hi, ref.Keys.First.Lo, ref.Keys.Last.Hi, ^ref.Keys.Last.Lo)
}

func (p *packed[T]) putNode(id quorum.NodeID) {
	if p.index == nil {
		p.index = map[quorum.NodeID]uint64{}
	}
	i, ok := p.index[id]
	if !ok {
		i, p.Nodes = uint64(len(p.Nodes)), append(p.Nodes, id)
		p.index[id] = i
	}
	p.put(i)
}

// unpack decodes a list. plain makes a record from its epoch and keys, and reads the rest from c.
func unpack[T any](data []byte, plain func(ref quorum.Ref, c *fields.Cursor, node func() quorum.NodeID) *T) (list []*T, err error) {
	var p packed[T]
	if err := Decoding.Unmarshal(data, &p); err != nil {
		return nil, err
	}
	c := &fields.Cursor{Rest: p.Numbers}
	node := func() quorum.NodeID {
		if i := c.Count(math.MaxInt32); i < len(p.Nodes) {
			return p.Nodes[i]
		}
		c.Fail()
		return ""
	}
	for len(c.Rest) > 0 {
		ref := quorum.Ref{Epoch: quorum.Epoch(c.Uvarint())}
		switch {
		case ref.Epoch != 0:
			ref.Keys.First = extent.Key{Hi: c.Uvarint(), Lo: c.Uvarint()}
			ref.Keys.Last = extent.Key{Hi: c.Uvarint(), Lo: ^c.Uvarint()}
			list = append(list, plain(ref, c, node))
		case len(p.Others) > 0 && p.Others[0] != nil:
			list, p.Others = append(list, p.Others[0]), p.Others[1:]
		default:
			c.Fail()
		}
	}
	if c.Failed {
		return nil, errBadRecords
	}
	return list, nil
}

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
	var p packed[quorum.Record]
	for _, r := range records {
		if !plain(r) {
			p.putOther(r)
			continue
		}
		p.putRef(r.Ref())
		for _, m := range r.Members {
			p.putNode(m.Node)
			p.put(uint64(m.Since), m.Fence)
		}
		p.put(r.Era)
	}
	return cbor.Marshal(&p)
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (records *Records) UnmarshalCBOR(data []byte) (err error) {
	*records, err = unpack(data, func(ref quorum.Ref, c *fields.Cursor, node func() quorum.NodeID) *quorum.Record {
		r := &quorum.Record{Keys: ref.Keys, Epoch: ref.Epoch}
		for seat := range r.Members {
			r.Members[seat] = quorum.Member{Node: node(), Since: quorum.Epoch(c.Uvarint()), Fence: c.Uvarint()}
		}
		r.Era = c.Uvarint()
		return r
	})
	return err
}

// MarshalCBOR implements cbor.Marshaler.
func (shelves Shelves) MarshalCBOR() ([]byte, error) {
	var p packed[quorum.Shelf]
	for _, s := range shelves {
		if len(s.Former) > 0 || s.Unsure {
			p.putOther(s)
			continue
		}
		p.putRef(s.Ref())
		for _, id := range s.Keepers {
			p.putNode(id)
		}
	}
	return cbor.Marshal(&p)
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (shelves *Shelves) UnmarshalCBOR(data []byte) (err error) {
	*shelves, err = unpack(data, func(ref quorum.Ref, _ *fields.Cursor, node func() quorum.NodeID) *quorum.Shelf {
		return &quorum.Shelf{Keys: ref.Keys, Version: ref.Epoch, Keepers: [quorum.Replicas]quorum.NodeID{node(), node(), node()}}
	})
	return err
}

// Decoding reads control's messages and records, in which an operator's reason for a loss may be any bytes.
var Decoding, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode()

// Reasons has one for each of some nodes.
type Reasons map[quorum.NodeID]string

var sortedEncoding, _ = cbor.EncOptions{Sort: cbor.SortBytewiseLexical}.EncMode() // the options are valid

// MarshalCBOR implements cbor.Marshaler. It sorts the nodes, so that a simulated run repeats to the byte.
func (r Reasons) MarshalCBOR() ([]byte, error) {
	return sortedEncoding.Marshal(map[quorum.NodeID]string(r))
}
