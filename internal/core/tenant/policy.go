package tenant

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
	"github.com/corvane-telemetry/stemma/internal/core/rows"
)

// Policy says which of one tenant's rows are hidden, and which are purged. Control commits it, and it never changes
// afterwards: a change makes a new Policy. Times are Unix milliseconds, and a line of 0 is no line.
type Policy struct {
	Name string `cbor:"1,keyasint" json:"name"`
	// Version is the epoch of its last change.
	Version quorum.Epoch `cbor:"2,keyasint" json:"version"`
	// Retention is the tenant's own, or 0. It hides the rows before Horizon.
	Retention time.Duration `cbor:"3,keyasint,omitempty" json:"retention,omitempty"`
	Horizon   int64         `cbor:"4,keyasint,omitempty" json:"horizon,omitempty"`
	// Waiting has the horizons that have not stood long enough to become the floor, lowest first.
	Waiting []Wait `cbor:"5,keyasint,omitempty" json:"waiting,omitempty"`
	// Floor is the time before which nothing brings rows back. It never falls.
	Floor int64 `cbor:"6,keyasint,omitempty" json:"floor,omitempty"`
	// Purged is the time before which nodes erase rows. It follows Floor once
	// so many nodes have stored that, that a rebuilt control would hear of it.
	Purged   int64     `cbor:"7,keyasint,omitempty" json:"purged,omitempty"`
	Deletion *Deletion `cbor:"8,keyasint,omitempty" json:"deletion,omitempty"`
	// By is what Commanded returns, once the table has an Ancestry.
	By Stamp `cbor:"9,keyasint,omitzero" json:"by,omitzero"`
	// Unconfirmed is set while an operator has yet to say whether the policy hides more. None of the tenant's rows is purged meanwhile.
	Unconfirmed *Unconfirmed `cbor:"10,keyasint,omitempty" json:"unconfirmed,omitempty"`
	// AnnexFloor and AnnexPurged are Floor and Purged for the tenant's annex. Only a deletion raises them.
	AnnexFloor  int64 `cbor:"30,keyasint,omitempty" json:"annex_floor,omitempty"`
	AnnexPurged int64 `cbor:"31,keyasint,omitempty" json:"annex_purged,omitempty"`
	// Undone is the Version that the policy had before its deletion was last undone. It tells a node that has missed both commands.
	Undone quorum.Epoch `cbor:"40,keyasint,omitempty" json:"undone,omitempty"`
	// Reopenings begins with some earlier Floor, and then has each one at which a deletion for good has ended since.
	// A policy that release 0.7.0 or earlier has stored has none.
	Reopenings []int64 `cbor:"32,keyasint,omitempty" json:"reopenings,omitempty"`
	// Series needs cluster version 8. UndoneSeries has the last few that were undone, so that the command can be repeated.
	Series       SeriesDeletions `cbor:"50,keyasint,omitempty" json:"series,omitempty"`
	UndoneSeries []DeletionID    `cbor:"51,keyasint,omitempty" json:"undone_series,omitempty"`
	// Undoing has those whose undo a rebuilt control could still forget. They hide nothing, but new rows go on being exempt from them.
	Undoing SeriesDeletions `cbor:"52,keyasint,omitempty" json:"undoing,omitempty"`
}

// Wait says that the rows before Line have been hidden since control's count of confirmed time stood at Since.
type Wait struct {
	_     struct{}      `cbor:",toarray"`
	Line  int64         `json:"line"`
	Since time.Duration `json:"since"`
}

// Deletion hides all of a tenant's rows, and refuses its writes.
type Deletion struct {
	Stage  Stage  `cbor:"1,keyasint" json:"stage"`
	Reason string `cbor:"2,keyasint" json:"reason"`
	// At is when it was asked for, and is only shown. Since is as in a Wait.
	At    int64         `cbor:"3,keyasint" json:"at"`
	Since time.Duration `cbor:"4,keyasint" json:"since"`
}

// Stage is how far a Deletion has come. The numbers are stored.
type Stage uint8

const (
	// InGrace can still be undone.
	InGrace Stage = iota + 1
	// Final has outlasted its grace, and raised the floor.
	Final
	// Hurried is Final without the grace. Nodes clear their logs too.
	Hurried
)

// From returns the earliest time at which the policy lets rows be read and written.
func (r *Policy) From() int64 {
	if r.Deletion != nil {
		return math.MaxInt64
	}
	return lineOrNone(max(r.Horizon, r.Floor))
}

// KeptFrom returns the earliest time at which no node may have erased a row.
func (r *Policy) KeptFrom() int64 { return lineOrNone(r.Floor) }

