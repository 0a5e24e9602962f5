package lease

import (
	"cmp"
	"slices"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// Progress is what a group's rows cannot tell its next evaluator, in Unix milliseconds. It may be old, or zero if nobody remembers.
type Progress struct {
	// Evaluated is the last slot that was. Each slot before Settled has all its answers, or has been counted as missed.
	Evaluated int64 `cbor:"1,keyasint,omitempty"`
	Settled   int64 `cbor:"2,keyasint,omitempty"`
	// Wait and SourcesWait are the group's.
	Wait        Wait  `cbor:"3,keyasint,omitzero"`
	SourcesWait int64 `cbor:"10,keyasint,omitempty"`
	// SourcesResumed is that of its rules, if none waits for its sources.
	SourcesResumed int64 `cbor:"12,keyasint,omitempty"`
	// Resumed is the time of the first rows after an outage, of the rule that resumed last. It is 0 while one has yet to.
	Resumed int64 `cbor:"13,keyasint,omitempty"`
	// Finished is the last slot whose evaluation came to every rule, and Failed has a bit for each rule that failed in it.
	Finished int64  `cbor:"5,keyasint,omitempty"`
	Failed   []byte `cbor:"9,keyasint,omitempty"`
	// Unconfirmed has the hashes of the rules whose last write may yet be stored.
	Unconfirmed []uint64 `cbor:"11,keyasint,omitempty"`
}

// Wait is a group's for its senders after an outage, in milliseconds.
type Wait struct {
	From int64 `cbor:"1,keyasint,omitempty"`
	For  int64 `cbor:"2,keyasint,omitempty"`
	// Began is a time just before the outage.
	Began int64 `cbor:"3,keyasint,omitempty"`
	// Ended is the outage's end, if the wait has begun again since. Otherwise that is From.
	Ended int64 `cbor:"4,keyasint,omitempty"`
	// Silent is until when recording rules wait for a sender that has yet to return, or 0.
	Silent int64 `cbor:"9,keyasint,omitempty"`
}

// Over is when all rules go on.
func (w Wait) Over() int64 { return max(w.End(), w.Silent) }

// End is when alerting rules go on.
func (w Wait) End() int64 { return w.From + w.For }

// ForRecordings is how long those wait, unless a sender is silent. It is less, so that alerts then find the series which they read.
func (w Wait) ForRecordings() int64 { return w.For * 3 / 4 }

// RecordsFrom is when recording rules go on.
func (w Wait) RecordsFrom() int64 { return max(w.From+w.ForRecordings(), w.Silent) }

// OutageEnded is the outage's end.
func (w Wait) OutageEnded() int64 { return cmp.Or(w.Ended, w.From) }

type notedProgress struct {
	Progress
	at time.Duration
}

// takeProgress notes a group's. The caller holds t.mu.
func (t *Table) takeProgress(key extent.Key, p Progress) {
	t.progress[key] = notedProgress{p, t.rt.Uptime()}
	t.dropPledges(key, p)
}

// ProgressOn returns that of the groups on some keys, in order.
func (t *Table) ProgressOn(keys extent.Range) (groups []Bid) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for key, p := range t.progress {
		if keys.Contains(key) {
			groups = append(groups, Bid{key, p.Progress})
		}
	}
	slices.SortFunc(groups, func(a, b Bid) int { return a.Key.Compare(b.Key) })
	return groups
}

// Inherit takes what a former member knows of some groups, where that is later.
func (t *Table) Inherit(groups []Bid) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, g := range groups {
		if g.Progress.Evaluated > t.progress[g.Key].Evaluated {
			t.takeProgress(g.Key, g.Progress)
		}
	}
}

// Progress returns the last that this node has made with the group, or has heard of.
func (l *Lease) Progress() Progress {
	l.t.mu.Lock()
	defer l.t.mu.Unlock()
	return l.t.progress[l.key].Progress
}

// SetProgress leaves the group's for its next bid.
func (l *Lease) SetProgress(p Progress) {
	l.t.mu.Lock()
	defer l.t.mu.Unlock()
	l.t.takeProgress(l.key, p)
}
