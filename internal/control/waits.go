package control

import (
	"context"
	"time"

	"github.com/corvane-telemetry/stemma/internal/control/placement"
	"github.com/corvane-telemetry/stemma/internal/core/quorum"
)

// Control stores how long it has waited for each node, so that the next term carries on from there.

const (
	// A wait is stored again once it has grown by Policy.StandInAfter/beatsPerSilence, and by 1/waitStepShare of itself.
	waitStepShare = 32
	// rejudgedWithin, times Policy.StandInAfter, is how long a new term may take to evict a node again.
	rejudgedWithin = 4
)

// storedWait has a node's Quiet and EvictedFor, and how much of the first it spent away together with others.
type storedWait struct {
	Quiet       time.Duration `cbor:"1,keyasint,omitempty"`
	Evicted     time.Duration `cbor:"2,keyasint,omitempty"`
	Accompanied time.Duration `cbor:"3,keyasint,omitempty"`
	// Probation and Stayed are those of its returnee.
	Probation time.Duration `cbor:"4,keyasint,omitempty"`
	Stayed    time.Duration `cbor:"5,keyasint,omitempty"`
}

// inherit takes up an earlier term's wait. The node may have returned since, so it first has some patience in which to call.
func (p *presence) inherit(w storedWait, patience time.Duration) {
	if w.Quiet > 0 {
		p.comebacks = comebacks{steadyAt: p.heard + patience, patience: patience, absent: w.Quiet, inherited: true}
	}
	p.evictedBefore, p.rejudgedBy = w.Evicted, p.heard+rejudgedWithin*patience
	p.returnee = returnee{givenUp: w.Probation > 0 && w.Stayed == 0, welcomed: p.heard - w.Stayed, away: p.heard, stayed: w.Stayed, probation: w.Probation}
}

func recallAbsences(s *state) (a placement.Absences) {
	for _, id := range s.ids {
		a.Recall(id, s.nodes[id].Away.Accompanied)
	}
	return a
}

// resumeEvictions adds an earlier term's time to the nodes that this one has evicted too. The caller holds u.mu.
func (u *upkeep) resumeEvictions(nodes []placement.Node, now time.Duration) {
	for i, n := range nodes {
		if p := u.presence(n.ID); n.Evicted {
			p.evictedFor += p.evictedBefore
			nodes[i].EvictedFor, p.rejudgedBy = p.evictedFor, now
		} else if now >= p.rejudgedBy {
			p.evictedBefore = 0
		}
	}
}

// storeWaits stores all waits if any has ended, or has grown enough. They are stored together because their differences show who went with whom.
func (u *upkeep) storeWaits(ctx context.Context, s *state, nodes []placement.Node) {
	waits, due := map[quorum.NodeID]storedWait{}, false
	for _, n := range nodes {
		old := s.nodes[n.ID].Away
		if w := u.waitOf(n, old); w != old {
			waits[n.ID], due = w, due || u.hasMoved(old.Quiet, w.Quiet) || u.hasMoved(old.Evicted, w.Evicted) ||
				old.Probation != w.Probation || u.hasMoved(old.Stayed, w.Stayed)
		}
	}
	if !due {
		return
	}
	// After a failure the term has ended, or a rebuild has begun.
	_, _ = u.amend(ctx, func(d *draft) error {
		for _, id := range d.ids {
			if w, ok := waits[id]; ok {
				d.editNode(id).Away = w
			}
		}
		return nil
	})
}

// waitOf returns what should be stored of a node, given what is. Waits are counted only up to the longest, so that a dead node costs no more commits.
func (u *upkeep) waitOf(n placement.Node, w storedWait) storedWait {
	if n.Forgotten || n.Drained {
		return storedWait{}
	}
	if n.Quiet >= u.Policy.StandInAfter {
		w.Quiet, w.Accompanied = min(n.Quiet, u.Policy.ReplaceAfter), min(u.absences.Accompanied(n.ID), u.Policy.ReplaceAfter)
	} else if !n.Unsteady {
		w.Quiet, w.Accompanied = 0, 0
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	p := u.presence(n.ID)
	w.Evicted = min(max(n.EvictedFor, p.evictedBefore), u.Policy.ReplaceAfter)
	w.Probation, w.Stayed = p.returnee.probation, p.returnee.stayed
	return w
}

func (u *upkeep) hasMoved(stored, now time.Duration) bool {
	return now < stored || now-stored >= max(u.Policy.StandInAfter/beatsPerSilence, stored/waitStepShare)
}
