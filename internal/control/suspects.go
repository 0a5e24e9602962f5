package control

import (
	"errors"
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// An old copy of control's data proves a disk that is as old. A rebuild has to take that proof back (rule 15).

// suspects returns the nodes that may be running on such a proof.
func (ts testimonies) suspects(s *state, v verdict) (ids []quorum.NodeID) {
	witnesses, ahead := ts.witnesses(), []*Testimony(nil)
	if len(s.table) > 0 {
		ahead = ts.ahead(s)
		ids = slices.DeleteFunc(ts.unchecked(s), func(id quorum.NodeID) bool { return ts[id] != nil })
	} else if absent := ts.absent(v); len(absent) > 0 && ts.branched() {
		ids = absent
	}
	for _, t := range witnesses {
		since, inherited := t.admission()
		if len(since) == 0 || t.Start == quorum.RebuiltStart(quorum.RebuiltAt(t.Start)) {
			continue // it is not running, or an earlier rebuild has judged it
		}
		knowsBetter := func(w *Testimony) bool {
			// A running node may be ahead by what it has from its peers, so it counts only for what control has told it.
			more := w.toldBeyond(inherited) || (w.Start == 0 && slices.Contains(ahead, w) && !t.Tenure.inheritsAll(w))
			return more && !w.Tenure.leadsThrough(since)
		}
		if (len(s.table) > 0 && t.Admitted == s.Tenure.ID && !s.forkedSince(t.Admitted, ahead)) || slices.ContainsFunc(witnesses, knowsBetter) {
			ids = append(ids, t.Node)
		}
	}
	return ids
}

// heardSuspects returns the witnesses that the rebuild would suspect if it ended now.
func (ts testimonies) heardSuspects(s *state, v verdict) []quorum.NodeID {
	if !ts.contradicts(s) {
		return nil
	}
	return slices.DeleteFunc(ts.suspects(s, v), func(id quorum.NodeID) bool { return ts[id] == nil })
}

// explainBehind returns ErrSuspect in place of ErrBehind if the node is a suspect so far.
func (t *term) explainBehind(err error, id quorum.NodeID) error {
	if !errors.Is(err, ErrBehind) {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if slices.Contains(t.suspected, id) {
		return ErrSuspect
	}
	return err
}

// branched reports whether a witness follows a tenure that began from a copy which lacks what another witness was told.
func (ts testimonies) branched() bool {
	witnesses := ts.witnesses()
	for _, t := range witnesses {
		since := []uint64{t.Tenure.Era}
		for _, p := range t.Tenure.Past {
			inherited := max(p.Until, quorum.RebuiltAt(t.Start))
			wentOn := func(w *Testimony) bool {
				return w.toldBeyond(inherited) && w.Tenure.leadsThrough([]uint64{p.Era}) && !w.Tenure.leadsThrough(since)
			}
			if slices.ContainsFunc(witnesses, wentOn) {
				return true
			}
			since = append(since, p.Era)
		}
	}
	return false
}

// toldBeyond reports whether a control that names its era has told the witness of a later epoch.
func (t *Testimony) toldBeyond(e quorum.Epoch) bool { return t.Told > e && t.Tenure.Era != provisional }

// admission returns the eras from the one that admitted a running start to the one that it follows,
// and the last epoch that the first took over. There are none if the start's tenure does not go back so far.
func (t *Testimony) admission() (since []uint64, inherited quorum.Epoch) {
	eras := []uint64{t.Tenure.Era}
	for _, p := range t.Tenure.Past {
		eras = append(eras, p.Era)
	}
	at := slices.Index(eras, t.Admitted)
	if t.Admitted == 0 || at < 0 || at == len(t.Tenure.Past) && at == keptEnded {
		return nil, 0
	}
	if at < len(t.Tenure.Past) {
		inherited = t.Tenure.Past[at].Until
	}
	return eras[:at+1], max(inherited, quorum.RebuiltAt(t.Start))
}

// inheritsAll reports whether all that a witness remembers is from the tenure's past.
func (t Tenure) inheritsAll(w *Testimony) bool {
	covers := func(p PastEra) bool { return p.Era == w.Tenure.Era && max(w.Seen, w.Ordered) <= p.Until }
	return w.Tenure.Era != provisional && slices.ContainsFunc(t.Past, covers) && !slices.ContainsFunc(w.Records, t.excludes)
}

// leadsThrough reports whether the tenure is one of the eras, or has inherited from one.
func (t Tenure) leadsThrough(eras []uint64) bool {
	return slices.Contains(eras, t.Era) || slices.ContainsFunc(t.Past, func(p PastEra) bool { return slices.Contains(eras, p.Era) })
}