func lineOrNone(line int64) int64 {
	if line == 0 {
		return math.MinInt64
	}
	return line
}

// DeletedForGood reports whether the tenant is deleted, and that cannot be undone.
func (r *Policy) DeletedForGood() bool { return r.Deletion != nil && r.Deletion.Stage != InGrace }

// Clone returns a copy that can be changed.
func (r *Policy) Clone() *Policy {
	c := *r
	c.Waiting, c.Series = slices.Clone(r.Waiting), slices.Clone(r.Series)
	if r.Deletion != nil {
		c.Deletion = new(*r.Deletion)
	}
	return &c
}

// HorizonAt returns the horizon that the retention asks for at a time.
func (r *Policy) HorizonAt(now int64) int64 {
	if r.Retention == 0 {
		return 0
	}
	return max(extent.DayOf(now-r.Retention.Milliseconds()).Start(), 0)
}

// MoveHorizon sets the horizon. Rows that it hides begin their wait, and those that it shows again end theirs.
func (r *Policy) MoveHorizon(line int64, waited time.Duration) {
	if line > max(r.Horizon, r.Floor) {
		r.Waiting = append(r.Waiting, Wait{Line: line, Since: waited})
	}
	if i := slices.IndexFunc(r.Waiting, func(w Wait) bool { return w.Line >= line }); i >= 0 {
		r.Waiting = r.Waiting[:i+1]
		r.Waiting[i].Line = line
	}
	r.Horizon = line
	r.RaiseFloor(0)
}

// RaiseFloor gives up for good the rows before a line.
func (r *Policy) RaiseFloor(line int64) {
	r.Floor = max(r.Floor, line)
	r.Waiting = slices.DeleteFunc(r.Waiting, func(w Wait) bool { return w.Line <= r.Floor })
}

// keptReopenings is how many a policy remembers.
const keptReopenings = 16

// GiveUp raises the floor for a deletion.
func (r *Policy) GiveUp(line int64) {
	if len(r.Reopenings) == 0 {
		r.Reopenings = []int64{r.Floor}
	}
	r.RaiseFloor(line)
}

// Reopen lets the tenant take rows from its floor on.
func (r *Policy) Reopen() {
	all := slices.Compact(append(slices.Clone(r.Reopenings), r.Floor))
	r.Deletion, r.Reopenings = nil, all[max(len(all)-keptReopenings, 0):]
}

// HiddenSince returns the line before which the retention has hidden rows ever since a count of confirmed time.
func (r *Policy) HiddenSince(waited time.Duration) (line int64) {
	for _, w := range r.Waiting {
		if w.Since <= waited {
			line = w.Line
		}
	}
	return line
}

// WaitAgain has all that is hidden begin its wait anew.
func (r *Policy) WaitAgain(waited time.Duration) {
	for i := range r.Waiting {
		r.Waiting[i].Since = waited
	}
	if r.Deletion != nil {
		r.Deletion.Since = waited
	}
	for i, d := range r.Series {
		if d.Since != Endless {
			r.Series[i].Since = waited
		}
	}
}

// annex returns the policy of the tenant's annex, which follows its deletions and not its retention.
func (r *Policy) annex() *Policy {
	annex := &Policy{Name: rows.AnnexOf(r.Name), Version: r.Version, By: r.By, Floor: r.AnnexFloor, Purged: r.AnnexPurged, Deletion: r.Deletion}
	if r.Unconfirmed != nil {
		annex.AddUnconfirmed(Unconfirmed{Deletion: r.Unconfirmed.Deletion})
	}
	return annex
}

// GiveUpAnnex gives up for good all that the annex can have by now. Its rows are dated by extent.LastingTime, or
// by its floor if that is later, so the floor rises even if the last deletion was within the minute.
func (r *Policy) GiveUpAnnex() { r.AnnexFloor = max(r.AnnexFloor, extent.LastingTime(r.Floor)) + 1 }

// HeldBackByDeletion reports whether the tenant was purged and reopened, and that is what keeps its earlier rows out.
func (r *Policy) HeldBackByDeletion() bool {
	return r.Deletion == nil && r.From() == r.Floor && r.AnnexFloor > extent.LastingTime(r.Floor)
}

// WithAnnexes yields each policy, and after it that of its tenant's annex if that hides anything.
func (rs Policies) WithAnnexes() iter.Seq[*Policy] {
	return func(yield func(*Policy) bool) {
		for _, r := range rs.List {
			if !yield(r) || (r.AnnexFloor != 0 || r.Deletion != nil) && !yield(r.annex()) {
				return
			}
		}
	}
}
