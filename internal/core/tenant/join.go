package tenant

import (
	"cmp"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Where two branches of the policies disagree and nothing shows which an operator meant, the policy keeps
// the rows, and what the other branch would hide is left Unconfirmed. Queries over those rows are refused.

// Unstamped takes the place of a policy's last command, from a join until control stamps the result. No table has it.
var Unstamped = Stamp{Version: math.MaxInt64}

// Unconfirmed is what a policy would hide besides, if an operator confirmed it.
type Unconfirmed struct {
	Deletion *Deletion `cbor:"1,keyasint,omitempty" json:"deletion,omitempty"`
	// Retention is shorter than the policy's, or 0. It would hide the rows before Horizon.
	Retention time.Duration `cbor:"2,keyasint,omitempty" json:"retention,omitempty"`
	Horizon   int64         `cbor:"3,keyasint,omitempty" json:"horizon,omitempty"`
	// Floor is above the policy's, or 0. The rival that raised it may be purging on nodes that still follow it.
	Floor int64 `cbor:"4,keyasint,omitempty" json:"floor,omitempty"`
	// Series has the deletions that the policy lacks, or has at an earlier stage. None is Purged.
	Series SeriesDeletions `cbor:"5,keyasint,omitempty" json:"series,omitempty"`
}

// SureFrom returns the earliest time at which rows can be read and written whether or not the policy is confirmed.
func (r *Policy) SureFrom() int64 {
	if c := r.Unconfirmed; c != nil {
		return max(r.From(), (&Policy{Deletion: c.Deletion, Horizon: c.Horizon, Floor: c.Floor}).From())
	}
	return r.From()
}

// Commanded names the table in which an operator last changed the policy.
func (r *Policy) Commanded() Stamp {
	if r.By == (Stamp{}) {
		return Stamp{Version: r.Version}
	}
	return r.By
}

// Unconfirmed returns the names of the tenants whose policies are unconfirmed.
func (rs Policies) Unconfirmed() (names []string) {
	for _, r := range rs.List {
		if r.Unconfirmed != nil {
			names = append(names, r.Name)
		}
	}
	return names
}

// Join returns a table that descends from all the given ones. It has each tenant's last
// command, on whichever branch that was given, unless the branch was overruled.
func Join(tables ...Policies) (joined Policies) {
	var stamps []Stamp
	var version quorum.Epoch
	for i, t := range tables {
		stamps, version = latestStamps(stamps, t.stamps()), max(version, t.Version)
		outdates := func(o Policies) bool { return o.Covers(t) && !t.Covers(o) }
		switch {
		case slices.ContainsFunc(tables[i+1:], outdates), joined.Covers(t):
		case t.Covers(joined):
			joined = t
		default:
			joined = joined.joinBranch(t, true)
		}
	}
	if slices.ContainsFunc(tables, func(t Policies) bool { return t.Ancestry.Firm == joined.Ancestry.Withdrawn }) {
		joined.Ancestry.Withdrawn = Stamp{}
	}
	joined.Version, joined.Ancestry.Stamps, joined.Ancestry.Writer = version, stamps, 0
	return joined
}

// Disputed returns the join of tables that have no Ancestry. Their versions do not show which commands succeeded,
// so where they differ the policy keeps the rows, and what any of them would hide is unconfirmed.
// The purges of a table hold only if they are trusted, and no rebuild has overruled it.
func (rs Policies) Disputed(tables []Policies, trusted bool) Policies {
	for _, t := range tables {
		if t.Version == 0 {
			continue
		}
		var changed []*Policy
		for _, r := range rs.With(rs.Version, t.List).List {
			if ours, theirs := rs.Of(r.Name), t.Of(r.Name); !reflect.DeepEqual(ours, theirs) {
				changed = append(changed, ours.lesser(theirs, trusted && t.Version >= rs.Base).leavingUnconfirmed(ours, theirs))
			}
		}
		rs = rs.With(rs.Version, changed)
	}
	return rs
}

// WithdrawUnseenPurges returns control's own table as it goes into a rebuild with those of the nodes. A purge that none of those has is
// withdrawn if there is another branch: it may rest on reports from nodes which have since left, and seen the deletion undone.
func (rs Policies) WithdrawUnseenPurges(witnesses []Policies) Policies {
	if !slices.ContainsFunc(witnesses, func(w Policies) bool { return !rs.Covers(w) }) {
		return rs
	}
	var changed []*Policy
	for _, own := range rs.List {
		var purged, annexPurged int64
		var all []*Policy
		for _, w := range witnesses {
			theirs := w.Of(own.Name)
			purged, annexPurged, all = max(purged, theirs.Purged), max(annexPurged, theirs.AnnexPurged), append(all, theirs)
		}
		if series, withdrawn := own.Series.unwitnessed(all); withdrawn || own.Purged > purged {
			r := own.Clone()
			r.Purged, r.AnnexPurged, r.Series = min(own.Purged, purged), min(own.AnnexPurged, annexPurged), series
			changed = append(changed, r)
		}
	}
	if len(changed) > 0 {
		rs.Ancestry.Withdrawn, rs.Ancestry.Firm = rs.Ancestry.Firm, Unstamped
	}
	return rs.With(rs.Version, changed)
}

// ChangesToKeepRows returns the policies that change if the word of another table is enough to keep rows, but not to hide any.
func (rs Policies) ChangesToKeepRows(o Policies) []*Policy {
	if rs.Covers(o) {
		return nil
	}
	return slices.DeleteFunc(rs.joinBranch(o, false).List, func(r *Policy) bool { return r.By != Unstamped })
}

// joinBranch joins two tables policy by policy.
func (rs Policies) joinBranch(o Policies, trusted bool) Policies {
	var changed []*Policy
	for _, theirs := range o.List {
		ours := rs.Of(theirs.Name)
		weKnow, theyKnow := rs.Has(theirs.Commanded()), o.Has(ours.Commanded())
		switch {
		case ours.Commanded() == theirs.Commanded() && ours.By != Unstamped:
			if trusted && !ours.givesUp(theirs) {
				further := theirs.Clone()
				further.RaiseFloor(ours.Floor)
				further.Purged, further.Series = max(theirs.Purged, ours.Purged), theirs.Series.withAll(GivenUp, ours.Series)
				changed = append(changed, further)
			}
		case weKnow && !theyKnow && (ours.givesUp(theirs) || !trusted):
		case theyKnow && !weKnow && !trusted:
			changed = append(changed, ours.WithUnconfirmed(theirs))
		case theyKnow && !weKnow && theirs.givesUp(ours):
			changed = append(changed, theirs)
		default:
			changed = append(changed, ours.lesser(theirs, trusted).leavingUnconfirmed(ours, theirs))
		}
	}
	joined := rs.With(max(rs.Version, o.Version), changed)
	h := &joined.Ancestry
	if h.Stamps = latestStamps(rs.stamps(), o.stamps()); !rs.Has(o.Ancestry.Settled) {
		h.Settled = o.Ancestry.Settled
	}
	h.Withdrawn = cmp.Or(h.Withdrawn, o.Ancestry.Withdrawn)
	if !rs.Has(o.Ancestry.Firm) {
		if h.Firm = o.Ancestry.Firm; !o.Has(rs.Ancestry.Firm) {
			h.Firm = Unstamped // there is room for only one
		}
	}
	return joined
}

// givesUp reports whether the policy has given up, and purged, all the rows that o has.
func (r *Policy) givesUp(o *Policy) bool {
	return r.Floor >= o.Floor && r.Purged >= o.Purged && r.AnnexFloor >= o.AnnexFloor && r.AnnexPurged >= o.AnnexPurged && r.givesUpSeries(o)
}

// WithUnconfirmed returns the policy after a later one that is believed where it keeps rows. What more it hides is unconfirmed.
func (r *Policy) WithUnconfirmed(later *Policy) *Policy {
	return r.lesser(later, false).leavingUnconfirmed(later)
}

// Suspended returns the policy with all that it hides unconfirmed, but for the rows that are purged.
func (r *Policy) Suspended() *Policy { return r.lesser(&Policy{}, false).leavingUnconfirmed(r) }

// lesser returns a policy that hides only what both hide, and what is purged. The purges of o count only if it is trusted.
func (r *Policy) lesser(o *Policy, trusted bool) *Policy {
	purging := r
	if trusted {
		purging = o
	}
	purged, annexPurged := max(r.Purged, purging.Purged), max(r.AnnexPurged, purging.AnnexPurged)
	l := &Policy{
		Name: r.Name, Version: max(r.Version, o.Version), By: Unstamped,
		Floor: max(min(r.Floor, o.Floor), purged), Purged: purged,
		AnnexFloor: max(min(r.AnnexFloor, o.AnnexFloor), annexPurged), AnnexPurged: annexPurged,
		Series: lesserSeries(r.Series, o.Series, r.Series, purging.Series), UndoneSeries: r.UndoneSeries,
		Undoing: r.Undoing.withAll(Hidden, o.Undoing),
	}
	for _, id := range o.UndoneSeries {
		l.noteUndone(id)
	}
	if r.Retention != 0 && o.Retention != 0 {
		l.Retention = max(r.Retention, o.Retention)
		l.MoveHorizon(min(r.Horizon, o.Horizon), 0)
	}
	if r.Deletion == nil || o.Deletion == nil {
		return l
	}
	l.Deletion = &Deletion{Stage: InGrace, Reason: r.Deletion.Reason, At: r.Deletion.At}
	for _, side := range []*Policy{r, o} {
		if side.DeletedForGood() && side.Floor <= l.Floor {
			l.Deletion = new(*side.Deletion)
		}
	}
	return l
}

// leavingUnconfirmed leaves unconfirmed in the policy whatever more the others hide, or would hide.
func (r *Policy) leavingUnconfirmed(others ...*Policy) *Policy {
	for _, o := range others {
		r.AddUnconfirmed(Unconfirmed{o.Deletion, o.Retention, o.Horizon, o.Floor, o.Series})
		if o.Unconfirmed != nil {
			r.AddUnconfirmed(*o.Unconfirmed)
		}
	}
	return r
}

// AddUnconfirmed leaves unconfirmed whatever c hides beyond the policy.
func (r *Policy) AddUnconfirmed(c Unconfirmed) {
	var own Unconfirmed
	if r.Unconfirmed != nil {
		own = *r.Unconfirmed
	}
	if c.Deletion.exceeds(r.Deletion) && c.Deletion.exceeds(own.Deletion) {
		own.Deletion = c.Deletion
	}
	if c.Floor > r.Floor {
		own.Floor = max(own.Floor, c.Floor)
	}
	shorter := func(than time.Duration) bool { return c.Retention != 0 && (than == 0 || c.Retention < than) }
	if shorter(r.Retention) && shorter(own.Retention) {
		own.Retention, own.Horizon = c.Retention, c.Horizon
	}
	for _, d := range c.Series {
		if d.Stage = min(d.Stage, GivenUp); d.Stage > r.Series.Find(d.ID).Stage {
			own.Series = own.Series.With(d)
		}
	}
	if own.Deletion != nil || own.Retention != 0 || own.Floor != 0 || len(own.Series) > 0 {
		r.Unconfirmed = &own
	}
}

// exceeds reports whether d goes further than o. Either may be nil.
func (d *Deletion) exceeds(o *Deletion) bool {
	return d != nil && (o == nil || (o.Stage == InGrace && d.Stage != InGrace))
}

// Confirm makes what is unconfirmed part of the policy. What that hides begins its wait, but for the rows below its floor.
func (r *Policy) Confirm(waited time.Duration) {
	c := r.Unconfirmed
	if c == nil {
		return
	}
	r.Unconfirmed = nil
	r.RaiseFloor(c.Floor)
	for _, d := range c.Series {
		d.Since = waited
		r.Series = r.Series.With(d)
	}
	if c.Retention != 0 {
		r.Retention = c.Retention
		r.MoveHorizon(c.Horizon, waited)
	}
	if c.Deletion != nil {
		r.Deletion = new(*c.Deletion)
		if r.Deletion.Since = waited; r.DeletedForGood() {
			r.GiveUpAnnex()
		}
	}
}
