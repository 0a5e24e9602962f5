package wire

import (
	"github.com/fxamacker/cbor/v2"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// Routes is Records in a form that also packs the records of moves and stand-ins. When a zone goes or
// returns, every record is one of those, and every node reads it.
//
// After its keys each record has a shape. Its three members follow, each with its For if it has one.
// Then come its Era, its Move if it has one, and its former holders.
type Routes []*quorum.Record

// The bits of a shape. The first two are for each seat, and the number of former holders lies above all.
const (
	standsIn = 1 << (quorum.Replicas * iota)
	partial
	moving
	oneFormer = 2 * moving
)

// shapeOf returns the shape of a record, if that describes it.
func shapeOf(r *quorum.Record) (shape uint64, ok bool) {
	for seat, m := range r.Members {
		if m != (quorum.Member{Node: m.Node, Since: m.Since, Fence: m.Fence, For: m.For, Partial: m.Partial}) {
			return 0, false
		}
		if m.For != "" {
			shape |= standsIn << seat
		}
		if m.Partial {
			shape |= partial << seat
		}
	}
	if r.Move != nil {
		shape |= moving
	}
	return shape + oneFormer*uint64(len(r.Former)), r.Epoch != 0 && len(r.Doubts)+len(r.Losses) == 0
}

// MarshalCBOR implements cbor.Marshaler.
func (routes Routes) MarshalCBOR() ([]byte, error) {
	var p packed[quorum.Record]
	for _, r := range routes {
		shape, ok := shapeOf(r)
		if !ok {
			p.putOther(r)
			continue
		}
		p.putRef(r.Ref())
		p.put(shape)
		for _, m := range r.Members {
			p.putNode(m.Node)
			if p.put(uint64(m.Since), m.Fence); m.For != "" {
				p.putNode(m.For)
			}
		}
		if p.put(r.Era); r.Move != nil {
			p.putNode(r.Move.Leaving)
			p.putNode(r.Move.Joining)
			p.putNode(r.Move.For)
		}
		for _, id := range r.Former {
			p.putNode(id)
		}
	}
	return cbor.Marshal(&p)
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (routes *Routes) UnmarshalCBOR(data []byte) (err error) {
	*routes, err = unpack(data, func(ref quorum.Ref, c *fields.Cursor, node func() quorum.NodeID) *quorum.Record {
		r, shape := &quorum.Record{Keys: ref.Keys, Epoch: ref.Epoch}, c.Uvarint()
		for seat := range r.Members {
			r.Members[seat] = quorum.Member{Node: node(), Since: quorum.Epoch(c.Uvarint()), Fence: c.Uvarint(), Partial: shape&(partial<<seat) != 0}
			if shape&(standsIn<<seat) != 0 {
				r.Members[seat].For = node()
			}
		}
		if r.Era = c.Uvarint(); shape&moving != 0 {
			r.Move = &quorum.Move{Leaving: node(), Joining: node(), For: node()}
		}
		for left := shape / oneFormer; left > 0 && !c.Failed; left-- {
			r.Former = append(r.Former, node())
		}
		return r
	})
	return err
}
