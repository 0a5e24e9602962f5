package ingest

import (
	"encoding/binary"
	"math"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/tenant"
	"github.com/corvane-telemetry/stemma/internal/sys/fields"
)

// The usual shipment and receipt have an rpc.Compact form. docs/formats/messages.md has the bytes.

// IsUsual implements rpc.Compact.
func (s *shipment) IsUsual() bool {
	return !s.Gap && len(s.Reshaped) == 0 && s.Tenants != nil && s.Tenants.Base == 0 && len(s.Tenants.List) == 0
}

// AppendCompact implements rpc.Compact.
func (s *shipment) AppendCompact(b []byte) []byte {
	b = fields.AppendSized(binary.LittleEndian.AppendUint64(b, s.Session), s.Line)
	b = binary.AppendUvarint(binary.AppendVarint(b, s.Lines.Time), s.Lines.Moves)
	b = binary.AppendVarint(binary.AppendVarint(b, int64(s.Lines.Horizon)), int64(s.Lines.PurgeLine))
	b = fields.AppendCount(appendMark(b, s.Tenants), len(s.Records))
	for _, record := range s.Records {
		b = fields.AppendSized(b, record)
	}
	b = fields.AppendCount(b, len(s.Items))
	for _, it := range s.Items {
		b = binary.AppendVarint(fields.AppendCount(b, it.Record), int64(it.Day))
		b = binary.AppendUvarint(binary.LittleEndian.AppendUint64(b, uint64(it.Stream)), uint64(it.Seq))
		b = fields.AppendCount(b, it.Size)
	}
	return b
}

// ReadCompact implements rpc.Compact.
func (s *shipment) ReadCompact(c *fields.Cursor) {
	s.Session, s.Line = c.Uint64(), string(c.Sized())
	s.Lines.Time, s.Lines.Moves, s.Lines.Horizon, s.Lines.PurgeLine = c.Varint(), c.Uvarint(), extent.Day(c.Varint()), extent.Day(c.Varint())
	s.Tenants = readMark(c)
	for n := c.Items(); n > 0 && !c.Failed; n-- {
		s.Records = append(s.Records, c.Sized())
	}
	for n := c.Items(); n > 0 && !c.Failed; n-- {
		s.Items = append(s.Items, item{
			Record: c.Count(math.MaxInt), Day: extent.Day(c.Varint()),
			Stream: extent.StreamID(c.Uint64()), Seq: uint32(c.Count(math.MaxUint32)), Size: c.Count(math.MaxInt),
		})
	}
}

func appendMark(b []byte, mark *tenant.Policies) []byte {
	stamp := func(s tenant.Stamp) { b = binary.AppendUvarint(binary.AppendUvarint(b, s.Tenure), uint64(s.Version)) }
	h := &mark.Ancestry
	for _, s := range [...]tenant.Stamp{mark.Stamp(), h.Settled, h.Firm, h.Withdrawn} {
		stamp(s)
	}
	b = fields.AppendCount(b, len(h.Stamps))
	for _, s := range h.Stamps {
		stamp(s)
	}
	return b
}

func readMark(c *fields.Cursor) *tenant.Policies {
	stamp := func() tenant.Stamp { return tenant.Stamp{Tenure: c.Uvarint(), Version: quorum.Epoch(c.Uvarint())} }
	own := stamp()
	h := tenant.Ancestry{Writer: own.Tenure, Settled: stamp(), Firm: stamp(), Withdrawn: stamp()}
	for n := c.Items(); n > 0 && !c.Failed; n-- {
		h.Stamps = append(h.Stamps, stamp())
	}
	return &tenant.Policies{Version: own.Version, Ancestry: h}
}

// IsUsual implements rpc.Compact.
func (r *receipt) IsUsual() bool { return len(r.Failures) == 0 && r.Tenants == nil }

// AppendCompact implements rpc.Compact.
func (r *receipt) AppendCompact(b []byte) []byte {
	if r.Crowded {
		return append(b, 1)
	}
	return append(b, 0)
}

// ReadCompact implements rpc.Compact.
func (r *receipt) ReadCompact(c *fields.Cursor) { r.Crowded = c.Byte() != 0 }
