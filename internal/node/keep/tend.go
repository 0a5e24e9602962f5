package keep

import (
	"context"
	"errors"
	"time"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
	"github.com/corvane-telemetry/stemma/internal/sys/sched"
)

// maxTendRest is the pause after a failure, which keeps a bad disk from being tried again with every answer.
const maxTendRest = time.Second

// headStart is how long after a node's start its chores wait for its fetches. Otherwise it
// would store as known, with the whole day for their time bounds, thousands of writes that it is about to hold.
const headStart = time.Second

// tendLoop changes the store and the records as new answers allow. It is a task of its own
// because it waits for the disk and for control, and questions should not wait for those.
func (k *Keeper) tendLoop(ctx context.Context) {
	r := &releaser{Keeper: k}
	for head := k.rt.Uptime() + headStart; ctx.Err() == nil; {
		k.rt.Wait(ctx, k.chores, sched.Jitter(k.rt, k.SyncInterval))
		for lagging, _ := k.Progress(extent.All); lagging && k.rt.Uptime() < head && ctx.Err() == nil; lagging, _ = k.Progress(extent.All) {
			k.rt.Wait(ctx, k.chores, max(head-k.rt.Uptime(), 0))
		}
		shelves := k.snapshot(extent.All, func(s *shelf) bool {
			untended := s.untended
			s.untended = false
			return untended
		})
		err := errors.Join(k.learn(ctx, shelves), r.release(ctx, shelves))
		if err != nil && ctx.Err() == nil {
			k.Log.Warn("could not hand over or learn of past days", "error", err)
			k.askLater(shelves)
			sched.Sleep(ctx, k.rt, maxTendRest)
		}
		// Hundreds of shelves then share their edits, and their changes to control's records.
		sched.Sleep(ctx, k.rt, min(time.Duration(len(shelves)/2)*restPerShelf, maxTendRest))
	}
}

// askLater has the keepers of the shelves asked again, so that what failed is tried again.
func (k *Keeper) askLater(shelves []heard) {
	for _, h := range shelves {
		k.update(h.Keys, func(s *shelf) {
			s.pause = max(s.pause, k.SyncInterval/4)
			s.askAgain(k.rt.Uptime(), exclude(s.Owners(), k.View.Self())...)
		})
	}
	k.wake.Notify()
}
