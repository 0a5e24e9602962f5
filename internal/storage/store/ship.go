package store

import (
	"context"
	"errors"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/storage/store/segment"
	"github.com/corvane-telemetry/stemma/internal/sys/pace"
)

// A peer that has missed many writes is shipped their log records. That is a copy, whereas a flush costs
// microseconds for each series. It needs no replay here, either. adopt.go is the other end.

// packedAtOnce is how many records go into a parcel between two chances for requests to go first.
const packedAtOnce = 32

var errLeftLog = errors.New("the writes have left the log")

// Shippable is what the log can ship of a want.
type Shippable struct {
	// Stocks has one item for each segment.
	Stocks []segment.Stock `cbor:",omitempty"`
	// Series and Rows are those of the heads that would have to be flushed instead.
	Series, Rows int64 `cbor:",omitempty"`
}

// Manifest is how one segment's share of some wants is shipped.
type Manifest struct {
	// Number and Salt name the segment.
	Number, Salt uint64
	// Keys is where the segment has wanted writes. ReadParcel must be given the wants on just those.
	Keys extent.Ranges
	// Ends cuts the segment into parcels, each beginning where the last ends. Bytes has how much is read for each.
	Ends, Bytes []int64
	Records     uint64
}

// shippingSegments returns those that are open and whole. In a damaged one, an intact write may lack its labels.
func (s *Store) shippingSegments() (segments []*logSegment) {
	s.locked(func() {
		segments = slices.DeleteFunc(slices.Clone(s.segments), func(seg *logSegment) bool {
			return seg.stage == dormant || seg.haste == distrusted || seg.loud()
		})
	})
	return segments
}

func (s *Store) shippable(day extent.Day, want, unflushed extent.Extent) (all Shippable) {
	for _, seg := range s.shippingSegments() {
		if stock := seg.Stock(day, want); !stock.Writes.IsEmpty() {
			all.Stocks = append(all.Stocks, stock)
		}
	}
	s.locked(func() {
		for _, h := range s.dayIfAny(day).heads {
			if h.extent().Overlaps(unflushed) {
				all.Series, all.Rows = all.Series+h.SeriesCount(), all.Rows+h.Rows()
			}
		}
		for _, p := range s.dayIfAny(day).parked {
			if p.extent().Overlaps(unflushed) {
				all.Series, all.Rows = all.Series+p.rows/parkedRowsPerSeries, all.Rows+p.rows
			}
		}
	})
	return all
}

// Manifests says how to ship the logged writes that lie wholly in wants, reading about parcelBytes for each parcel.
func (s *Store) Manifests(wants extent.ByDay, parcelBytes int64) (all []Manifest) {
	for _, seg := range s.shippingSegments() {
		m := Manifest{Number: seg.Number, Salt: seg.Salt()}
		for _, w := range wants {
			for _, found := range seg.Find(w.Day, w.Extent) {
				m.Keys = m.Keys.Union(extent.Ranges{found.Keys})
			}
		}
		for _, p := range seg.AllPicks(wants.ClipTo(m.Keys)) {
			if m.Records++; len(m.Ends) == 0 || m.Bytes[len(m.Ends)-1]+p.Location.Size > parcelBytes {
				m.Ends, m.Bytes = append(m.Ends, 0), append(m.Bytes, 0)
			}
			last := len(m.Ends) - 1
			m.Ends[last], m.Bytes[last] = p.Location.End(), m.Bytes[last]+p.Location.Size
		}
		if m.Records > 0 {
			all = append(all, m)
		}
	}
	return all
}

// ShipmentBytes is how much memory the parcels that are on their way to this node may take.
func (s *Store) ShipmentBytes() int64 {
	const headShare, least = 3, 16 << 20
	return max(s.cfg.MaxHeadBytes/headShare, least)
}

// ParcelOrder asks for one parcel of a Manifest.
type ParcelOrder struct {
	Number, Salt uint64
	Wants        extent.ByDay
	From, To     int64
}

// ReadParcel packs the records of an order into the memory that buffer returns. A bad record takes its segment out of use.
func (s *Store) ReadParcel(ctx context.Context, order ParcelOrder, buffer func(size int) []byte) (*segment.Parcel, error) {
	segments := s.shippingSegments()
	at := slices.IndexFunc(segments, func(seg *logSegment) bool { return seg.Number == order.Number && seg.Salt() == order.Salt })
	if at < 0 {
		return nil, errLeftLog
	}
	seg, picks := segments[at], segments[at].Picks(order.Wants, order.From, order.To)
	var size int64
	for _, p := range picks {
		size += p.Location.Size
	}
	if len(picks) > 1 && size > s.LogReadBytes() {
		return nil, errors.New("the parcel is too large")
	}
	parcel := &segment.Parcel{Bytes: buffer(int(size))[:0], Uptime: s.rt.Uptime}
	for some := range slices.Chunk(picks, packedAtOnce) {
		parcel.Compute(func() { pace.Yield(ctx) })
		if err := seg.Pack(parcel, some); err != nil {
			if !slices.Contains(s.shippingSegments(), seg) { // it may have been closed
				return nil, errLeftLog
			}
			s.distrust(seg, err)
			return nil, err
		}
	}
	return parcel, nil
}
