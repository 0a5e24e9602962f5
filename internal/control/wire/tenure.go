package wire

import (
	"errors"
	"math"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/peer/rpc"
)

// EraFrom returns the lowest epoch of those records that a tenure gave out, or 0 if it gave out none.
func EraFrom(t Tenure, records []*quorum.Record) (from quorum.Epoch) {
	if t.ID == 0 || t.Era != t.ID {
		return 0 // an earlier release's era spans several tenures
	}
	for _, r := range records {
		if r.Era == t.Era && (from == 0 || r.Epoch < from) {
			from = r.Epoch
		}
	}
	return from
}

// BranchesOff reports whether r is in the tenure's history, and o was given out by an earlier era after that had left it.
func (t Tenure) BranchesOff(r, o *quorum.Record) bool {
	left := slices.IndexFunc(t.Past, func(p PastEra) bool { return p.Era == o.Era && o.Epoch > p.Until })
	return left >= 0 && (r.Era == t.Era || Tenure{Past: t.Past[:left]}.Inherits(r))
}

// Includes reports whether r is known to be part of the tenure's history.
func (t Tenure) Includes(r *quorum.Record) bool {
	return r.Era != ProvisionalEra && (r.Era == t.Era || t.Inherits(r))
}

// Postdates reports whether r seems to be of a later era than o. The order of Ended may be wrong, so that is only a reason to ask control.
func (t Tenure) Postdates(r, o *quorum.Record) bool {
	earlier := slices.Index(t.Ended, o.Era)
	return earlier >= 0 && (r.Era == t.ID || slices.Contains(t.Ended[:earlier], r.Era))
}

// ProvisionalEra is the era of a record that starts have changed before it was confirmed. No node follows that era, so
// the members take it only from control, which first looks at what another tenure has told them meanwhile (rule 16).
const ProvisionalEra = 0

// KeptEnded is how many earlier tenures one names.
const KeptEnded = 8

// ErrReplaced says that other control processes have taken the place of these.
var ErrReplaced = errors.New("these control processes have been replaced")

// Announce tells a control process which tenure a node follows, or has testified to.
var Announce = rpc.NewMethod[Identity, Empty]("control.announce")

// Tenure is the time in which one founding of the KV has the records. The zero Tenure is none.
type Tenure struct {
	// ID is what KV.Founding returns, unless control has ever resumed (control/replaced.go).
	ID uint64 `cbor:"1,keyasint"`
	// Rank is above that of each tenure which this one is known to follow.
	Rank uint64 `cbor:"2,keyasint"`
	// Addrs has the addresses of its processes, sorted.
	Addrs []string `cbor:"3,keyasint,omitempty"`
	// Ended has the IDs of the tenures before it, the latest first.
	Ended []uint64 `cbor:"4,keyasint,omitempty"`
	// Era is what its records name: the ID, unless an earlier release began it. The machines of another tenure may still give
	// out records, whose epochs cannot be compared with its own. So a node takes from its peers only those of the era that it follows.
	Era uint64 `cbor:"5,keyasint,omitempty"`
	// Past has the eras that led to this one, the latest first.
	Past []PastEra `cbor:"6,keyasint,omitempty"`
}

// PastEra is an era, and the last of its epochs that the next one inherited.
type PastEra struct {
	_     struct{} `cbor:",toarray"`
	Era   uint64
	Until quorum.Epoch
}

// Inherits reports whether a record of an earlier era is part of this tenure's history.
func (t Tenure) Inherits(r *quorum.Record) bool {
	return slices.ContainsFunc(t.Past, func(p PastEra) bool { return p.Era == r.Era && r.Epoch <= p.Until })
}

// SeenFrom returns t for a node that has followed o, and that t has not compared with its records.
// The two may be branches, so only as much of t's past is kept as is known to lead through o.
func (t Tenure) SeenFrom(o Tenure) Tenure {
	through := slices.IndexFunc(t.Past, func(p PastEra) bool { return p.Era == o.Era })
	if through < 0 {
		t.Past = nil
		return t
	}
	past := slices.Concat(t.Past[:through+1], o.Past)
	t.Past = past[:min(len(past), KeptEnded)]
	return t
}

// Parting returns the last epoch that two tenures are known to have in common.
func (t Tenure) Parting(o Tenure) quorum.Epoch {
	eras := func(t Tenure) []PastEra { return append([]PastEra{{Era: t.Era, Until: math.MaxInt64}}, t.Past...) }
	for _, ours := range eras(t) {
		for _, theirs := range eras(o) {
			if ours.Era == theirs.Era {
				return min(ours.Until, theirs.Until)
			}
		}
	}
	return 0
}

// Outranks reports whether a node that follows o would leave it for t.
func (t Tenure) Outranks(o Tenure) bool { return t.Rank > o.Rank || (t.Rank == o.Rank && t.ID > o.ID) }

// After returns t as the successor of o.
func (t Tenure) After(o Tenure, gap uint64) Tenure {
	t.Rank = max(t.Rank, o.Rank+gap)
	var ended []uint64
	for _, id := range slices.Concat([]uint64{o.ID}, o.Ended, t.Ended) {
		if id != 0 && id != t.ID && !slices.Contains(ended, id) && len(ended) < KeptEnded {
			ended = append(ended, id)
		}
	}
	t.Ended = ended
	return t
}

// Knows reports whether id names no tenure, this one, or one that it is known to follow.
func (t Tenure) Knows(id uint64) bool { return id == 0 || id == t.ID || slices.Contains(t.Ended, id) }

// MovedTo reports whether o has taken control to other addresses.
func (t Tenure) MovedTo(o Tenure) bool { return o.Outranks(t) && !slices.Equal(o.Addrs, t.Addrs) }

// EndedBy reports whether o began while t went on running.
func (t Tenure) EndedBy(o Tenure) bool { return o.Outranks(t) && slices.Contains(o.Ended, t.ID) }
