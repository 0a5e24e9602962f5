package query

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// The check of a cached result asks about months of days, of which hardly any has changed. So it sends a digest
// of the writes that the result covers on its closed days, and a node that knows just those leaves them out.

// presumed is what an asker expects a node to know of the days from First up to, but not including, End.
type presumed struct {
	First  extent.Day    `cbor:"1,keyasint"`
	End    extent.Day    `cbor:"2,keyasint"`
	Digest extent.Digest `cbor:"3,keyasint"`

	writes extent.ByDay
}

// presume returns nil if there is nothing to leave out. The selection's first and last day change as it moves.
func (s *shardRead) presume(covered extent.ByDay) *presumed {
	p := &presumed{First: extent.DayOf(s.sel.MinTime) + 1, End: min(extent.DayOf(s.sel.MaxTime), s.cfg.View.History().Open)}
	if p.writes = p.days(covered).ClipTo(s.keys); len(p.writes) == 0 {
		return nil
	}
	p.Digest = p.writes.Digest()
	return p
}

func (p *presumed) days(all extent.ByDay) extent.ByDay { return all.Since(p.First).Before(p.End) }

// with returns all, with other writes on its days.
func (p *presumed) with(all, writes extent.ByDay) extent.ByDay {
	return slices.Concat(all.Before(p.First), writes, all.Since(p.End))
}

// shorten leaves out of a reply what the asker has presumed rightly.
func (p *presumed) shorten(reply *askReply) {
	if p == nil || p.days(reply.Known).Digest() != p.Digest {
		return
	}
	if reply.HoldsPresumed = len(p.days(reply.Known).Subtract(reply.Held)) == 0; reply.HoldsPresumed {
		reply.Held = p.with(reply.Held, nil)
	}
	reply.KnowsPresumed, reply.Known = true, p.with(reply.Known, nil)
}

// restore undoes shorten.
func (p *presumed) restore(reply *askReply) {
	if p != nil && reply.KnowsPresumed {
		reply.Known = p.with(reply.Known, p.writes)
	}
	if p != nil && reply.HoldsPresumed {
		reply.Held = p.with(reply.Held, p.writes)
	}
}
