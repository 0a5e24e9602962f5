package fetch

import (
	"context"
	"encoding"
	"encoding/binary"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/lineage"
	"github.com/corvane-telemetry/stemma/internal/storage/store"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// A heal of many small parts spent more on the CBOR of their offers than on writing them.
// So offers travel packed. docs/formats/messages.md has the bytes.

// packer walks the fields of offers, and either appends each to out or reads it from in.
type packer struct {
	out []byte
	in  *fields.Cursor
}

func packOffers(out []byte, offers []store.Offer) []byte {
	p := packer{out: out}
	list(&p, &offers, (*packer).offer)
	return p.out
}

func unpackOffers(packed []byte) (offers []store.Offer, err error) {
	p := packer{in: &fields.Cursor{Rest: packed}}
	if list(&p, &offers, (*packer).offer); !p.in.Done() {
		return nil, errors.New("malformed offers")
	}
	return offers, nil
}

// offeredParts yields the parts of all offers, numbered in turn.
func offeredParts(offers []store.Offer) iter.Seq2[int, *store.OfferedPart] {
	return func(yield func(int, *store.OfferedPart) bool) {
		var n int
		for i := range offers {
			for j := range offers[i].Parts {
				if n++; !yield(n-1, &offers[i].Parts[j]) {
					return
				}
			}
		}
	}
}

func packExact(offers []store.Offer) (bits []byte) {
	for i, p := range offeredParts(offers) {
		if p.Exact {
			bits = append(bits, make([]byte, i/8+1-len(bits))...)
			bits[i/8] |= 1 << (i % 8)
		}
	}
	return bits
}

func unpackExact(bits []byte, offers []store.Offer) {
	for i, p := range offeredParts(offers) {
		p.Exact = i/8 < len(bits) && bits[i/8]>>(i%8)&1 == 1
	}
}

func (p *packer) offer(o *store.Offer) {
	list(p, &o.Parts, (*packer).part)
	list(p, &o.Chain, (*packer).claim)
	sized(p, &o.Times)
	p.flag(&o.Trusted)
	sized(p, &o.Logged)
	number(p, &o.LoggedRows)
	number(p, &o.LoggedBytes)
	sized(p, &o.Unflushed)
	list(p, &o.Pieces, func(p *packer, keys *extent.Range) { sized(p, keys) })
	number(p, &o.PiecesRows)
	p.flag(&o.Flushing)
}

func (p *packer) part(o *store.OfferedPart) {
	info := &o.Info
	p.id(&info.ID)
	number(p, &info.Day)
	sized(p, &info.Keys)
	sized(p, &info.Extent)
	for _, n := range [...]*int64{&info.MinTime, &info.MaxTime, &info.Rows, &info.Series, &info.Size} {
		number(p, n)
	}
	list(p, &o.Tenants, (*packer).text)
	sized(p, &o.Blocks)
	p.flag(&o.Whole)
	sifted := o.Sieve != nil
	if p.flag(&sifted); !sifted {
		return
	} else if p.in != nil {
		o.Sieve = new(store.Sieve)
	}
	p.id(&o.Sieve.Part)
	sized(p, &o.Sieve.Keys)
	list(p, &o.Sieve.Periods, func(p *packer, period *extent.Period) {
		number(p, &period.MinTime)
		number(p, &period.MaxTime)
	})
}

func (p *packer) claim(c *lineage.Claim) {
	number(p, &c.Kind)
	sized(p, &c.Roots)
	list(p, &c.Inputs, (*packer).id)
	list(p, &c.Outputs, func(p *packer, out *lineage.Output) {
		p.id(&out.Part)
		sized(p, &out.Keys)
	})
	p.text(&c.Node)
	number(p, &c.At)
}

func (p *packer) id(id *lineage.PartID) {
	if p.in != nil {
		*id = lineage.PartID(p.in.Uint64())
	} else {
		p.out = binary.LittleEndian.AppendUint64(p.out, uint64(*id))
	}
}

func (p *packer) text(s *string) {
	if p.in != nil {
		*s = string(p.in.Sized())
	} else {
		p.out = fields.AppendSized(p.out, *s)
	}
}

func (p *packer) flag(is *bool) {
	switch {
	case p.in != nil:
		*is = p.in.Count(1) == 1
	case *is:
		p.out = append(p.out, 1)
	default:
		p.out = append(p.out, 0)
	}
}

func number[T ~int64 | ~int32 | ~uint8](p *packer, n *T) {
	if p.in != nil {
		*n = T(p.in.Varint())
	} else {
		p.out = binary.AppendVarint(p.out, int64(*n))
	}
}

func list[S ~[]T, T any](p *packer, items *S, each func(*packer, *T)) {
	if p.in == nil {
		p.out = fields.AppendCount(p.out, len(*items))
		for i := range *items {
			each(p, &(*items)[i])
		}
		return
	}
	const trustedItems = 256 // a count alone reserves no more
	n := p.in.Items()
	*items = slices.Grow(S(nil), min(n, trustedItems))
	for i := 0; i < n && !p.in.Failed; i++ {
		var item T
		*items = append(*items, item)
		each(p, &(*items)[i])
	}
}

// sized walks a value that has an encoding of its own, after four bytes of length.
func sized(p *packer, value interface {
	encoding.BinaryUnmarshaler
	Append([]byte) []byte
},
) {
	const lengthBytes = 4
	if p.in == nil {
		start := len(p.out) + lengthBytes
		p.out = value.Append(binary.LittleEndian.AppendUint32(p.out, 0))
		binary.LittleEndian.PutUint32(p.out[start-lengthBytes:], uint32(len(p.out)-start))
	} else if length := p.in.Take(lengthBytes); p.in.Failed || value.UnmarshalBinary(p.in.Take(int(binary.LittleEndian.Uint32(length)))) != nil {
		p.in.Fail()
	}
}

// AwaitOffers waits at most offersWait, and looks every offersPoll, which is well within minRetry.
const offersWait, offersPoll = 100 * time.Millisecond, 2 * time.Millisecond

// AwaitOffers waits briefly while writes on keys, other than those to ignore, are Arriving only in that holders
// have been asked for them. A node that has lost rows asks again and again, even if nobody has them.
func (f *Fetcher) AwaitOffers(ctx context.Context, keys extent.Range, ignore extent.ByDay) {
	for end := f.rt.Uptime() + offersWait; f.rt.Uptime() < end && f.unoffered(keys, ignore); {
		if !sched.Sleep(ctx, f.rt, offersPoll) {
			return
		}
	}
}

func (f *Fetcher) unoffered(keys extent.Range, ignore extent.ByDay) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.ContainsFunc(f.queue.cycles, func(c *cycle) bool {
		asking, idle := c.ends == 0, c.underWay == 0 && len(c.jobs) == 0
		return (asking || idle) && !ignore.On(c.want.Day).Contains(c.want.Extent.Clip(keys))
	})
}
