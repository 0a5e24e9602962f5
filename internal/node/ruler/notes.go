package ruler

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/rules"
)

// A repeated query may be refused, and late rows change its answer. So an evaluator's progress also tells of its alerts.

// maxGroupNotes bounds the notes of one group, and maxCallNotes those in one call's claims.
const maxGroupNotes, maxCallNotes = 256, 8192

// alertNote is what the rows lack of an alert.
type alertNote struct {
	// ID is a hash of its rule and its labels.
	ID              uint64  `cbor:"1,keyasint"`
	Value           float64 `cbor:"2,keyasint"`
	KeepFiringSince int64   `cbor:"3,keyasint,omitempty"`
}

func (r *rule) noteID(set labels.Labels) uint64 { return r.hash() ^ r.hashOf(set) }

func byID(a, b alertNote) int { return cmp.Compare(a.ID, b.ID) }

// alertNotes returns the group's, in order. If there are too many, those that keep_firing_for holds come first, since no later answer has them.
func (g *group) alertNotes() (notes []alertNote) {
	for _, r := range g.rules {
		if r.alerting == nil {
			continue
		}
		doubted := map[uint64]bool{}
		for _, a := range r.alerting.doubted {
			doubted[a.Labels.Hash()] = true
		}
		r.alerting.state.ForEachActiveAlert(func(a *rules.Alert) {
			if a.State != rules.StateInactive && !doubted[a.Labels.Hash()] {
				notes = append(notes, alertNote{r.noteID(a.Labels), a.Value, millis(a.KeepFiringSince)})
			}
		})
	}
	slices.SortFunc(notes, func(a, b alertNote) int { return cmp.Or(cmp.Compare(b.KeepFiringSince, a.KeepFiringSince), byID(a, b)) })
	return slices.SortedFunc(slices.Values(notes[:min(len(notes), maxGroupNotes)]), byID)
}

// noteOf returns the note on a rule's alert, given its labels or either of its series.
func (p progress) noteOf(r *rule, set labels.Labels) (alertNote, bool) {
	if i, found := slices.BinarySearchFunc(p.Alerts, alertNote{ID: r.noteID(set)}, byID); found {
		return p.Alerts[i], true
	}
	return alertNote{}, false
}
