package pace

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// Heavy tenants' writes set off work on other nodes no faster than Room processors could do it. That work is estimated from the time
// that their parsing took, so they slow down as soon as the node is crowded. But it may be crowded for minutes, by a heal or by
// its host, and rows that are refused only come again. So there is a floor, which goes by the rows alone.

const (
	// mostUnspent is how much time they may make up for after a pause, and floorUnspent how much while they are below the floor.
	mostUnspent, floorUnspent = 10 * time.Millisecond, 100 * time.Millisecond
	// floorAhead is how long they may be held below the floor after they have been above it.
	floorAhead = 500 * time.Millisecond
	// shortWrite is how long a write computes before it gives way, unless they are above it and it is theirs.
	shortWrite = 50 * time.Millisecond
)

// Work is the processor time that some rows will take elsewhere.
type Work struct {
	// Likely is the estimate. Most is what they count for at the floor, and owes nothing to a clock.
	Likely, Most time.Duration
}

// spending has the uptimes by which the work of heavy tenants should be done, by each measure. They change under Shares.mu.
type spending struct {
	likely time.Duration
	most   atomic.Int64
}

func (s *spending) isBelowFloor(now time.Duration) bool { return s.most.Load() <= int64(now) }

// add returns the uptime at which some more work may begin, and whether the floor decides that.
func (s *spending) add(w Work, processors int, now time.Duration) (due time.Duration, atFloor bool) {
	likely, most := max(s.likely, now-mostUnspent), max(time.Duration(s.most.Load()), now-floorUnspent)
	due = min(likely, most)
	s.likely = min(likely, max(due, now)) + w.Likely/time.Duration(processors)
	s.most.Store(int64(min(most, due+floorAhead) + w.Most/time.Duration(processors)))
	return due, most < likely
}

// Spend ends the turn, and charges for work that the task is about to set off elsewhere. A heavy tenant may have to wait.
// It holds no place meanwhile: on a crowded node that would mostly be held by a task which is due, and has yet to wake.
func (t *Turn) Spend(ctx context.Context, w Work) {
	s := t.shares
	if t.End(); s == nil || ctx.Err() != nil {
		return
	}
	s.mu.Lock()
	now := s.rt.Uptime()
	a, due, atFloor := s.see(t.tenant, now), now, false
	if s.standing(a, now) == Heavy {
		due, atFloor = s.spent.add(w, s.Room(), now)
	}
	s.charge(a, w.Likely, now)
	s.mu.Unlock()
	if due-now >= sliceTime && sched.Sleep(ctx, s.rt, due-now) && !atFloor {
		s.rt.GiveWay(sliceTime)
	}
}

// Refund takes back some of a heavy tenant's Likely work, because it was done sooner.
func (s *Shares) Refund(work time.Duration) {
	if work > 0 {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.spent.likely -= work / time.Duration(s.Room())
	}
}
